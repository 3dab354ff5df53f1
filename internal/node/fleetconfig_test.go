package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
)

// startWatched starts nodes of the first cluster, whose disks first give each use to onUse.
func (b bench) startWatched(names string, onUse func(name string, op errorfs.Op) error) (nodes []*node.Node) {
	b.Helper()
	for _, name := range strings.Fields(names) {
		n, err := b.Start(nodedir.IdentityPath("/first", name), nodedir.DataPath("/first", name), func(c *node.Config) {
			c.World.FS = errorfs.Wrap(b.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error { return onUse(name, op) }))
		})
		b.must(err)
		nodes = append(nodes, n)
	}
	time.Sleep(5 * time.Second)
	return nodes
}

// clients returns one with the first token, and one with the authority too.
func (b bench) clients() (operator, authority *client.Client) { return b.clientsOf("/first") }

func (b bench) clientsOf(dir string) (operator, authority *client.Client) {
	var profile client.Profile
	b.must(json.Unmarshal([]byte(b.read(bootstrap.ProfilePath(dir))), &profile))
	operator, err := client.NewWithDialer(profile, b.Dial)
	b.must(err)
	b.Cleanup(operator.Close)
	empowered, err := b.authority(dir).Empower(profile)
	b.must(err)
	authority, err = client.NewWithDialer(empowered, b.Dial)
	b.must(err)
	b.Cleanup(authority.Close)
	return operator, authority
}

func versions(nodes []*node.Node) (held []uint64) {
	for _, n := range nodes {
		held = append(held, n.FleetConfig().Version)
	}
	return held
}

// One node of five is down, and a sync takes up to 20 ms. An operator revokes six tokens at about the same
// time, and each revocation is confirmed. From then on no node that is up may honour any of them.
func TestAConfirmedChangeOfTheFleetConfigComesIntoForce(t *testing.T) {
	const together, slowestSync = 6, 20 * time.Millisecond
	rounds := depth.Choose(3, 150, 150)
	onBench(t, func(b bench) {
		b.Net.SetDelay(time.Millisecond)
		nodes := b.startWatched("a b c d e", func(_ string, op errorfs.Op) error {
			synced := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if synced && strings.HasSuffix(op.Path, ".wal") {
				time.Sleep(rand.N(slowestSync))
			} else if synced && strings.Contains(op.Path, "fleet-config") {
				time.Sleep(rand.N(slowestSync) + rand.N(slowestSync)) // the file's, and the folder's
			}
			return nil
		})
		nodes[4].Close()
		nodes = nodes[:4]
		time.Sleep(3 * time.Second)
		operator, _ := b.clients()
		honoured := func(secrets []string) (where []string) {
			for i, secret := range secrets {
				for at, n := range nodes {
					if _, err := operator.At(at).WithToken(secret).Whoami(b.Context()); err == nil {
						where = append(where, fmt.Sprintf("%d on %s", i, n.Self().Name))
					}
				}
			}
			return where
		}
		for round := range rounds {
			secrets, failures := make([]string, together), make([]error, together)
			for i := range secrets {
				token, err := operator.At(0).CreateToken(b.Context(), fmt.Sprint("token-", i), "administer")
				b.must(err)
				secrets[i] = token.Secret
			}
			time.Sleep(200 * time.Millisecond)
			var calls sync.WaitGroup
			for i := range secrets {
				calls.Go(func() {
					time.Sleep(rand.N(2 * slowestSync))
					failures[i] = operator.At(0).RevokeToken(b.Context(), fmt.Sprint("token-", i))
				})
			}
			calls.Wait()
			b.must(errors.Join(failures...))
			if where := honoured(secrets); len(where) > 0 {
				b.Fatalf("round %d: after their revocations were confirmed, these tokens still work: %q; the nodes hold fleet configs %v",
					round, where, versions(nodes))
			}
		}
	})
}

// A node is drained, so its seat in the fleet group moves. All power fails when two nodes have saved a
// step of the move, and the others are still writing it. No disk is damaged, and all six boot again.
func TestAClusterComesBackFromABlackoutInTheMiddleOfAMove(t *testing.T) {
	always := func(topology.Topology) bool { return true }
	vacated := func(t topology.Topology) bool { return t.Seats(topology.Fleet).Has(topology.Nobody) }
	filled := func(t topology.Topology) bool { return t.Seats(topology.Fleet).Has(6) }
	begun := func(t topology.Topology) bool { return t.SeatMove(topology.Fleet).ID != 0 }
	ended := func(t topology.Topology) bool { return !begun(t) }
	for _, c := range []struct {
		step    string
		before  func(topology.Topology) bool // the slow disks stall once this is so
		taken   func(topology.Topology) bool
		savedBy string
	}{
		{"vacate", always, vacated, "a b"},
		{"fill", vacated, filled, "a"},
		{"fill", vacated, filled, "a b"},
		{"begin", always, begun, "a b"},
		{"pass", begun, filled, "a"},
		{"pass", begun, filled, "a b"},
		{"pass", begun, filled, "a e f"},
		{"end", filled, ended, "a b"},
	} {
		t.Run(c.step+" saved by "+c.savedBy, func(t *testing.T) {
			onBench(t, func(b bench) {
				var stalling atomic.Bool
				powerFails := make(chan struct{})
				nodes := b.startWatched("a b c d e f", func(name string, op errorfs.Op) error {
					if stalling.Load() && !strings.Contains(c.savedBy, name) && strings.Contains(op.Path, "fleet-config") {
						<-powerFails
						return syscall.EIO
					}
					return nil
				})
				await := func(n *node.Node, holds func(topology.Topology) bool) {
					for end := time.Now().Add(10 * time.Second); !holds(n.Topology()); time.Sleep(time.Millisecond) {
						if time.Now().After(end) {
							close(powerFails)
							b.Fatalf("the seats stay as %v", n.Topology().Groups)
						}
					}
				}
				_, authority := b.clients()
				if c.step == "vacate" || c.step == "fill" { // which are for a node that is down
					nodes[4].Close()
					nodes = slices.Delete(nodes, 4, 5)
				}
				b.must(authority.DrainNode(b.Context(), "e"))
				for _, n := range nodes {
					await(n, func(t topology.Topology) bool {
						return t.Nodes[4].State == topology.Draining && c.before(t)
					})
				}
				stalling.Store(true)
				await(nodes[0], c.taken)
				time.Sleep(5 * time.Millisecond)
				var closing sync.WaitGroup
				for _, n := range nodes {
					closing.Go(n.Close)
				}
				close(powerFails)
				closing.Wait()

				nodes = b.start("/first", "a b c d e f")
				time.Sleep(10 * time.Second)
				if _, led := nodes[0].Host().Leader(topology.Fleet); !led {
					b.Errorf("15 s after all six nodes started, the fleet group has no leader; they hold fleet configs %v", versions(nodes))
					for _, n := range nodes {
						for _, s := range n.Host().Status() {
							b.Logf("%s, %v: %s; waiting for %v: %s", n.Self().Name, s.Group, s.Phase, s.WaitingFor, s.Waiting)
						}
					}
				}
			})
		})
	}
}

// Whatever order a burst of changes reaches the seats in, the signatures of one config must meet.
func TestOffersOfOtherConfigsDoNotPushOutASignature(t *testing.T) {
	onBench(t, func(b bench) {
		n := b.start("/first", "a")[0]
		version := func(v uint64) *fleet.Config {
			c := *n.FleetConfig()
			c.Version = v
			return &c
		}
		for _, name := range strings.Fields("b c d") {
			peer := b.impostor(name)
			b.offer(peer, version(9), n)
			b.offer(peer, version(uint64(10*peer.Self())), n)
			b.offer(peer, version(uint64(10*peer.Self()+1)), n)
		}
		b.demandFleetConfig(version(9), n)
	})
}

// The thief keeps a true offer of an old fleet config, with its proof. Later a node with an empty disk hears
// only the thief. It must not take a config, with a revoked token in it, from that one peer.
func TestOneStolenNodeCannotGiveAnEmptyNodeAnOldConfig(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		var heard atomic.Pointer[node.Offer]
		thief := b.impostor("f", func(m *mesh.Mesh) {
			mesh.Handle(m, node.OfferMethod, func(_ context.Context, _ mesh.NodeID, o node.Offer) (node.Receipt, error) {
				if o.Held {
					heard.Store(&o)
				}
				return node.Receipt{}, nil
			})
		})
		leader := b.leader(nodes)
		b.must(leader.FleetServer().Do(b.Context(), "authority", fleet.Command{Change: &fleet.Grant{Token: fleet.NewToken("leaked", fleet.Administer, "leaked", 0)}}))
		time.Sleep(5 * time.Second)
		kept := *heard.Load()
		if len(kept.Proof) < 3 || !strings.Contains(string(kept.Config), "leaked") {
			t.Fatalf("the thief has heard only %s, with %d signatures", kept.Config, len(kept.Proof))
		}
		b.must(leader.FleetServer().Do(b.Context(), "authority", fleet.Command{Change: &fleet.Withdraw{Name: "leaked"}}))
		for _, n := range nodes {
			n.Close()
		}
		b.must(b.Disk.RemoveAll(nodedir.DataPath("/first", "a")))
		empty := b.start("/first", "a")[0]
		_, err := node.OfferMethod.Call(b.Context(), thief.Peer(empty.Self().ID), b.signed(kept, thief.Self()))
		if err == nil || !strings.Contains(err.Error(), "waits for more") {
			b.Errorf("the offer was answered with %v", err)
		}
		b.demandFleetConfig(nil, empty)

		// Nor does a true proof fit another config.
		other := b.start("/first", "b")[0]
		before := other.FleetConfig()
		kept.Config = b.marshal(forgery(before))
		_, err = node.OfferMethod.Call(b.Context(), thief.Peer(other.Self().ID), b.signed(kept, thief.Self()))
		b.must(err)
		b.demandFleetConfig(before, other)
	})
}

// Node f takes offers, and never answers them.
func TestANodeThatHangsHoldsUpNoOtherNodesFleetConfig(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		b.impostor("f", func(m *mesh.Mesh) {
			mesh.Handle(m, node.OfferMethod, func(context.Context, mesh.NodeID, node.Offer) (node.Receipt, error) {
				select {
				case <-time.After(5 * time.Second):
				case <-b.Context().Done():
				}
				return node.Receipt{}, nil
			})
		})
		for i := range 5 {
			name := fmt.Sprint("token-", i)
			b.must(b.leader(nodes).FleetServer().Do(b.Context(), "authority", fleet.Command{Change: &fleet.Grant{Token: fleet.NewToken(name, fleet.Read, name, 0)}}))
			for _, n := range nodes {
				if !slices.ContainsFunc(n.FleetConfig().Tokens, func(k fleet.Token) bool { return k.Name == name }) {
					t.Errorf("%s is confirmed, and node %s lacks it", name, n.Self().Name)
				}
			}
		}
	})
}

// The node that takes the backup is slow to save a fleet config, so its copy lacks the last change.
func TestABackupHasEveryChangeThatWasConfirmedBeforeIt(t *testing.T) {
	onBench(t, func(b bench) {
		var slow atomic.Value
		nodes := b.startWatched("a b c d e f", func(name string, op errorfs.Op) error {
			if name == slow.Load() && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "fleet-config") {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		at := slices.IndexFunc(nodes, func(n *node.Node) bool { return n.Self().ID != n.FleetServer().Leader() })
		operator, _ := b.clients()
		operator = operator.At((at + 1) % len(nodes))
		leaver, err := operator.CreateToken(b.Context(), "leaver", "administer")
		b.must(err)
		slow.Store(nodes[at].Self().Name)
		b.must(operator.RevokeToken(b.Context(), "leaver"))
		var file bytes.Buffer
		_, err = nodes[at].Backup(b.Context(), api.EarlierBackup{}, &file)
		b.must(err)
		for _, n := range nodes {
			n.Close()
		}

		opened, err := openBytes(file.Bytes(), b.authority("/first"))
		b.must(err)
		b.must(opened.Restore(b.Disk, b.authority("/first"), opened.Sites(), "/third"))
		for _, token := range b.start("/third", "a b c d e f")[0].FleetConfig().Tokens {
			if token.Name == leaver.Name {
				b.Error("the restored cluster honours a token that was revoked before the backup")
			}
		}
	})
}

// A node is drained, and two others die just as its seat in the fleet group has been taken from it. Four of the six still run.
func TestAnyTwoNodesMayFailWhileASeatMoves(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e f")
		_, authority := b.clients()
		b.must(authority.DrainNode(b.Context(), "e"))
		for end := time.Now().Add(10 * time.Second); nodes[3].Topology().Seats(topology.Fleet).Has(nodes[4].Self().ID); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				b.Fatal("no seat moves")
			}
		}
		nodes[0].Close()
		nodes[1].Close()
		time.Sleep(30 * time.Second)
		if _, led := nodes[3].Host().Leader(topology.Fleet); !led {
			b.Error("30 s after two nodes of six died, the fleet group has no leader")
		}
	})
}

func TestALeaverIsNotRemovedWhileItsHeirTakesOver(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.startWatched("a b c d e f", func(_ string, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "succeeded") {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		_, authority := b.clients()
		b.must(authority.DrainNode(b.Context(), "e"))
		for end := time.Now().Add(10 * time.Second); len(nodes[0].Topology().Held(nodes[4].Self().ID)) > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				b.Fatal("its seats do not move")
			}
		}
		time.Sleep(2 * time.Second)
		if err := authority.RemoveNode(b.Context(), "e"); err == nil || !strings.Contains(err.Error(), "still handing its seat") {
			b.Fatalf("removing it gave %v", err)
		}
		time.Sleep(5 * time.Second)
		b.must(authority.RemoveNode(b.Context(), "e"))
	})
}
