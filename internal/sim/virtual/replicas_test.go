package virtual

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
)

// A shard's leader alone leaves out the check-ins of one entry, shortly before a dip. The other four
// must stay right, since the leader is outvoted and emptied after it has called reports saved.
func TestALeaderThatMisappliesAnEntrySpoilsNoOtherReplica(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for i := range depth.Choose(5, 30, 30) {
		from := 11 + float64(i)
		t.Run(fmt.Sprintf("at %gs", from), func(t *testing.T) {
			t.Parallel()
			var leader int
			var struck atomic.Bool
			misapplyOne := func(o *operator) error {
				return plantBug(func(g topology.GroupID, data []byte) []byte {
					entry, err := shard.DecodeEntry(data)
					if g != 1 || err != nil || len(entry.CheckIns) == 0 || struck.Swap(true) {
						return data
					}
					entry.CheckIns = nil
					return entry.Append(nil)
				}, leader)(o)
			}
			s := parsed(t, fmt.Sprintf(`{name: wrong-leader, duration: 60s, contract: {lease: 12s}, regions: [{name: north, devices: 100, mw: 0.06}],
  frequency: {points: [[0s, 50], [%gs, 50], [%gs, 49.6], [%gs, 49.6], [%gs, 50]]}}`, from+1, from+1.2, from+2, from+2.2))
			o := play(t, s, crash, at(5*time.Second), noteLeader(1, &leader), at(time.Duration(from)*time.Second), misapplyOne)
			o.demand(t, struck.Load(), "no entry was misapplied")
			o.demand(t, o.Kept() && o.MissingRecords == 0, "broken: %v; %d records are missing", o.Broken(), o.MissingRecords)
		})
	}
}

// The node that leads the shard misreads one digit of a contract, in its seat of the fleet group.
func TestAFleetConfigThatOneSeatMisreadsIsNeverInForce(t *testing.T) {
	t.Parallel()
	var leader int
	misread := func(o *operator) error {
		right, wrong := `"north":60000`, `"north":70000`
		return plantBug(once(topology.Fleet, contains(right), func(entry []byte) []byte {
			return bytes.ReplaceAll(entry, []byte(right), []byte(wrong))
		}), leader)(o)
	}
	everyNodeIsRight := func(o *operator) error {
		for i := range allFive {
			status, err := o.client.At(i).Contract(o.ctx)
			if err != nil {
				return err
			}
			if share := status.Contract.Shares["north"]; share != 60_000 {
				return fmt.Errorf("machine %d says that the north's share is %d W", i, share)
			}
		}
		return nil
	}
	s := parsed(t, `{name: misread-contract, duration: 50s, contract: {lease: 12s}, regions: [{name: north, devices: 120, mw: 0.07}]}`)
	o := play(t, s, crash,
		at(3*time.Second), noteLeader(1, &leader), misread, setShare("north", 60_000), pass(time.Second), everyNodeIsRight,
		warns("seat_diverged", "fleet"), pass(5*time.Second), spread(10*time.Second, allFive...), agreeAgain,
		at(45*time.Second), everyNodeIsRight, inForce(60_000))
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}
