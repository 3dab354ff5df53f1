package apiserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/availability"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
)

type emptyBooks struct{ Fleet }

func (emptyBooks) Month(context.Context, settlement.Span) (fleet.Month, error) {
	return fleet.Month{}, nil
}

// countingShards have no homes, and count how often their floors are asked for.
type countingShards struct {
	Shards
	asked atomic.Int64
}

func (c *countingShards) Availability(context.Context, shard.ID, availability.Query) ([]availability.PeriodFloor, error) {
	c.asked.Add(1)
	return nil, nil
}

func (*countingShards) Holders(context.Context, shard.ID, earnings.HeldQuery) (none earnings.Holders, _ error) {
	return none, nil
}

// These are the requests of prearm pay --out.
func TestListingEveryRegionsHomesAsksEachShardOnlyAFewTimes(t *testing.T) {
	if known.Bug(t, "O1044", "shards were asked") {
		return
	}
	const regions = 30
	var config fleet.Config
	for i := range regions {
		config.Topology.Regions = append(config.Topology.Regions, topology.Region{Name: fmt.Sprint("region-", i), Shards: []shard.ID{shard.ID(i + 1)}})
	}
	shards := new(countingShards)
	s := New(Config{Fleet: emptyBooks{}, Shards: shards, FleetConfig: func() *fleet.Config { return &config }, Clocks: func() (none mesh.Clocks) { return none }})
	for _, r := range config.Topology.Regions {
		if _, err := s.holders(t.Context(), &holdersQuery{MonthPath: MonthPath{Month: "2020-01"}, Region: r.Name}); err != nil {
			t.Fatal(err)
		}
	}
	if n := shards.asked.Load(); n > 3*regions {
		t.Errorf("%d shards were asked %d times", regions, n)
	}
}
