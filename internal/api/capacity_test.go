package api

import (
	"slices"
	"testing"

	"prearm/internal/fleet"
	"prearm/internal/plan"
	"prearm/internal/shard"
	"prearm/internal/topology"
)

func TestLoansArePublishedAtTheLargerViewEvenIfItIsOld(t *testing.T) {
	charter := &fleet.Charter{Topology: topology.Topology{Regions: []topology.Region{
		{Name: "north", Shards: []shard.ID{1, 2}}, {Name: "coast", Shards: []shard.ID{3}},
	}}}
	readings := []reading{
		{region: "north", heard: true, known: true, Summary: shard.Summary{Shard: 1, Floor: shard.Profile{plan.Deepest: 500}, Loans: []shard.Loan{
			{Lender: 3, Borrower: 1, Lent: 70}, {Lender: 2, Borrower: 1, Lent: 9},
		}}},
		{region: "north", known: true, Summary: shard.Summary{Shard: 2, Floor: shard.Profile{plan.Deepest: 400}, Loans: []shard.Loan{
			{Lender: 3, Borrower: 2, Lent: 30},
		}}},
		{region: "coast", heard: true, known: true, Summary: shard.Summary{Shard: 3, Loans: []shard.Loan{
			{Lender: 3, Borrower: 1, Lent: 100, Returned: 20}, {Lender: 3, Borrower: 2, Lent: 30, Returned: 30},
		}}},
	}
	c := assess(charter, readings, 1)
	north, coast := c.Regions[0], c.Regions[1]
	if !slices.Equal(c.Loans, []Loan{{"coast", "north", 110}}) || north.Borrowed != 110 || north.Lent != 0 || coast.Lent != 110 {
		t.Errorf("loans = %v; north is %+v", c.Loans, north)
	}
	if north.Armed != 500 || north.Unknown != 1 || north.LastKnown.Armed != 400 || coast.LastKnown != nil {
		t.Errorf("north is %+v", north)
	}
}
