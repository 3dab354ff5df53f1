package virtual

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

const smallFleet = `{name: %s, duration: %ds, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}]}`

// heldConfigs says which fleet config each running machine holds.
func heldConfigs(o *operator) string {
	var words []string
	for _, m := range append(o.machines[:len(o.machines):len(o.machines)], o.joined...) {
		switch {
		case m.life == nil:
			words = append(words, m.name+" is down")
		case m.life.node.FleetConfig() == nil:
			words = append(words, m.name+" has none")
		default:
			c := m.life.node.FleetConfig()
			words = append(words, fmt.Sprintf("%s has %d.%d", m.name, c.Epoch, c.Version))
		}
	}
	return "fleet configs: " + strings.Join(words, ", ")
}

// changeFleetConfig changes the fleet config, as the daily rotation of keys also does.
func changeFleetConfig(name string) chore {
	return func(o *operator) error {
		return o.insist(10*time.Second, func() error {
			_, err := o.client.CreateToken(o.ctx, name, "read")
			return err
		})
	}
}

// allLed demands that every group has a leader within some time, as one machine sees it.
// Meanwhile, unless it is nil, the decision is given again every five seconds.
func allLed(within time.Duration, via int, decision *api.Decision) chore {
	return func(o *operator) error {
		var decided time.Time
		var refusal error
		err := o.insist(within, func() error {
			if decision != nil && time.Since(decided) > 5*time.Second {
				decided = time.Now()
				_, refusal = o.client.At(via).Decide(o.ctx, *decision)
			}
			cluster, err := o.client.At(via).Cluster(o.ctx)
			if err != nil {
				return err
			}
			for _, g := range cluster.Groups {
				if g.Leader == nil {
					var seats []string
					for _, s := range g.Seats {
						seats = append(seats, fmt.Sprintf("\n  node %d: %s, waiting for %v: %s", s.Node, s.State, s.WaitingFor, s.Waiting))
					}
					return fmt.Errorf("group %d has had no leader for %v; %s%s", g.ID, within, heldConfigs(o), strings.Join(seats, ""))
				}
			}
			return nil
		})
		if err != nil {
			return errors.Join(err, refusal)
		}
		return nil
	}
}

// Three disks are lost, and the operator follows "Only their disks" in docs/guides/disaster.md. One of the two
// disks that are left was away for the last change of the fleet config.
func TestAnAcceptedLossGoesOnThoughTheSurvivorsHoldDifferentConfigs(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	play(t, parsed(t, fmt.Sprintf(smallFleet, "survivors-differ", 90)), powerLoss,
		at(time.Second), on(kill, 4), changeFleetConfig("wall"),
		at(15*time.Second), on(destroy, 0, 1, 2), on(start, 0, 1, 2, 4), pass(5*time.Second),
		allLed(10*time.Second, 3, &api.Decision{AcceptLoss: true}), spread(10*time.Second, allFive...),
	).demandRecovery(t)
}

// Only two disks are lost, so no decision should be needed (promise 6). Two other nodes were down
// for a while, one after the other. In the end all five run, and reach each other.
func TestTwoEmptyDisksAreRefilledThoughTheOthersHoldDifferentConfigs(t *testing.T) {
	t.Parallel()
	play(t, parsed(t, fmt.Sprintf(smallFleet, "three-configs", 70)), powerLoss,
		at(time.Second), on(kill, 4), changeFleetConfig("first"), pass(time.Second), on(kill, 3), changeFleetConfig("second"),
		at(25*time.Second), on(destroy, 0, 1), on(start, 0, 1, 3, 4), pass(5*time.Second),
		allLed(10*time.Second, 2, nil),
	).demandRecovery(t)
}

// Machines 0 to 2 begin an epoch while 3 and 4 are away, and are then lost. The loss is accepted, and a token is
// revoked. Later one of the lost disks turns up. Its fleet config was given up with it, and must not come into force.
func TestOneGivenUpDiskDoesNotReplaceTheFleetConfig(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	shelve := func(m *machine) error { m.Kill(); return errors.Join(m.CopyDisk(1), m.WipeDisk()) }
	bringBack := func(m *machine) error { m.Kill(); return m.RestoreDisk(1) }
	var leaked api.Token
	grant := func(o *operator) (err error) {
		leaked, err = o.client.CreateToken(o.ctx, "leaked", "administer")
		return err
	}
	revoke := func(o *operator) error {
		return o.insist(10*time.Second, func() error { return o.client.RevokeToken(o.ctx, "leaked") })
	}
	check := func(o *operator) error {
		for i := range allFive {
			// The operator's client holds the authority too, and acts as that if the token is refused.
			if who, err := o.client.WithToken(leaked.Secret).At(i).Whoami(o.ctx); err == nil && who.Name == leaked.Name {
				t.Errorf("machine %d honours a token that was revoked before the disk came back", i)
			}
		}
		return nil
	}
	chores := []chore{
		at(time.Second), grant, pass(time.Second), on(kill, 3, 4), pass(2 * time.Second), on(kill, 0, 1), on(destroy, 2), on(start, 0, 1, 2), pass(5 * time.Second),
		allLed(20*time.Second, 0, &api.Decision{Stopped: []string{site(3).Name, site(4).Name}, AcceptLoss: true}), pass(10 * time.Second),
	}
	for i := range 12 { // as twelve days' rotations would
		chores = append(chores, changeFleetConfig(fmt.Sprint("wall-", i)))
	}
	play(t, parsed(t, fmt.Sprintf(smallFleet, "one-disk-found", 240)), powerLoss, append(chores,
		pass(2*time.Second), expectDivergence, on(shelve, 0, 1, 2), on(start, allFive...), pass(5*time.Second),
		allLed(30*time.Second, 3, &api.Decision{AcceptLoss: true}), spread(20*time.Second, allFive...), pass(10*time.Second),
		revoke, pass(2*time.Second), check,
		on(bringBack, 0), on(start, 0), pass(30*time.Second), check,
	)...)
}

// Slow disks "cost time in proportion", up to 2 s a sync. One command must change the contract once, and say that it has.
func TestTheContractCanBeChangedOnSlowDisks(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, sync := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			t.Parallel()
			from := new(time.Time)
			findBlock := func(o *operator) error {
				status, err := o.client.Contract(o.ctx)
				if err != nil {
					return err
				}
				*from = status.Contract.Blocks[0].From
				return nil
			}
			set := func(o *operator) error {
				status, err := o.client.Contract(o.ctx)
				if err != nil {
					return err
				}
				start := time.Now().Add(24 * time.Hour).Truncate(time.Hour)
				status.Contract.Blocks = []api.Block{{From: start, To: start.Add(time.Hour), Shares: status.Contract.Shares}}
				_, refusal := o.client.SetContract(o.ctx, status.Contract)
				time.Sleep(10 * time.Second)
				audit, err := o.client.Audit(o.ctx, 0)
				made := len(slices.DeleteFunc(audit, func(e api.AuditEntry) bool { return !strings.HasPrefix(e.Action, "set the contract") }))
				if refusal != nil || made != 1 {
					t.Errorf("one command set the contract %d times, and ended with: %v", made, refusal)
				}
				return err
			}
			cancel := func(o *operator) error {
				_, refusal := o.client.CancelBlock(o.ctx, *from)
				time.Sleep(10 * time.Second)
				status, err := o.client.Contract(o.ctx)
				if problem, ok := errors.AsType[*api.Problem](refusal); ok && problem.Status/100 == 4 && len(status.Contract.Blocks) == 0 {
					t.Errorf("the command cancelled the block, and answered %d: %v", problem.Status, refusal)
				}
				return err
			}
			s := parsed(t, `{name: slow-contract, duration: 150s, contract: {lease: 60s}, regions: [{name: north, devices: 20, mw: 0.01}]}`)
			play(t, s, crash, at(10*time.Second), on(slowEverySync(sync), allFive...),
				at(20*time.Second), set, findBlock, cancel, mendDisks)
		})
	}
}

// A meter gives up on each post long before slow disks can commit it, and sends it again.
func TestAMetersRepeatedBacklogDoesNotFillTheLog(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const posts = 30
	var logged atomic.Int64
	count := func(g topology.GroupID, entry []byte) []byte {
		if g == topology.Fleet && contains(`"Actor":"admin`)(entry) && contains(`"Measure"`)(entry) {
			logged.Add(1)
		}
		return entry
	}
	repeat := func(o *operator) error {
		var backlog []api.Sample
		for i := range 200 {
			backlog = append(backlog, api.Sample{Time: o.zero.Add(time.Duration(i)*time.Second - time.Hour), Hz: 50})
		}
		if err := o.client.PostMeter(o.ctx, backlog); err != nil {
			return err
		}
		for range posts {
			ctx, cancel := context.WithTimeout(o.ctx, 100*time.Millisecond)
			_ = o.client.PostMeter(ctx, backlog) // it cannot be confirmed so soon
			cancel()
		}
		return nil
	}
	s := parsed(t, `{name: repeated-backlog, duration: 50s, contract: {lease: 60s}, regions: [{name: north, devices: 20, mw: 0.01}]}`)
	play(t, s, crash, at(5*time.Second), plantBug(count, 0), on(slowEverySync(time.Second), allFive...), repeat, pass(10*time.Second), mendDisks)
	if n := logged.Load(); n == 0 || n > posts/3 {
		t.Errorf("%d copies of the backlog went in the log", n)
	}
	t.Logf("%d copies", logged.Load())
}

// haltFleetSeats halts the fleet group's seats on some machines, at the making of a token.
func haltFleetSeats(machines ...int) chore {
	return func(o *operator) error {
		bug := once(topology.Fleet, contains(`planted`), func([]byte) []byte { panic("a bug") })
		if err := plantBug(bug, machines...)(o); err != nil {
			return err
		}
		_ = makeToken(o) // it is confirmed only if some seat can apply it
		return warns("seat_halted", "a bug")(o)
	}
}

// installMended restarts machines with a version that can apply every entry. In virtual time neither that
// nor the archive's sync takes any time, so each of the fleet group's entries is given a millisecond.
func installMended(machines ...int) chore {
	mended := func(g topology.GroupID, entry []byte) []byte {
		if g == topology.Fleet {
			time.Sleep(time.Millisecond)
		}
		return entry
	}
	return func(o *operator) error {
		return errors.Join(on(kill, machines...)(o), plantBug(mended, machines...)(o), on(start, machines...)(o))
	}
}

// The guide's cure for a halted group is a mended version, installed one node at a time. The first mended
// node leads and confirms commands, but no node takes a fleet config until three have applied it.
func TestARevocationIsConfirmedOnlyIfItIsInForce(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, mended := range map[string][]int{"one node mended": {0}, "two": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := upkeep("confirmed-in-vain")
			s.Duration = 130 * time.Second
			var token api.Token
			create := func(o *operator) (err error) {
				token, err = o.client.CreateToken(o.ctx, "stolen", "read")
				return err
			}
			mendInTurn := func(o *operator) (err error) {
				for _, i := range mended {
					err = errors.Join(err, installMended(i)(o), pass(6*time.Second)(o))
				}
				return err
			}
			var revoked, used error
			revokeAndUse := func(o *operator) error {
				plain, err := o.dial(o.profile) // without the authority, which would stand in for the token
				if err != nil {
					return err
				}
				defer plain.Close()
				revoked = plain.RevokeToken(o.ctx, "stolen")
				time.Sleep(30 * time.Second)
				_, used = plain.WithToken(token.Secret).Capacity(o.ctx)
				return nil
			}
			play(t, s, crash, at(6*time.Second), create, haltFleetSeats(allFive...), mendInTurn, revokeAndUse, installMended(3, 4), pass(6*time.Second), installMended(1, 2))
			if revoked == nil && used == nil {
				t.Error("the revocation was confirmed, and 30 s later the token still works")
			}
		})
	}
}

// Seats restart after a skip, before their next snapshot, with a mended version that could apply the entry.
// If three did, they would put its fleet config in force.
func TestASkippedContractNeverComesIntoForce(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	// The bug hangs at a change of contract, and at the making of a token.
	plant := func(o *operator) error {
		return plantBug(func(g topology.GroupID, entry []byte) []byte {
			if g == topology.Fleet && (contains(`"Amend"`)(entry) || contains("planted")(entry)) {
				<-o.ctx.Done()
			}
			return entry
		}, allFive...)(o)
	}
	// Something is queued behind the bad entry, as a live meter's post would be.
	queueBehind := func(o *operator) error {
		ctx, cancel := context.WithTimeout(o.ctx, 5*time.Second)
		time.AfterFunc(time.Second, func() {
			defer cancel()
			_, _ = o.client.CreateToken(ctx, "queued", "read")
		})
		return nil
	}
	// This request is still being tried when the skip is made, and so halts the group again at once.
	askAgain := func(o *operator) error {
		go func() { _ = makeToken(o) }()
		return nil
	}
	mendInTurn := func(o *operator) (err error) {
		for _, i := range allFive {
			err = errors.Join(err, installMended(i)(o), pass(4*time.Second)(o))
		}
		return err
	}
	// Nodes look for a snapshot that is due every half second. The skip is made just after they have.
	skip := func(o *operator) error {
		_, matched, err := o.warning("seat_halted", `fleet cannot apply entry (\d+)`)
		if err != nil {
			return err
		}
		index, _ := strconv.ParseUint(matched[1], 10, 64)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 10*time.Millisecond)))
		return o.client.Skip(o.ctx, api.Skip{Group: "fleet", Index: index})
	}
	for name, chores := range map[string][]chore{
		"it halts again, and all are mended at once": {askAgain, skip, pass(15 * time.Second), installMended(allFive...)},
		"it halts again, and each is mended in turn": {askAgain, skip, pass(15 * time.Second), mendInTurn},
		"all are mended just after the skip":         {skip, installMended(allFive...)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := upkeep("skipped-contract")
			s.Duration = 110 * time.Second
			var shown api.Capacity
			look := func(o *operator) (err error) {
				shown, err = o.client.Capacity(o.ctx)
				return err
			}
			var amended error
			amend := func(o *operator) error {
				amended = setShare("north", 65_000)(o)
				return nil
			}
			play(t, s, crash, slices.Concat(
				[]chore{at(8 * time.Second), plant, queueBehind, setShareInVain}, chores,
				[]chore{at(95 * time.Second), look, audited(0, "set the contract"), amend},
			)...)
			if north := shown.Regions[0]; north.Share != 70_000 {
				t.Errorf("the north's share is %d W, from an entry that was skipped and is not in the audit log", north.Share)
			}
			if amended != nil {
				t.Errorf("the contract can no longer be set: %v", amended)
			}
		})
	}
}

// The leader alone fails on a contract, so nobody is told of it, but the others put it in force.
// Before the next leader has confirmed anything, every node restarts with the leader's bug.
func TestAContractThatIsInForceIsNotSkipped(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	var leader int
	var giveUp context.CancelFunc
	bug := once(topology.Fleet, contains(`"Amend"`), func([]byte) []byte {
		giveUp() // so that it is not tried again at the next leader
		panic("a bug")
	})
	amend := func(o *operator) error {
		var asking context.Context
		asking, giveUp = context.WithCancel(o.ctx)
		_ = plantBug(bug, leader)(o)
		follower := o.machines[(leader+1)%len(o.machines)].life.node
		before := follower.FleetConfig()
		_ = setShare("north", 60_000)(&operator{cluster: o.cluster, ctx: asking})
		for end := time.Now().Add(time.Second); follower.FleetConfig() == before || follower.FleetConfig().Proposal != nil; time.Sleep(100 * time.Microsecond) {
			if time.Now().After(end) {
				return errors.New("the contract did not come into force")
			}
		}
		return nil
	}
	refused := func(o *operator) error {
		_, matched, err := o.warning("seat_halted", `fleet cannot apply entry (\d+)`)
		if err != nil {
			return err
		}
		index, _ := strconv.ParseUint(matched[1], 10, 64)
		if err := o.client.Skip(o.ctx, api.Skip{Group: "fleet", Index: index}); err == nil || !strings.Contains(err.Error(), "cannot be skipped") {
			return errors.Join(err, errors.New("skipping a contract that is in force was not refused"))
		} else {
			t.Log(err)
		}
		return nil
	}
	play(t, upkeep("in-force"), crash, at(8*time.Second), noteLeader(topology.Fleet, &leader), amend,
		on(kill, allFive...), plantBug(bug, allFive...), on(start, allFive...), pass(10*time.Second), refused, installMended(allFive...))
}
