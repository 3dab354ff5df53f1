package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/goccy/go-yaml"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestSettingAContractNamesTheSharesThatABlockKeeps(t *testing.T) {
	block := func(shares map[string]unit.Watts) []api.Block {
		return []api.Block{{From: time.Unix(1_900_000_000, 0), Shares: shares}}
	}
	own, tampered := block(map[string]unit.Watts{"north": 120}), block(map[string]unit.Watts{"north": 120, "coast": 40})
	printed := func(booked []api.Block) string {
		var b strings.Builder
		out := table{tabwriter.NewWriter(&b, 0, 0, 1, ' ', 0)}
		printBookings(out, own, booked)
		if err := out.Flush(); err != nil {
			t.Fatal(err)
		}
		return b.String()
	}
	if got := printed(tampered); !strings.Contains(got, "its own shares for [coast]") {
		t.Errorf("of a block that keeps a share, it says %q", got)
	}
	if got := printed(own); got != "" {
		t.Errorf("of a block that is as given, it says %q", got)
	}
}

func TestWhatAContractFileLeavesOutStaysAsItIs(t *testing.T) {
	standing := api.Contract{Product: contract.Droop, Lease: 60, Sustain: 600, Shares: map[string]unit.Watts{"north": 7, "coast": 3}, BasedOn: "read"}
	// Even --overwrite must not put back a part that was only read, if another operator has changed it since.
	got, err := parseContract([]byte("shares_mw: {north: 2}"), standing, true)
	want := api.Contract{Product: contract.Droop, Lease: 60, Sustain: 600, Shares: map[string]unit.Watts{"north": 2e6, "coast": 3}, BasedOn: "read", ReplaceBlocks: true}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOverwritingWithAShownContractUndoesEveryLaterChange(t *testing.T) {
	o := newOperator(t)
	ours := o.types("contract show", command.ExitOK)
	o.writes("ours.yaml", ours)
	o.writes("theirs.yaml", "products: {north: droop}\ncover_percent: {coast: 900}\nfallback_percent: 0\ncheck_in: 1s")
	o.types("contract set theirs.yaml --oversell", command.ExitOK)
	o.types("contract show", command.ExitOK, "north: droop")
	o.types("contract set ours.yaml --overwrite", command.ExitOK)
	terms := regexp.MustCompile(`(?ms)^product:.*^based_on`)
	if got := o.types("contract show", command.ExitOK); terms.FindString(got) != terms.FindString(ours) || !terms.MatchString(ours) {
		t.Errorf("got\n%s\nwant\n%s", got, ours)
	}
}

// O3203. A shown file has no line for a cut, a group or a price that there is not.
func TestOverwritingWithAShownContractUndoesALaterCutGroupAndPrice(t *testing.T) {
	o := newOperator(t)
	o.writes("ours.yaml", "prices: {north: 5 EUR}\nblocks: [{from: 2090-01-01T10:00:00Z, to: 2090-01-01T11:00:00Z, shares_mw: {north: 0.001}, prices: {north: none}}]")
	o.types("contract set ours.yaml --oversell", command.ExitOK)
	ours := o.types("contract show", command.ExitOK, "north: none")
	o.writes("ours.yaml", ours)
	o.writes("theirs.yaml", "cut_percent: 100\ngroups: {north: X}\nprices: {coast: 9 EUR}")
	o.types("contract set theirs.yaml", command.ExitOK)
	o.writes("part.yaml", "fallback_percent: 5")
	o.types("contract set part.yaml --overwrite", command.ExitOK)
	o.types("contract show", command.ExitOK, "cut_percent: 100", "north: X", "coast: 9 EUR")
	o.types("contract set ours.yaml --overwrite --oversell", command.ExitOK)
	if got := o.types("contract show", command.ExitOK); !strings.HasSuffix(got, ours) { // a comment may say that it is rolling out
		t.Errorf("got\n%s\nwant\n%s", got, ours)
	}
}

func TestAFileVouchesForTheContractOnlyIfItGivesAllThatIsSold(t *testing.T) {
	c := api.Contract{Shares: map[string]unit.Watts{"north": 7, "coast": 3}, Products: map[string]contract.Product{"coast": contract.Droop}}
	whole := []string{"product: static", "lease: 1m", "sustain: 15m", "shares_mw: {north: 1, coast: 0}", "products: {coast: droop}"}
	if leavesOut([]byte(strings.Join(whole, "\n")), c, false) || leavesOut([]byte(strings.Join(whole[:4], "\n")), c, true) {
		t.Error("a whole file vouches for nothing")
	}
	partial := []string{"fallback_percent: 5", "shares_mw: {north: 1}", strings.Replace(strings.Join(whole, "\n"), ", coast: 0", "", 1)}
	for i := range whole {
		partial = append(partial, strings.Join(slices.Delete(slices.Clone(whole), i, i+1), "\n"))
	}
	for _, text := range partial {
		if !leavesOut([]byte(text), c, false) {
			t.Errorf("%q vouches for what it leaves out", text)
		}
	}
}

func TestASaleIsDeclaredByRegionOrByItsTotal(t *testing.T) {
	o := newOperator(t)
	const declare = "contract declare --from 1999-01-01T00:00:00Z --to 1999-01-02T00:00:00Z --product static --sustain 15m --reason known "
	o.types(declare+"--mw 0.3", command.ExitOK)
	o.types(declare+"--region north=0.2 --region coast=0.1:droop", command.ExitOK)
	o.types("audit", command.ExitOK, "0.3 MW static, but droop in coast", "shares: coast 0.1 MW, north 0.2 MW")
	for _, bad := range [][]string{{"north"}, {"north=0,3"}, {"north=NaN"}, {"north=1", "north=2"}, {"north=1:drop"}} {
		if declareRegions(new(api.Declaration), bad) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

func TestAWeekOfManyRegionsSalesIsReadQuickly(t *testing.T) {
	c := api.Contract{Lease: 60, Sustain: 60, Shares: map[string]unit.Watts{}}
	products := make(map[string]contract.Product)
	for i := range 60 {
		c.Shares[fmt.Sprint("feeder-", i)], products[fmt.Sprint("feeder-", i)] = 5, contract.Presets[i%3]
	}
	for i := range int64(contract.MaxBlocks) {
		c.Blocks = append(c.Blocks, api.Block{From: time.Unix(1800*(i+1), 0).UTC(), To: time.Unix(1800*(i+2), 0).UTC(), Shares: c.Shares, Products: products})
	}
	// Time would be a noisy measure. What is allocated shows as well whether the file is gone over for each block.
	allocated := func(blocks int) uint64 {
		part := c
		part.Blocks = c.Blocks[:blocks]
		text, _ := yaml.Marshal(fileOfContract(part))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if read, err := parseContract(text, c, false); err != nil || len(read.Blocks) != blocks {
			t.Fatalf("%d blocks are read: %v", len(read.Blocks), err)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if day, week := allocated(48), allocated(contract.MaxBlocks); week > 14*day {
		t.Errorf("a day takes %d bytes to read, and a week %d", day, week)
	}
}
