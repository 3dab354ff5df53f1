package fleet

import (
	"maps"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// askedAfter makes each change at its time, and returns the least that the score asks for so long into a dip, which begins at 30 minutes and lasts for 10.
func askedAfter(g *group, into time.Duration, changes map[time.Duration]Change) unit.Watts {
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		g.doAt(at, Command{Change: changes[at]})
	}
	g.now = zero.Add(time.Hour)
	trace := dipping(time.Hour, 10*time.Minute).record(0, time.Hour, time.Second)
	g.post(trace)
	r := g.cut(1, 1)
	chart := r.Chart(settlement.NewSeries(r.Event), trace)
	return chart.Lower[r.Event.Crossing.Add(into).Sub(chart.From)/settlement.Tick]
}

// Every response began under a plan for 15 minutes, and the last plan for 30 s has long ended.
func TestASustainTimeThatIsLoweredForAMomentExcusesNoRunningResponse(t *testing.T) {
	lasting := func(sustain time.Duration) Change {
		c := sold(contract.Static, 1000, 0)
		c.Sustain = sustain
		return &Amend{Schedule: contract.Schedule{Standing: c}}
	}
	const lowered = 30*time.Minute + 10*time.Second
	set := map[time.Duration]Change{2 * time.Minute: lasting(15 * time.Minute), lowered: lasting(30 * time.Second), lowered + 2*time.Second: lasting(15 * time.Minute)}
	if asked := askedAfter(founded(t), 5*time.Minute, set); asked != 1000 {
		t.Errorf("the score asks for %d W", asked)
	}
}

func TestARegionThatIsFirstSoldInADipIsScored(t *testing.T) {
	asked := func(hill unit.Watts) unit.Watts {
		g := founded(t)
		grown, _ := g.Config.Topology.AddRegion("hill")
		before, after := soldApart(contract.Static, 1000, contract.Droop, 1000), soldApart(contract.Static, 1000, contract.Droop, 1000)
		after.Standing.Shares["hill"] = hill
		return askedAfter(g, 5*time.Minute, map[time.Duration]Change{
			2 * time.Minute:  &Amend{Schedule: *before},
			20 * time.Minute: NewReshape(g.Config.Topology, grown, "test"),
			31 * time.Minute: &Amend{Schedule: *after},
		})
	}
	if added := asked(500) - asked(0); added != 500 {
		t.Errorf("the hill adds %d W to what the score asks for", added)
	}
}
