package apiserver_test

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// isFinal reports whether the answer was a 4xx, after which nothing may have changed.
func isFinal(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Status/100 == 4
}

// isolate cuts the links, both ways, between one node and some others.
func (w *world) isolate(node topology.NodeID, others ...topology.NodeID) {
	for _, other := range others {
		w.bench.Net.Cut(node, other)
		w.bench.Net.Cut(other, node)
	}
}

// roles returns the fleet group's leader, a node that leads no group if there is one, and the other three.
func (w *world) roles() (leader, follower topology.NodeID, rest []topology.NodeID) {
	groups := must(w.Cluster(w.ctx)).Groups
	leader = topology.NodeID(*groups[topology.Fleet].Leader)
	for id := topology.NodeID(1); id <= 5; id++ {
		if follower == 0 && !slices.ContainsFunc(groups, func(g api.Group) bool { return *g.Leader == int(id) }) {
			follower = id
		} else if id != leader {
			rest = append(rest, id)
		}
	}
	return leader, follower, rest
}

// coastsMajority returns a majority of the coast's shard that has no seat in the fleet group, and a node with no seat in that shard.
func (w *world) coastsMajority() (majority []topology.NodeID, outsider int) {
	groups := must(w.Cluster(w.ctx)).Groups
	sits := func(node, group int) bool {
		return slices.ContainsFunc(groups[group].Seats, func(s api.Seat) bool { return s.Node == node })
	}
	for node := 1; node <= len(w.nodes); node++ {
		if sits(node, 3) && !sits(node, 0) {
			majority = append(majority, topology.NodeID(node))
		} else if !sits(node, 3) {
			outsider = node
		}
	}
	if len(majority) < 3 {
		w.Fatalf("only %v have a seat in the shard and none in the fleet group", majority)
	}
	return majority, outsider
}

// withBlock returns the contract as it is, with a block that starts tomorrow.
func (w *world) withBlock() (api.Contract, time.Time) {
	sold, from := must(w.Contract(w.ctx)).Contract, time.Now().Add(24*time.Hour).Truncate(time.Hour)
	sold.Blocks = []api.Block{{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"coast": share + 1000}}}
	return sold, from
}

// A node that is cut off must not say that a confirmed block does not exist. The client takes a 4xx as final, and asks no other node.
func TestACutOffNodeDoesNotDenyABookedBlock(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		w.isolate(follower, append(rest, leader)...)
		sold, from := w.withBlock()
		must(w.At(int(leader-1)).SetContract(w.ctx, sold))
		time.Sleep(10 * time.Second)

		w.Prefer(int(follower - 1))
		_, err := w.CancelBlock(w.ctx, from)
		if booked := must(w.At(int(leader - 1)).Contract(w.ctx)).Contract.Blocks; isFinal(err) {
			t.Errorf("%d block is still booked, and cancelling it gave: %v", len(booked), err)
		}
		w.bench.Net.Heal()
	})
}

// A node that reaches the fleet group's leader, but too few others to take a fleet config, can commit a change.
// Its answer must then show the change, or be a 503. The command line reads an answer without the block as
// "the block has already ended, and was not booked".
func TestAConfirmedContractIsInItsOwnAnswer(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		sold, _ := w.withBlock()
		must(w.At(int(follower - 1)).Capacity(w.ctx))
		w.isolate(follower, rest...)

		answer, err := w.At(int(follower-1)).SetContract(w.ctx, sold)
		if booked := must(w.At(int(leader - 1)).Contract(w.ctx)).Contract.Blocks; err == nil && len(answer.Contract.Blocks) == 0 {
			t.Errorf("the change was confirmed, and %d block is booked, but the answer shows none", len(booked))
		}
		w.bench.Net.Heal()
	})
}

// Promise 6: a node that comes back with an old disk answers nothing before it has caught up.
func TestANodeWithAnOldDiskHonoursNoRevokedToken(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		stolen := w.with(must(w.CreateToken(w.ctx, "stolen", "administer")).Secret).At(int(follower - 1))
		time.Sleep(2 * time.Second)
		data := nodedir.DataPath(folder, fmt.Sprint("n", follower))
		w.stop(follower)
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, data, "/old"))
		w.start(follower)
		w.awaitHealth()

		w.ok(w.RevokeToken(w.ctx, "stolen"))
		sold, _ := w.withBlock()
		must(w.SetContract(w.ctx, sold))
		time.Sleep(2 * time.Second)
		if _, err := stolen.Whoami(w.ctx); !isFinal(err) {
			t.Fatalf("the node has not heard of the revocation: %v", err)
		}

		w.stop(follower)
		w.ok(w.bench.Disk.RemoveAll(data))
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, "/old", data))
		w.isolate(follower, append(rest[1:], leader)...) // it still reaches one
		w.start(follower)
		time.Sleep(10 * time.Second)
		if status, err := stolen.Contract(w.ctx); err == nil {
			t.Errorf("a token that this node had refused is honoured again, and shown a contract with %d blocks of 1", len(status.Contract.Blocks))
		}
		w.bench.Net.Heal()
	})
}

// loseARevocation has nodes 1 to 3 alone confirm a revocation, and then stops them. The disks of 1 and 2
// go back to before it. It returns the token's secret.
func (w *world) loseARevocation() string {
	secret := must(w.CreateToken(w.ctx, "stolen", "read")).Secret
	time.Sleep(2 * time.Second)
	data := func(id topology.NodeID) string { return nodedir.DataPath(folder, fmt.Sprint("n", id)) }
	for _, id := range []topology.NodeID{1, 2} {
		w.stop(id)
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, data(id), fmt.Sprint("/old", id)))
		w.start(id)
		w.awaitHealth()
	}
	w.isolate(4, 1, 2, 3)
	w.isolate(5, 1, 2, 3)
	time.Sleep(10 * time.Second)
	w.ok(w.At(0).RevokeToken(w.ctx, "stolen"))
	w.stop(1, 2, 3)
	w.bench.Net.Heal()
	for _, id := range []topology.NodeID{1, 2} {
		w.ok(w.bench.Disk.RemoveAll(data(id)))
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, fmt.Sprint("/old", id), data(id)))
	}
	return secret
}

func TestAnOldDiskIsNotBorneOutByNodesThatMissedARevocation(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := w.with(w.loseARevocation())
		w.start(1)
		w.start(2)
		time.Sleep(10 * time.Second)
		if _, err := stolen.At(0).Whoami(w.ctx); err == nil {
			t.Error("the revoked token is honoured again")
		}
		must(w.Whoami(w.ctx)) // at a node that never stopped
	})
}

// Nothing tells this from a blackout with sound disks.
func TestOldDisksHonourNoRevokedTokenAfterABlackout(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := w.with(w.loseARevocation())
		w.stop(4, 5)
		for _, id := range []topology.NodeID{1, 2, 4, 5} {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		if _, err := stolen.At(0).Whoami(w.ctx); err == nil {
			t.Error("the revoked token is honoured again")
		}
	})
}

func TestAnOldDiskShowsARevokedTokenNoCapacity(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := w.with(w.loseARevocation())
		w.start(1)
		time.Sleep(10 * time.Second)
		if _, err := stolen.At(0).Capacity(w.ctx); err == nil {
			t.Error("the revoked token is honoured again")
		}
	})
}

// By api.md, whoami, contract and keys need no quorum, and nor does logging in. No node restarts here: the
// two that are left have run, caught up, for ten minutes. The client has only ever asked the first node.
func TestANodeThatNeverRestartedAnswersWithoutAQuorum(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		for range 10 {
			must(w.Contract(w.ctx))
			time.Sleep(time.Minute)
		}
		w.stop(1, 2, 3)
		time.Sleep(10 * time.Second)
		if _, err := w.Whoami(w.ctx); err != nil {
			t.Errorf("whoami, with which the console logs in: %v", err)
		}
		if _, err := w.Contract(w.ctx); err != nil {
			t.Errorf("contract: %v", err)
		}
		if _, err := w.Keys(w.ctx); err != nil {
			t.Errorf("keys: %v", err)
		}
	})
}

// After a blackout one machine stays dead, so the others wait for the operator. The console, the
// command line and Prometheus must all tell her why, and the authority must be able to end the wait.
func TestATokenIsToldOnlyWhyTheClusterWaitsAfterABlackout(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		for id := range topology.NodeID(4) {
			w.start(id + 1)
		}
		time.Sleep(30 * time.Second)
		for _, path := range []string{"whoami", "capacity", "capacity/stream", "contract", "tokens", "keys", "frequency", "backup"} {
			w.refused(w.At(0).Call(w.ctx, http.MethodGet, "/v1/"+path, nil, nil), http.StatusServiceUnavailable, "or from n5")
		}
		cluster := must(w.Cluster(w.ctx))
		fleet := cluster.Groups[topology.Fleet]
		if fleet.Leader != nil || cluster.Warnings[0].Code != "node_waiting" ||
			!slices.ContainsFunc(fleet.Seats, func(s api.Seat) bool { return slices.Equal(s.WaitingFor, []int{5}) }) {
			t.Fatalf("the cluster does not say that it waits: %+v", cluster)
		}
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		if !strings.Contains(string(metrics), `prearm_group_has_leader{group="fleet"} 0`) || regexp.MustCompile(`prearm_(region|token|frequency|barred)`).Match(metrics) {
			t.Errorf("the metrics raise no alarm, or tell too much:\n%s", metrics)
		}

		must(w.authority.Capacity(w.ctx))
		must(w.authority.Whoami(w.ctx))
		_, err := w.authority.At(0).Contract(w.ctx)
		w.refused(err, http.StatusServiceUnavailable, "may be old")
		must(w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n5"}}))
		time.Sleep(3 * time.Second)
		if _, err := w.Whoami(w.ctx); err != nil {
			t.Errorf("whoami, with which the console logs in: %v", err)
		}
	})
}

// The guide has the operator edit what "contract show" prints, and give that to "contract set". Each command
// begins with the profile's first node, which here is cut off from the other nodes but not from the operator.
func TestEditingTheContractKeepsAConfirmedChangeWhileANodeIsCutOff(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		for other := topology.NodeID(2); other <= 5; other++ {
			w.bench.Net.Cut(1, other)
			w.bench.Net.Cut(other, 1)
		}
		time.Sleep(5 * time.Second)
		edit := func(change func(*api.Contract)) api.ContractStatus {
			shown := must(w.with(w.profile.Token).Contract(w.ctx)).Contract
			change(&shown)
			return must(w.with(w.profile.Token).SetContract(w.ctx, shown))
		}
		edit(func(c *api.Contract) { c.Shares["north"] = 14_000 })
		time.Sleep(time.Minute)
		if got := edit(func(c *api.Contract) { c.Covers["coast"] = 100 }).Contract.Shares["north"]; got != 14_000 {
			w.Errorf("a share of 14000 W was confirmed, and after a change of cover it is %d W", got)
		}
	})
}

func TestTelemetryTurnsFromANodeThatIsCutOff(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		for other := topology.NodeID(1); other < 5; other++ {
			w.bench.Net.Cut(5, other)
			w.bench.Net.Cut(other, 5)
		}
		time.Sleep(3 * time.Second)
		w.live(homes, 6*time.Second)
		whole := func(c *client.Client) bool { return must(c.Telemetry(w.ctx)).Regions[0].Whole }
		if w.Prefer(4); whole(w.At(4)) || !whole(w.Client) {
			w.Error("the node that is cut off hears the region, or the client has stayed with it")
		}
	})
}

func TestAnEditOfAContractThatHasBeenReplacedIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		mine, theirs := must(w.Contract(w.ctx)).Contract, must(w.Contract(w.ctx)).Contract
		theirs.Shares["north"] = 14_000
		must(w.SetContract(w.ctx, theirs))
		must(w.SetContract(w.ctx, theirs)) // as after a 503

		mine.Covers["coast"] = 100
		_, err := w.SetContract(w.ctx, mine)
		w.refused(err, http.StatusConflict, "has changed since")
		if got := must(w.Contract(w.ctx)).Contract.Shares["north"]; got != 14_000 {
			w.Errorf("the north's share is %d W", got)
		}
		mine.BasedOn = ""
		must(w.SetContract(w.ctx, mine))
	})
}

// The client takes a 4xx as final, so a node that may have missed a token must not deny it.
func TestACutOffNodeSaysThatItMayBeOutOfDate(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		w.isolate(follower, append(rest, leader)...)
		time.Sleep(5 * time.Second)
		fresh := w.with(must(w.At(int(leader-1)).CreateToken(w.ctx, "fresh", "read")).Secret)
		_, err := fresh.At(int(follower - 1)).Whoami(w.ctx)
		w.refused(err, http.StatusServiceUnavailable, "out of touch")
		if !must(w.At(int(follower-1)).Contract(w.ctx)).Unconfirmed || must(w.At(int(leader-1)).Contract(w.ctx)).Unconfirmed {
			w.Error("only the node that is cut off should call its contract unconfirmed")
		}
		w.bench.Net.Heal()
	})
}

// Nodes with empty disks have heard too few others to take a fleet config, and so cannot take a decision.
func TestADecisionThatSomeNodesCannotTakeIsAFailure(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		w.start(1)
		for id := topology.NodeID(2); id <= 5; id++ {
			w.ok(w.bench.Disk.RemoveAll(nodedir.DataPath(folder, fmt.Sprint("n", id))))
			w.start(id)
		}
		time.Sleep(5 * time.Second)
		_, err := w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true})
		w.refused(err, http.StatusServiceUnavailable, "disk is empty")
	})
}

// A node misses a change while it is cut off, and is asked again and again as the cut ends.
func TestAnOldContractIsNeverShownAsConfirmed(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		w.isolate(follower, append(rest, leader)...)
		sold, _ := w.withBlock()
		must(w.At(int(leader-1)).SetContract(w.ctx, sold))
		time.AfterFunc(3*time.Second, w.bench.Net.Heal)
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if status := must(w.At(int(follower - 1)).Contract(w.ctx)); !status.Unconfirmed {
				if len(status.Contract.Blocks) == 0 {
					w.Error("it shows the contract from before a confirmed change as current")
				}
				return
			}
		}
		w.Error("it never confirmed its contract")
	})
}

// A majority of the coast's shard is cut off while its share is being lowered. The cut comes later after a refusal, and sooner
// if the shard heard, until it falls between the shard's answer and the news of the change.
func TestAShardKeepsToAContractThatIsSetAsAPartitionBegins(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		const delay = 20 * time.Millisecond
		w.bench.Net.SetDelay(delay)
		far, outsider := w.coastsMajority()
		partition := func() {
			for node := range w.nodes {
				if !slices.Contains(far, node) {
					w.isolate(node, far...)
				}
			}
		}
		near, sold := w.At(outsider-1), must(w.Contract(w.ctx)).Contract
		sold.BasedOn = ""
		after := 35 * delay
		for range 100 {
			sold.Shares["coast"] = share.Percent(60)
			cutting := time.AfterFunc(after, partition)
			near.SetContract(w.ctx, sold) //nolint:errcheck // what it did is read back
			cutting.Stop()
			time.Sleep(time.Second)
			shown, followed := must(near.Capacity(w.ctx)).Regions[1].Share, must(w.At(int(far[0]) - 1).Capacity(w.ctx)).Regions[1].Share
			if followed > shown {
				w.Fatalf("%d W are sold, and the shard goes on with %d W; the cut came after %v", shown, followed, after)
			}
			w.bench.Net.Heal()
			w.awaitHealth()
			if followed < share {
				after -= delay
			} else {
				after += delay
			}
			sold.Shares["coast"] = share
			must(near.SetContract(w.ctx, sold))
			w.await("the whole share is ordered", func() bool { return !must(near.Contract(w.ctx)).Changing })
		}
	})
}
