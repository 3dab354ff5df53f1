package host

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

var gateways = []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}

// A cluster is one real shard behind five gateways, with no log and no delay. Each
// device is told of three of them.
type cluster struct {
	mutex      sync.Mutex
	clock      clock.Clock
	keys       *handshaketest.Cluster
	shard      *shard.Shard
	assignment directive.Assignment
	index      uint64

	packets map[netip.AddrPort]int
	reports map[checkin.DeviceID]int
}

func newCluster(s *scenario.Scenario) *cluster {
	terms := contract.NewTerms(s.Contract.Product, s.Contract.Lease, s.Contract.Sustain)
	return &cluster{
		clock:      clock.NewRuntime(),
		keys:       handshaketest.New(gateways...),
		shard:      shard.New(1),
		assignment: directive.Assignment{Revision: 1, Terms: terms, Share: s.Share(), Devices: s.Devices()},
		packets:    map[netip.AddrPort]int{},
		reports:    map[checkin.DeviceID]int{},
	}
}

func (c *cluster) apply(e shard.Entry) shard.Outcome {
	c.index++
	e.Stamp = ledger.Stamp{Term: 1, Leader: ledger.Reading{Clock: 1, At: c.clock.Now()}}
	e.Time, e.Assignment = unit.FromTime(c.clock.Wall()), c.assignment
	return c.shard.Apply(c.index, 1, &e, true)
}

func (c *cluster) Enroll(_ context.Context, devices []api.Applicant, _ func(int)) (credentials []api.Credential, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, a := range devices {
		id := checkin.Place(a.Name, []shard.ID{1})
		out := c.apply(shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{{ID: id, Name: a.Name, Kind: a.Kind, Rating: a.Rating}}}})
		if out.Err != nil {
			return nil, out.Err
		}
		c.keys.Enroll(id, a.PublicKey)
		curve := out.Enrolled[0].Fallback
		fallback := api.Curve{Watts: curve.Watts, Level: curve.Level}
		if curve.Shape == plan.Line {
			fallback.Shape = "line"
		}
		credentials = append(credentials, api.Credential{
			ID: id, Applicant: a, Authority: c.keys.Authority.Public(), Fallback: fallback,
			Gateways: slices.Repeat(gateways, 2)[id%5:][:3],
		})
	}
	return credentials, nil
}

// answer panics at a packet that a real gateway would drop: no device should send one.
func (c *cluster) answer(p udp.Packet) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.packets[p.Addr]++
	x, sealed, err := seal.ParsePost(p.Data)
	must(err)
	answer, err := c.keys.Answer(sealed, c.serve)
	must(err)
	if answer == nil {
		return nil
	}
	return seal.AppendAck(nil, x, answer)
}

func (c *cluster) serve(id checkin.DeviceID, body []byte) []byte {
	must(new(checkin.Request).Decode(body))

	out := c.apply(shard.Entry{CheckIns: shard.Batch(nil).Append(id, body)})
	if len(out.Saved.Data) > 0 {
		must(deposit.Read(out.Saved.Data, func(id checkin.DeviceID, _ *checkin.Report) { c.reports[id]++ }))
	}
	verdict, reply, _ := out.Answers.Next()
	if verdict == shard.Stale {
		return nil
	}
	return reply
}

func (c *cluster) summary() shard.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.apply(shard.Entry{})
	return c.shard.Summary()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

type conn struct {
	cluster *cluster
	inbox   chan udp.Packet
}

func (c *cluster) listen() (udp.Conn, error) { return &conn{c, make(chan udp.Packet, 1<<14)}, nil }

func (c *conn) Send(batch []udp.Packet) {
	for _, p := range batch {
		if reply := c.cluster.answer(p); reply != nil {
			c.inbox <- udp.Packet{Data: reply, Addr: p.Addr}
		}
	}
}

func (c *conn) Receive(batch []udp.Packet, wait time.Duration) (n int, _ error) {
	if len(c.inbox) == 0 {
		time.Sleep(wait)
	}
	for ; n < len(batch) && len(c.inbox) > 0; n++ {
		batch[n] = <-c.inbox
	}
	return n, nil
}

func (c *conn) LocalAddr() netip.AddrPort { return netip.AddrPort{} }
func (c *conn) Close() error              { return nil }

// A disk keeps only what has been synced, and fails once told to.
type disk struct {
	mutex           sync.Mutex
	written, synced []byte
	failure         error
}

func (d *disk) Write(p []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.written = append(d.written, p...)
	return len(p), d.failure
}

func (d *disk) Sync() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.synced = slices.Clip(d.written)
	return nil
}

func (d *disk) ReadAt(p []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return copy(p, d.synced[offset:]), nil
}
