package agent

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
)

// clusterOf has the given number of nodes, with host names and node names of an ordinary length.
func clusterOf(nodes int, serial uint64, authority *handshake.SigningKey) *handshaketest.Cluster {
	var addresses []string
	for i := range nodes {
		addresses = append(addresses, fmt.Sprintf("node-%d.reserve.example:5683", i+1))
	}
	c := handshaketest.New(addresses...)
	if authority != nil {
		c.Authority = *authority
	}
	for i := range c.Directory.Nodes {
		c.Directory.Nodes[i].Name = fmt.Sprintf("node-%d", i+1)
	}
	c.Directory = directory.Directory{Serial: serial, Nodes: c.Directory.Nodes}.Sign(c.Authority.Private())
	c.Enroll(enrolled.ID, enrolled.PublicKey)
	return c
}

// timeToArm starts an agent on a line that loses nothing, and whose round trips are within a tenth of
// trip. It meets each of the clusters in turn. It returns how long the agent takes to get a plan from the
// last, or false if it has none after an hour.
func timeToArm(t *testing.T, kept handshake.Kept, trip time.Duration, clusters ...*handshaketest.Cluster) (took time.Duration, armed bool) {
	synctest.Test(t, func(t *testing.T) {
		c := clusters[0]
		h, credential := newHome(t), enrolled
		credential.Authority, credential.Gateways = c.Authority.Public(), nil
		for _, n := range c.Directory.Nodes[:5] {
			credential.Gateways = append(credential.Gateways, n.UDP)
		}
		line := func(ctx context.Context, _ *directory.Node, message []byte, accept func([]byte) bool) {
			var answer []byte
			h.set(func(f *facts) {
				answer, _ = c.Answer(message, func(_ checkin.DeviceID, body []byte) []byte {
					var q checkin.Request
					if err := q.Decode(body); err != nil {
						t.Error(err)
					}
					reply := f.serve(q)
					reply.Resend = 300 * time.Millisecond // what a node that is not crowded names
					return reply.Append(nil)
				})
			})
			if clock.Sleep(ctx, trip*9/10+rand.N(trip/5)) {
				accept(answer)
			}
		}
		h.agent = newAgent(world{
			markHolding: func(bool) {}, markLate: func(*shortfall) {},
			clock: clock.NewRuntime(), log: slog.New(slog.DiscardHandler), sensor: h, equipment: h, udp: line, save: h.save,
			saveKept: func(handshake.Kept) error { return nil },
		}, setup{key: ownKey, kept: kept, credential: credential, seed: rand.Uint64(), actuation: 200 * time.Millisecond})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { h.agent.run(ctx) })
		defer running.Wait()
		defer cancel()
		for _, next := range clusters {
			var granted plan.Version
			h.set(func(f *facts) { c, granted = next, f.version })
			for took, armed = 0, false; took < time.Hour && !armed; took += time.Second {
				h.pass(time.Second)
				armed = h.now().last.Version > granted
			}
		}
	})
	return took, armed
}

// A key is good for a day and a half. A home that starts with an older one is answered with a notice,
// and must then say hello. Any node that it knew will do, however old its key (docs/security.md).
func TestAHomeOnASlowLineReplacesAnExpiredKey(t *testing.T) {
	for _, trip := range []time.Duration{8 * time.Second, 16 * time.Second, 30 * time.Second} {
		c := clusterOf(5, 1, nil)
		expired := clusterOf(5, 1, nil).Key(enrolled.ID)
		for name, key := range map[string]handshake.TrafficKey{"a good": c.Key(enrolled.ID), "no": {}, "an expired": expired} {
			if took, armed := timeToArm(t, handshake.Kept{Directory: c.Directory, Key: key}, trip, c); !armed {
				t.Errorf("with %s key and round trips of %v, the home holds no plan after %v", name, trip, took)
			}
		}
	}
}

// The directory of five nodes is one piece, that of seven is two, and that of fifteen is three. A home needs it
// when it is new, and when it comes back with an expired key after any node was added, removed or stolen.
func TestAHomeOnASlowLineFetchesADirectoryOfSeveralPieces(t *testing.T) {
	for _, line := range []struct {
		nodes int
		trip  time.Duration
	}{{5, 3 * time.Second}, {5, 8 * time.Second}, {7, 8 * time.Second}, {15, time.Second}, {15, 3 * time.Second}, {15, 5 * time.Second}} {
		before := clusterOf(line.nodes, 1, nil)
		c := clusterOf(line.nodes, 2, &before.Authority)
		for name, kept := range map[string]handshake.Kept{"new": {}, "returning": {Directory: before.Directory, Key: before.Key(enrolled.ID)}} {
			if took, armed := timeToArm(t, kept, line.trip, c); !armed {
				t.Errorf("with %d nodes and round trips of %v, a %s home holds no plan after %v", line.nodes, line.trip, name, took)
			}
		}
	}
}

// Shutting out a stolen node destroys every key and signs a new directory. No home may need a visit (promise 9).
func TestAHomeOnASlowLineRecoversFromATheft(t *testing.T) {
	for _, line := range []struct {
		nodes int
		trip  time.Duration
	}{{5, 2 * time.Second}, {5, 3 * time.Second}, {15, 500 * time.Millisecond}, {15, 2 * time.Second}} {
		before := clusterOf(line.nodes, 1, nil)
		after := clusterOf(line.nodes, 2, &before.Authority)
		after.Directory = directory.Directory{Serial: 2, LastTheft: 2, Nodes: after.Directory.Nodes}.Sign(after.Authority.Private())
		kept := handshake.Kept{Directory: before.Directory, Key: before.Key(enrolled.ID)}
		if took, armed := timeToArm(t, kept, line.trip, before, after); !armed {
			t.Errorf("with %d nodes and round trips of %v, the home has no new plan after %v", line.nodes, line.trip, took)
		}
	}
}
