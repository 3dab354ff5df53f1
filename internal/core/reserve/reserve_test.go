package reserve

import (
	"slices"
	"strings"
	"testing"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestLoansArePublishedAtTheLargerViewEvenIfItIsOld(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1, 2}}, {Name: "coast", Shards: []shard.ID{3}},
	}}}
	config.Rollout.Limit = map[string]unit.Watts{"north": 1000}
	readings := []Reading{
		{Region: "north", Heard: true, Known: true, Summary: shard.Summary{Shard: 1, Floor: shard.Profile{0: 500, plan.Deepest: 500}, Loans: []shard.Loan{
			{Lender: 3, Borrower: 1, Lent: 70}, {Lender: 2, Borrower: 1, Lent: 9},
		}}},
		{Region: "north", Known: true, Summary: shard.Summary{Shard: 2, Floor: shard.Profile{0: 400, plan.Deepest: 400}, Loans: []shard.Loan{
			{Lender: 3, Borrower: 2, Lent: 30},
		}}},
		{Region: "coast", Heard: true, Known: true, Summary: shard.Summary{Shard: 3, Loans: []shard.Loan{
			{Lender: 3, Borrower: 1, Lent: 100, Returned: 20}, {Lender: 3, Borrower: 2, Lent: 30, Returned: 30},
		}}},
	}
	c := capacityOf(config, readings, 1)
	north, coast := c.Regions[0], c.Regions[1]
	if !slices.Equal(c.Loans, []api.Loan{{Lender: "coast", Borrower: "north", Watts: 110}}) || north.Borrowed != 110 || north.Lent != 0 || coast.Lent != 110 {
		t.Errorf("loans = %v; north is %+v", c.Loans, north)
	}
	if north.Armed != 500 || north.Unknown != 1 || north.LastKnown.Armed != 400 || coast.LastKnown != nil {
		t.Errorf("north is %+v", north)
	}
}

func TestNoMoreIsPublishedThanARegionMayBorrow(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1, 2}}, {Name: "coast", Shards: []shard.ID{3}}, {Name: "east", Shards: []shard.ID{4}},
	}}}
	config.Rollout.Limit = map[string]unit.Watts{"coast": 400}
	for name, c := range map[string]struct {
		coast []shard.Loan
		want  []api.Loan
	}{
		"it has heard of none": {nil, []api.Loan{{Lender: "north", Borrower: "coast", Watts: 100}}},
		"it has taken the last first": {
			[]shard.Loan{{Lender: 4, Borrower: 3, Lent: 70}},
			[]api.Loan{{Lender: "east", Borrower: "coast", Watts: 70}, {Lender: "north", Borrower: "coast", Watts: 30}},
		},
		"it has returned the excess": {
			[]shard.Loan{{Lender: 1, Borrower: 3, Lent: 60, Returned: 60}, {Lender: 2, Borrower: 3, Lent: 60, Returned: 30}, {Lender: 4, Borrower: 3, Lent: 70}},
			[]api.Loan{{Lender: "east", Borrower: "coast", Watts: 70}, {Lender: "north", Borrower: "coast", Watts: 30}},
		},
		"what it says that it holds is never hidden": {
			[]shard.Loan{{Lender: 1, Borrower: 3, Lent: 60}, {Lender: 2, Borrower: 3, Lent: 60}},
			[]api.Loan{{Lender: "north", Borrower: "coast", Watts: 120}},
		},
	} {
		got := capacityOf(config, []Reading{
			{Summary: shard.Summary{Shard: 1, Loans: []shard.Loan{{Lender: 1, Borrower: 3, Lent: 60}}}},
			{Summary: shard.Summary{Shard: 2, Loans: []shard.Loan{{Lender: 2, Borrower: 3, Lent: 60}}}},
			{Summary: shard.Summary{Shard: 3, Loans: c.coast}},
			{Summary: shard.Summary{Shard: 4, Loans: []shard.Loan{{Lender: 4, Borrower: 3, Lent: 70}}}},
		}, 1).Loans
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: loans = %v, want %v", name, got, c.want)
		}
	}
}

// Two lenders have each offered the south's spare cover, while a change that halves its share is still under way.
func TestOffersArePublishedOnlyUpToTheCoverOfASmallerShareThatTheBorrowerHasHeardOf(t *testing.T) {
	config := halvingTheSouth()
	for name, c := range map[string]struct {
		assignment directive.Assignment
		held, want unit.Watts
	}{
		"it has heard":                 {config.Assignment(2), 20, 100},
		"it has not heard":             {directive.Assignment{Revision: 1, Share: 800, Cover: 25}, 20, 150},
		"it keeps a loan of old cover": {config.Assignment(2), 120, 120},
	} {
		south := offeredTwice(config, c.assignment, c.held)
		if south.Borrowed != c.want {
			t.Errorf("%s: the south is published as covering %d W, want %d", name, south.Borrowed, c.want)
		}
	}
}

func TestOnlyWhatIsArmedForTheProductThatIsSoldCoversIt(t *testing.T) {
	for product, want := range map[contract.Product]unit.Watts{contract.Static: 120, contract.Droop: 1000} {
		config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
		config.Rollout.Due = contract.Contract{Terms: contract.Terms{Product: product}, Shares: map[string]unit.Watts{"north": 1000}}
		floor := shard.Profile{0: 120, plan.Deepest: 1000}
		c := capacityOf(config, []Reading{{Region: "north", Heard: true, Known: true, Summary: shard.Summary{Shard: 1, Floor: floor}}}, 1)
		short := slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "contract_short" && w.Severity != api.Notice })
		if c.Product != product || c.Fleet.Armed != want || c.Regions[0].Armed != want || c.Shards[0].Armed != want || short != (want < 1000) {
			t.Errorf("under %v, want %d W armed, not %+v", product, want, c)
		}
	}
}

func TestTheShardThatHoldsARestoredFleetIsNamed(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1}}, {Name: "hill", Shards: []shard.ID{2}},
	}}}
	c := capacityOf(config, []Reading{
		{Region: "north", Heard: true, Known: true, Summary: shard.Summary{Shard: 1, Learning: true, Shrunk: true}},
		{Region: "hill", Heard: true, Known: true, Summary: shard.Summary{Shard: 2, Learning: true}},
	}, 1)
	if !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool {
		return w.Code == "restored" && strings.Contains(w.Message, "shards 2 (hill).") && strings.Contains(w.Remedy, "Bring back")
	}) {
		t.Errorf("the warnings are %+v", c.Warnings)
	}
}

// Promise 14. The loan ended and the cover was lowered while this node was cut off. It has since heard the lender and
// the new fleet config, but not the borrower.
func TestAnUnheardBorrowersOldLoanIsNotPublishedOverItsCover(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}},
	}}}
	config.Rollout = fleet.Rollout{Revision: 2, Limit: map[string]unit.Watts{"south": 800}, CoverLimit: map[string]int{"south": 5}}
	south := capacityOf(config, []Reading{
		{Region: "north", Heard: true, Known: true, Summary: shard.Summary{Shard: 1, Loans: []shard.Loan{
			{Lender: 1, Borrower: 2, Lent: 200, Returned: 200},
		}}},
		{Region: "south", Known: true, Summary: shard.Summary{Shard: 2, Assignment: directive.Assignment{Revision: 1, Share: 800}, Loans: []shard.Loan{
			{Lender: 1, Borrower: 2, Lent: 200},
		}}},
	}, 1).Regions[1]
	if south.Borrowed > south.BorrowLimit {
		t.Errorf("the south is published as covering %d W, over its limit of %d W", south.Borrowed, south.BorrowLimit)
	}
}

func TestAWithheldShareIsWarnedOf(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
	summary := shard.Summary{Shard: 1, Standby: shard.Standby{Withheld: unit.Megawatt, Awaited: []shard.ID{3, 2}}}
	c := capacityOf(config, []Reading{{Region: "north", Heard: true, Known: true, Summary: summary}}, 1)
	if !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return strings.Contains(w.Message, "1.000 MW unarmed until shards [2 3]") }) {
		t.Errorf("the warnings are %+v", c.Warnings)
	}
}

func TestARegionThatWaitsForRoomIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		armed, earlier, before unit.Watts
		owed                   bool
		want                   string
	}{
		"in a late swap":                 {armed: 940, before: 1000, want: api.Degraded},
		"with its earlier product":       {armed: 900, earlier: 90, before: 1000},
		"with a full ceiling":            {armed: 970, before: 1000, owed: true},
		"as it grows":                    {armed: 920, before: 900, want: api.Notice},
		"a lease after it began to grow": {armed: 920, before: 900, owed: true, want: api.Degraded},
	} {
		var w health.Warnings
		warnOfWaiting(&w, api.Region{Reserve: api.Reserve{Share: 1000, Ordered: 925, ShareLimit: c.before, Armed: c.armed, ArmedEarlier: c.earlier}}, c.owed)
		if len(w) == 0 != (c.want == "") || len(w) > 0 && w[0].Severity != c.want {
			t.Errorf("%s: got %+v, want %q", name, w, c.want)
		}
	}
	config := halvingTheSouth()
	config.Rollout.Due.Shares = map[string]unit.Watts{"north": 100 * unit.Megawatt}
	says(t, capacityOf(config, nil, 1).Warnings, "region_waiting", "north has armed 0.000 MW of 100.000 MW")
}

func TestWarningsShowTheKilowattsOfASmallFleet(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
	config.Rollout.Due = contract.Contract{Terms: contract.Terms{Product: contract.Static}, Shares: map[string]unit.Watts{"north": 3000}}
	floor := shard.Profile{0: 1000, plan.Deepest: 1000}
	c := capacityOf(config, []Reading{{Region: "north", Heard: true, Known: true, Summary: shard.Summary{Shard: 1, Floor: floor}}}, 1)
	if !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Message == "0.001 MW is surely armed, of 0.003 MW sold." }) {
		t.Errorf("warnings = %+v", c.Warnings)
	}
}

func halvingTheSouth() *fleet.Config {
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}, {Name: "east", Shards: []shard.ID{3}},
	}}}
	config.Rollout = fleet.Rollout{Revision: 2, Shrinking: true, Limit: map[string]unit.Watts{"south": 800}}
	config.Rollout.Ordered.Shares = map[string]unit.Watts{"south": 400}
	return config
}

// offeredTwice returns the south as it is published, given what its last summary had.
func offeredTwice(config *fleet.Config, assignment directive.Assignment, held unit.Watts) api.Region {
	return capacityOf(config, []Reading{
		{Summary: shard.Summary{Shard: 1, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: max(60, held)}}}},
		{Summary: shard.Summary{Shard: 2, Assignment: assignment, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: held}}}},
		{Summary: shard.Summary{Shard: 3, Loans: []shard.Loan{{Lender: 3, Borrower: 2, Lent: 90}}}},
	}, 1).Regions[1]
}
