package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

func dipAt(start time.Duration) settlement.Trace {
	return lowBetween(start, start+8*time.Second).record(0, 10*time.Minute, time.Second)
}

func (g *group) wantExcludedEverywhere(events int) {
	g.t.Helper()
	if len(g.Meter.Events) != events {
		g.t.Fatalf("the events are %+v", g.Meter.Events)
	}
	for _, e := range g.Meter.Events {
		if _, found := g.Exclusions[e.ID].Find(7); !found {
			g.t.Fatalf("event %d no longer leaves the device out", e.ID)
		}
	}
}

// replaceAround wants a replacement refused, with nothing changed, until the device is put back into the events.
func (g *group) replaceAround(r *Replace, events ...settlement.EventID) {
	g.t.Helper()
	for _, id := range events {
		before := slices.Clone(g.Meter.Events)
		g.refuses(Command{Change: r}, fmt.Sprintf("event %d leaves out 1 devices", id))
		if !slices.Equal(g.Meter.Events, before) || len(g.Exclusions[id]) != 1 {
			g.t.Fatalf("the refusal left the events %+v, with the exclusions %+v", g.Meter.Events, g.Exclusions)
		}
		g.must(Command{Change: &Exclude{Event: id, Device: 7}})
	}
	g.must(Command{Change: r})
}

func TestADipIsNotMovedFromUnderItsExclusions(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	g.must(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "its meter was bypassed"}})
	g.must(Command{Change: replacing(dipAt(8 * time.Minute)[300:])}) // far from it
	g.replaceAround(replacing(dipAt(100*time.Second)), 1)
}

func TestAnExclusionOutlastsAMergeAndIsNotDroppedByASplit(t *testing.T) {
	g := founded(t)
	long := lowBetween(time.Minute, 4*time.Minute)
	g.post(long.record(0, 2*time.Minute, time.Second))
	g.post(long.record(3*time.Minute, 10*time.Minute, time.Second))
	g.must(Command{Change: &Exclude{Event: 2, Device: 7, Reason: "its meter was bypassed"}})
	g.post(long.record(2*time.Minute, 3*time.Minute, time.Second))
	g.wantExcludedEverywhere(1)
	g.replaceAround(replacing(lowBetween(0, 0).record(2*time.Minute, 3*time.Minute, time.Second)), g.Meter.Events[0].ID)
}

func TestAnEventIsNotErasedFromUnderItsExclusions(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	g.must(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "its meter was bypassed"}})
	erase := Command{Change: &Replace{Span: settlement.Span{From: zero, To: zero.Add(time.Hour)}, Reason: "it was slow"}}
	g.refuses(erase, "leaves out 1 devices")
	g.wantExcludedEverywhere(1)
	g.must(Command{Change: &Exclude{Event: 1, Device: 7}})
	g.must(erase)
}

// The meter is 40 s slow, so the first dip's true time is the second's wrong one.
func TestAnExclusionIsNotGivenToADipThatTakesAnothersPlace(t *testing.T) {
	dips := func(first, gap time.Duration) settlement.Trace {
		one, two := lowBetween(first, first+8*time.Second), lowBetween(first+gap, first+gap+8*time.Second)
		return grid(func(t time.Duration) unit.Millihertz { return min(one(t), two(t)) }).record(0, 10*time.Minute, time.Second)
	}
	for _, excluded := range []settlement.EventID{1, 2} {
		g := founded(t)
		g.post(dips(time.Minute, 40*time.Second))
		g.must(Command{Change: &Exclude{Event: excluded, Device: 7, Reason: "its meter was bypassed"}})
		replace := Command{Change: replacing(dips(100*time.Second, 40*time.Second))}
		g.refuses(replace, "which is which")
		g.must(Command{Change: &Exclude{Event: excluded, Device: 7}})
		g.must(replace)
	}

	g := founded(t)
	g.post(dips(time.Minute, 100*time.Second))
	g.must(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "its meter was bypassed"}})
	g.replaceAround(replacing(dips(100*time.Second, 100*time.Second)), 1)
}

// slowMeter has two like dips, at 100 s and 140 s, from a meter that is 40 s slow. A device is left out of the second.
// It returns the command that replaces a period by the truth.
func slowMeter(t *testing.T, from, to time.Duration) (*group, Command) {
	dips := func(first time.Duration) grid {
		one, two := lowBetween(first, first+8*time.Second), lowBetween(first+40*time.Second, first+48*time.Second)
		return func(t time.Duration) unit.Millihertz { return min(one(t), two(t)) }
	}
	g := founded(t)
	g.post(dips(time.Minute).record(0, 10*time.Minute, time.Second))
	g.must(Command{Change: &Exclude{Event: 2, Device: 7, Reason: "its meter was bypassed"}})
	return g, Command{Change: replacing(dips(100*time.Second).record(from, to, time.Second))}
}

func TestAnExclusionIsNotGivenToAnotherDipByReplacingAPartOfTheWrongTime(t *testing.T) {
	for _, part := range [][2]time.Duration{{90 * time.Second, 10 * time.Minute}, {0, 2 * time.Minute}} {
		g, replace := slowMeter(t, part[0], part[1])
		g.refuses(replace, "which is which")
	}
}

// The recording is the same as the trace that it replaces, sample for sample.
func TestAnExclusionIsNotGivenToALikeDipThatIsReplacedAlone(t *testing.T) {
	g, replace := slowMeter(t, 90*time.Second, 2*time.Minute)
	g.replaceAround(replace.Change.(*Replace), 2)
}

// The meter was away until just before the dip, or until it had begun.
func TestAGapBesideAnEventThatLeavesOutADeviceCanBeFilled(t *testing.T) {
	for _, back := range []int{90, 103} {
		g, whole := founded(t), dipAt(100*time.Second)
		g.post(whole[:60])
		g.post(whole[back:])
		g.must(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "its meter was bypassed"}})
		g.must(Command{Change: replacing(whole[60 : back+1])})
		g.wantExcludedEverywhere(1)
	}
}

func TestTheFirstPartOfARecordingIsRefusedForWhatLiesInALaterOne(t *testing.T) {
	g := founded(t)
	g.post(dipAt(8 * time.Minute))
	part := Command{Change: replacing(dipAt(time.Minute)[:200])}
	part.Change.(*Replace).Whole = settlement.Span{From: zero, To: zero.Add(10 * time.Minute)}
	g.must(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "its meter was bypassed"}})
	g.refuses(part, "event 1 leaves out")
	g.must(Command{Change: &Exclude{Event: 1, Device: 7}})
	g.closeWithAnyGap(1)
	g.refuses(part, "is closed")
	part.Change.(*Replace).Reopen = true
	g.must(part)
}
