package shard_test

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
)

// The shard has no leader for longer than its share's lease. Its one taker could have a quarter of the share, and never says what it took.
func TestHomesWithNoPlanDoNotWaitForTheTakersToAnswer(t *testing.T) {
	w := armed(t, 1, static, 400)
	r := w.regions[0]
	roll := standby.Roll{Witnesses: []topology.NodeID{1, 2, 3, 4, 5, 6, 7}, Takers: []standby.Taker{{Shard: 2, Most: r.assignment.Share / 4}}}
	w.run(20*time.Second, func() {
		w.commit(r, shard.Entry{Standby: standby.News{Roll: &roll, Renewal: standby.Renewal{Number: r.Notice().Lease.Number}}})
	})
	w.failover(r, 2*static.Lease, false)
	w.run(2*static.Lease + 4*time.Second)
	if withheld := r.Summary().Standby.Withheld; withheld != r.assignment.Share/4 {
		t.Fatalf("%d W are withheld for the taker", withheld)
	}
	if armed := w.deliverable(r); armed < 75*0.97 || armed > 75*1.05 {
		t.Errorf("4 s after its return the region could deliver %.1f%% of its share, want the 75%% that nobody can have taken", armed)
	}
}
