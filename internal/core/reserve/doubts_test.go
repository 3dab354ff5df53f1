package reserve

import (
	"slices"
	"testing"

	"prearm/api"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

func wordsOf(c api.Capacity, code string) string {
	if i := slices.IndexFunc(c.Warnings, func(w api.Warning) bool { return w.Code == code }); i >= 0 {
		return c.Warnings[i].Message
	}
	return ""
}

// The south's cover has fallen from 200 kW to 100 kW, and it is offered 150 kW. Nothing shows which it heard of first.
func TestALoanThatMayBeOverASmallerCoverIsShownAsUnknown(t *testing.T) {
	const kW = unit.Kilowatt
	config := halvingTheSouth()
	config.Rollout.Limit["south"], config.Rollout.Ordered.Shares["south"] = 800*kW, 400*kW
	for name, c := range map[string]struct {
		assignment directive.Assignment
		want       string
	}{
		"its summary is old": {
			directive.Assignment{Revision: 1, Share: 800 * kW, Cover: 25},
			"What south covers for others is unknown: it may have taken up to 0.150 MW before it heard that its cover had shrunk.",
		},
		"it has heard": {config.Assignment(2), ""},
	} {
		got := capacityOf(config, []Reading{
			{Summary: shard.Summary{Shard: 1, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: 150 * kW}}}},
			{Summary: shard.Summary{Shard: 2, Assignment: c.assignment}},
		}, 1)
		unknown := c.want != ""
		if words := wordsOf(got, "loan_unknown"); words != c.want || got.Loans[0].Unknown != unknown {
			t.Errorf("%s: the loan is %+v, and the warning %q", name, got.Loans, words)
		}
		if got.Regions[0].LoansAtMost != unknown || got.Regions[1].LoansAtMost != unknown || got.Regions[2].LoansAtMost {
			t.Errorf("%s: the regions are %+v", name, got.Regions)
		}
	}
}

func sellingEach(share unit.Watts) *fleet.Config {
	config := halvingTheSouth()
	config.Rollout = fleet.Rollout{}
	config.Rollout.Due.Shares = map[string]unit.Watts{"north": share, "south": share, "east": share}
	config.Rollout.Limit = config.Rollout.Due.Shares
	return config
}

func TestARegionThatSpendsItsLoadsMarginSaysSo(t *testing.T) {
	c := capacityOf(sellingEach(unit.Megawatt), []Reading{{Region: "south", Heard: true, Summary: shard.Summary{Shard: 2, Unmargined: 12 * unit.Kilowatt}}}, 1)
	const want = "To stay armed, south counts on its loads keeping within their ratings. If they all drew 5% more, a dip could get 0.012 MW over 105% of its share."
	if words := wordsOf(c, "ratings_trusted"); words != want || c.Fleet.Unmargined != 12*unit.Kilowatt {
		t.Errorf("%d W of the margin are spent, and the warning is %q", c.Fleet.Unmargined, words)
	}
}

func TestAShareThatIsTakenOverIsSaidToBeAssumedIdle(t *testing.T) {
	c := capacityOf(sellingEach(unit.Megawatt), []Reading{
		{Region: "north", Summary: shard.Summary{Shard: 1}},
		{Region: "south", Heard: true, Summary: shard.Summary{Shard: 2, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: 250 * unit.Kilowatt}}}},
	}, 1)
	const want = "Silent homes in north held plans for 0.250 MW, and are assumed idle because other homes saw no dip. " +
		"If they saw one, the fleet may be giving that much more than its ceiling."
	if words := wordsOf(c, "assumed_idle"); words != want || c.Fleet.AssumedIdle != 250*unit.Kilowatt {
		t.Errorf("%d W are assumed idle, and the warning is %q", c.Fleet.AssumedIdle, words)
	}
}

func TestFallbacksForWhichPlansCannotMakeRoomAreWarnedOf(t *testing.T) {
	for lapsed, want := range map[unit.Watts]string{
		100 * unit.Kilowatt: "",
		200 * unit.Kilowatt: "Homes in north whose leases have ended would add 0.200 MW to a dip if they have power, and nothing if they have none. " +
			"Nobody can tell which, and plans cannot suit both, so a dip might not be paid in full.",
	} {
		loans := []shard.Loan{{Lender: 1, Borrower: 2, Lent: unit.Megawatt}}
		c := capacityOf(sellingEach(unit.Megawatt), []Reading{
			{Region: "north", Heard: true, Summary: shard.Summary{Shard: 1, Spill: shard.Spill{Fallbacks: lapsed}}},
			{Region: "south", Heard: true, Summary: shard.Summary{Shard: 2, Loans: loans}},
		}, 1)
		if words := wordsOf(c, "fallbacks_beside_plans"); words != want {
			t.Errorf("with %d W of them, the warning is %q", lapsed, words)
		}
	}
}

func TestFallbacksAreWeighedAgainstTheirOwnGroupsShares(t *testing.T) {
	for group, warned := range map[string]bool{"": false, "SE4": true} {
		config := sellingEach(unit.Megawatt)
		config.Rollout.Ordered.Groups = map[string]string{"south": group, "east": group}
		lapsed := shard.Summary{Shard: 1, Spill: shard.Spill{Fallbacks: 100 * unit.Kilowatt}}
		lapsed.Floor[0] = unit.Megawatt
		c := capacityOf(config, []Reading{{Region: "north", Heard: true, Summary: lapsed}, {Region: "south", Heard: true, Summary: shard.Summary{Shard: 2}}}, 1)
		if words := wordsOf(c, "fallbacks_beside_plans"); (words != "") != warned {
			t.Errorf("with the others in group %q, the warning is %q", group, words)
		}
	}
}

func TestGrowthThatASecondDipWouldGetTwiceIsWarnedOf(t *testing.T) {
	for withheld, want := range map[unit.Watts]string{
		0: "",
		15 * unit.Kilowatt: "From the end of a dip, south must arm 0.015 MW that a shrinking region's responses are still giving. " +
			"A second dip before those have ended might not be paid in full.",
	} {
		config := sellingEach(unit.Megawatt)
		config.Rollout.Withheld = map[string]unit.Watts{"south": withheld}
		if words := wordsOf(capacityOf(config, nil, 1), "growth_beside_responses"); words != want {
			t.Errorf("with %d W withheld, the warning is %q", withheld, words)
		}
	}
}
