package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/metering"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestAShardHearsOfTheSaleThatNeedsMostEnergyAndOfTheFirstRise(t *testing.T) {
	c, start := *founded(t).Config, zero.Add(10*time.Hour)
	standing := sold(contract.Static, 0, 400)
	c.Rollout.Due, c.Rollout.Ordered = standing, standing
	block := func(minute time.Duration, p contract.Product, share unit.Watts) contract.Block {
		from := start.Add(minute * time.Minute)
		return contract.Block{From: from, To: from.Add(15 * time.Minute), Shares: map[string]unit.Watts{"coast": share}, Products: map[string]contract.Product{"coast": p}}
	}
	c.Schedule = contract.Schedule{Standing: standing, Blocks: []contract.Block{
		block(0, contract.FCRDUp, 800), block(15, contract.NordicFFR, 8000), block(30, contract.FCRDUp, 1600),
	}}
	// Each has the region's cover of a quarter.
	usual := directive.Sale{Watts: 500, Sustain: standing.Sustain}
	small, large := directive.Sale{Watts: 1000, Sustain: 20 * time.Minute, Turned: true, TakesSlow: true}, directive.Sale{Watts: 2000, Sustain: 20 * time.Minute, Turned: true, TakesSlow: true}
	for minute, want := range map[time.Duration]directive.Outlook{
		-61: {Running: usual},
		-60: {Running: usual, Next: small, From: start},
		-20: {Running: usual, Next: large, From: start},
		50:  {Running: usual},
	} {
		if got := c.AssignmentAt(3, Now{Cluster: start.Add(minute * time.Minute)}).Outlook; got != want {
			t.Errorf("in minute %d the outlook is %+v, want %+v", minute, got, want)
		}
	}
	if a := c.AssignmentAt(3, Now{Cluster: start.Add(31 * time.Minute)}); a.Share >= 1600 || a.Outlook.Running.Watts != 2000 {
		t.Errorf("while its share waits for the order, the shard is told %+v", a)
	}
	if got := c.AssignmentAt(1, Now{Cluster: start - 1}).Outlook; got != (directive.Outlook{}) {
		t.Errorf("a region that sells nothing has %+v", got)
	}
	c.Schedule.StoodDown = []string{"coast"}
	if got := c.AssignmentAt(3, Now{Cluster: start - 1}).Outlook; got != (directive.Outlook{}) {
		t.Errorf("a region that is stood down has %+v", got)
	}
}

func TestARegionIsDividedByWhatItsManagedBatteriesCouldOffer(t *testing.T) {
	shards := make([]shard.Summary, 2)
	shards[0].Offered, shards[0].Metered.Managed = 1000, metering.Managed{Offered: 1000, Reach: checkin.Reach{5000}}
	shards[1].Metered.Managed.Reach[0] = 5000
	if due, _ := dueParts(shards); due[0] != due[1] {
		t.Errorf("two shards of one size, of which one has no charge, are due %v", due)
	}
}
