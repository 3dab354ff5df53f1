package virtual

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// TestGivenUpSchedules has two machines fall behind. Of the other three, two lose their disks and one
// is given up, so a loss is accepted. A dip follows, and at some time the machine that was given
// up returns with its disk. It is then made to lead, and every other disk is refilled in turn.
func TestGivenUpSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 22))
		between := func(from, to int) time.Duration {
			return time.Duration(1000*from+random.IntN(1000*(to-from))) * time.Millisecond
		}
		machines := random.Perm(5)
		givenUp, wiped, behind := machines[0], machines[1:3], machines[3:]
		disaster := between(20, 70)
		dip := (disaster + between(15, 25)).Seconds()
		away := []time.Duration{between(60, 120), between(0, 2), between(2, 60)}[(seed+2)%3]
		s := keptOr(t, parsed(t, fmt.Sprintf(`{name: given-up-%d, seed: %[1]d, duration: %.0fs, contract: {lease: 12s},
  regions: [{name: north, devices: 60, mw: 0.035}],
  frequency: {points: [[0s, 50], [%.1fs, 50], [%.1fs, 49.6], [%.1fs, 49.6], [%.1fs, 50]]}}`,
			seed, dip+away.Seconds()+130, dip, dip+1, dip+3, dip+4)))

		decide := func(o *operator) error {
			_, err := o.client.At(behind[0]).Decide(o.ctx, api.Decision{Stopped: []string{site(givenUp).Name}, AcceptLoss: true})
			return err
		}
		chores := []chore{
			at(time.Second), on(kill, behind...),
			at(disaster), on(kill, givenUp), on(destroy, wiped...), on(start, machines[1:]...), pass(5 * time.Second), decide,
			pass(away), expectDivergence, on(start, givenUp), spread(20*time.Second, allFive...),
			warns("seat_diverged", "shard-1 on node "+site(givenUp).Name), agreeAgain, makeLeader(1, givenUp),
		}
		for _, i := range machines[1:] {
			chores = append(chores, on(destroy, i), on(start, i), spread(20*time.Second, allFive...))
		}
		o := play(t, s, []death{crash, powerLoss, tornWrite}[random.IntN(3)], chores...)
		o.demandTimelyRecovery(t)
		o.demand(t, o.Records == o.Devices && o.MissingRecords == 0, "%d records, %d missing", o.Records, o.MissingRecords)
	})
}

// expectDivergence keeps the run from failing when a seat steps aside.
func expectDivergence(o *operator) error {
	o.bugged.Store(true)
	return nil
}

// noteLeader waits until a group has a leader, and notes which machine that is.
func noteLeader(group topology.GroupID, machine *int) chore {
	return func(o *operator) error {
		return o.insist(10*time.Second, func() error {
			cluster, err := o.client.Cluster(o.ctx)
			if err != nil {
				return err
			}
			leader := cluster.Groups[group].Leader
			if leader == nil {
				return fmt.Errorf("%v has no leader", group)
			}
			*machine = *leader - 1
			return nil
		})
	}
}

// makeLeader restarts the other four machines until the given one leads a group. Of replicas with
// equal logs, one that has not just restarted wins the election.
func makeLeader(group topology.GroupID, machine int) chore {
	others := slices.Delete(slices.Clone(allFive), machine, machine+1)
	return func(o *operator) error {
		for range 10 {
			var leader int
			if err := noteLeader(group, &leader)(o); err != nil || leader == machine {
				return err
			}
			if err := errors.Join(on(kill, others...)(o), on(start, others...)(o), spread(20*time.Second, allFive...)(o)); err != nil {
				return err
			}
		}
		return fmt.Errorf("machine %d never came to lead %v", machine, group)
	}
}
