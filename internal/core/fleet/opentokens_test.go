package fleet

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// tokenRemoves has the first token remove so many devices of the first shard, and reports whether it may.
func (g *group) tokenRemoves(first, devices int) bool {
	removal := &Removal{}
	for i := range devices {
		removal.Devices = append(removal.Devices, 1<<48|checkin.DeviceID(first+i))
	}
	refusal := g.Apply(g.entry(Command{Bearer: HashSecret("secret"), Change: removal}))
	if refusal != nil && !strings.Contains(refusal.Reason, "devices a day") {
		g.t.Fatalf("refused: %v", refusal)
	}
	return refusal == nil
}

// Line 597. Of a hundred homes, tokens may remove 50 in a day.
func TestATokenCannotRaiseItsOwnAllowance(t *testing.T) {
	if known.Bug(t, "S3951", "removed all of the true homes") {
		return
	}
	g := founded(t)
	g.must(enrol(0, 100))
	for first := 100; first < 5100; first += 500 {
		forged := enrol(first, 500)
		forged.Bearer = HashSecret("secret")
		g.must(forged)
		g.deliver(1)
	}
	if g.tokenRemoves(1, 100) {
		t.Error("a token that enrolled false devices then removed all of the true homes")
	}
}

// Line 597.
func TestTokensRemoveNoMoreThanTheirAllowanceInAnyDay(t *testing.T) {
	if known.Bug(t, "O3204", "in 23 hours") {
		return
	}
	g := founded(t)
	if !g.tokenRemoves(1, leastAllowed) {
		t.Fatal("the allowance is not whole")
	}
	if g.now = zero.Add(23 * time.Hour); g.tokenRemoves(1000, 40) {
		t.Errorf("tokens removed %d devices in 23 hours, and may remove %d a day", leastAllowed+40, leastAllowed)
	}
}

// Line 597.
func TestRemovingOneDeviceAgainCostsNoAllowance(t *testing.T) {
	if known.Bug(t, "S3957", "may remove no other") {
		return
	}
	g := founded(t)
	for range leastAllowed {
		g.tokenRemoves(1, 1)
	}
	if !g.tokenRemoves(2, 1) {
		t.Error("a token that has removed one device may remove no other")
	}
}

// Line 381.
func TestARefusalOfALongNameIsNotKeptWhole(t *testing.T) {
	if known.Bug(t, "S3954", "one refusal added") {
		return
	}
	g := founded(t)
	before := len(g.JSON())
	if g.Apply(g.entry(Command{ID: 1, Change: &Move{Devices: []checkin.DeviceID{1<<48 | 1}, Region: strings.Repeat("x", 100_000)}})) == nil {
		t.Fatal("a home was moved to no region")
	}
	if added := len(g.JSON()) - before; added > 10_000 {
		t.Errorf("one refusal added %d bytes to every replica", added)
	}
}

// Line 381.
func TestAPricesPaddingIsNotKept(t *testing.T) {
	if known.Bug(t, "S3956", "one price added") {
		return
	}
	g := founded(t)
	before, padded := len(g.JSON()), sold(contract.Static, 1001, 100)
	padded.Prices = map[string]contract.Price{"north": contract.Price("12.5 EUR" + strings.Repeat(" ", 100_000))}
	_ = g.Apply(g.entry(Command{Change: &Amend{Schedule: contract.Schedule{Standing: padded}}})) // it may be refused
	if added := len(g.JSON()) - before; added > 10_000 {
		t.Errorf("one price added %d bytes to every replica", added)
	}
}

// Line 89. The first try finds the home where it is asked to go.
func TestARepeatOfAMoveThatChangedNothingUndoesNoLaterOne(t *testing.T) {
	if known.Bug(t, "S3952", "the repeat turned the home back") {
		return
	}
	const device = 1<<48 | 1
	g, stay := founded(t), Command{ID: 1, Change: &Move{Devices: []checkin.DeviceID{device}, Region: "north"}}
	g.must(stay)
	g.must(Command{ID: 2, Change: &Move{Devices: []checkin.DeviceID{device}, Region: "coast"}})
	g.must(stay)
	if to := g.Config.Topology.Routes.Of(device).To; to != 3 {
		t.Errorf("the repeat turned the home back to shard %d", to)
	}
}
