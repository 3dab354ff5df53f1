package gateway_test

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/internal/node/gateway"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A crowd is a gateway's socket and its shards, neither of which costs much.
type crowd struct {
	gateway.Shards // nil: nobody says hello

	in       chan []udp.Packet
	answered chan int
}

func (c crowd) Receive(batch []udp.Packet, _ time.Duration) (int, error) {
	packets, open := <-c.in
	if !open {
		return 0, net.ErrClosed
	}
	return copy(batch, packets), nil
}

func (c crowd) Send(batch []udp.Packet) { c.answered <- len(batch) }
func (crowd) LocalAddr() netip.AddrPort { return netip.AddrPort{} }
func (c crowd) Close() error            { close(c.in); return nil }

func (crowd) Time() unit.UTC                { return unit.FromTime(time.Now()) }
func (crowd) CommitInterval() time.Duration { return 2 * time.Millisecond }

func (crowd) CheckIn(_ context.Context, parcels []shard.Parcel, done func([]shard.Parcel)) {
	var q checkin.Request
	for i := range parcels {
		p := &parcels[i]
		for _, body := range p.Batch.Bodies {
			if q.Decode(body) == nil {
				p.Answers = p.Answers.Append(shard.Accepted, &checkin.Reply{Number: q.Number, Plan: plan.Plan{Version: 2, Lease: time.Minute}})
			}
		}
	}
	done(parcels)
}

// BenchmarkCrowd is one request and its reply, among as many devices as a node
// serves at full size. Their keys do not fit in the processor's caches. Run it with -cpu 1.
func BenchmarkCrowd(b *testing.B) {
	const devices, perRead = 48_000, 128
	c := crowd{in: make(chan []udp.Packet, devices), answered: make(chan int, devices)}
	keys := &gateway.Keys{Secrets: []seal.Secret{cluster.Secret}}
	homes := balance.New(topology.Topology{}, balance.Basis{})
	g := gateway.Open(gateway.Config{
		Conn: c, Shards: c, Clock: clock.NewRuntime(),
		Topology: func() topology.Topology { return topology.Topology{} },
		Machine:  func() storm.Machine { return storm.Machine{} }, Plan: func() *balance.Plan { return homes },
		RoundTrip: func() time.Duration { return 0 }, Slow: func() bool { return false },
		Peers: func() []topology.NodeID { return nil },
		Keys:  func() *gateway.Keys { return keys },
	})
	defer g.Close()

	ids := make([]checkin.DeviceID, devices)
	for i := range ids {
		ids[i] = checkin.DeviceID(uint64(1+i%10)<<48 | rand.Uint64()>>16)
	}
	rounds := 1 + (b.N+devices-1)/devices
	for round := range rounds {
		b.StopTimer()
		time.Sleep(200 * time.Millisecond) // which keeps each device within its rate limit
		packets := make([]udp.Packet, devices)
		for i, place := range rand.Perm(devices) {
			r := sealed(ids[place], checkin.Request{Number: checkin.NewNumber(1, uint32(1+round)), Offer: 1000})
			packets[i] = udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, r.sealed), Addr: there}
		}
		if round > 0 { // the first fills the gateway's cache
			b.StartTimer()
		}
		for i := 0; i < devices; i += perRead {
			c.in <- packets[i : i+perRead]
		}
		for left := devices; left > 0; {
			select {
			case n := <-c.answered:
				left -= n
			case <-time.After(plan.RequestLife):
				b.Fatalf("%d requests were dropped: the machine is too busy", left)
			}
		}
	}
}
