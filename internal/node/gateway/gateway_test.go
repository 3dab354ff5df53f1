package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/internal/node/gateway"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

var (
	cluster = handshaketest.New("a:1", "b:1", "c:1", "d:1", "e:1")
	ownKey  = handshaketest.DeviceKey("home")
	home    = checkin.Place("home", []shard.ID{1})
	there   = netip.MustParseAddrPort("192.0.2.1:1000")
	other   = netip.MustParseAddrPort("192.0.2.2:1000")
)

// Of the other nodes, one is up.
const self, wellNode, deadNode = 1, 2, 3

// A bench is a gateway between a socket and a shard that are both the test's.
type bench struct {
	*gateway.Gateway
	t           *testing.T
	in, out     chan udp.Packet
	closed      chan struct{}
	commit      atomic.Int64 // the time that the shard takes
	lookUp      atomic.Int64 // the time that it takes to find public keys
	packetsPerS atomic.Int64 // that the node has measured

	mu      sync.Mutex
	shard   *shard.Shard
	entries uint64
	down    bool
	keys    *gateway.Keys
}

func withGateway(t *testing.T, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		p := &bench{t: t, in: make(chan udp.Packet, 100), out: make(chan udp.Packet, 100), closed: make(chan struct{}), shard: shard.New(1)}
		p.apply(shard.Entry{
			Assignment: directive.Assignment{Revision: 1, Share: 1000, Terms: contract.Terms{Lease: time.Minute, CheckIn: 10 * time.Second}},
			Order:      &directive.Order{Enroll: []roster.Applicant{{ID: home, Name: "home", Rating: 5000, PublicKey: ownKey.Public()}}},
		})
		p.hold(cluster.Secret)
		layout := topology.Topology{Regions: []topology.Region{{Shards: []shard.ID{1}, Devices: 1}}, Groups: make([]topology.Seats, 2)}
		for _, id := range []topology.NodeID{self, wellNode, deadNode} {
			layout.Nodes = append(layout.Nodes, topology.Node{ID: id, State: topology.Active})
		}
		homes := balance.New(layout, balance.Basis{})
		p.Gateway = gateway.Open(gateway.Config{
			Conn: socket{bench: p}, Shards: p, Clock: clock.NewRuntime(),
			Topology: func() topology.Topology { return layout },
			Self:     self, Machine: func() storm.Machine { return storm.Machine{Packets: storm.PacketRate(p.packetsPerS.Load())} }, Plan: func() *balance.Plan { return homes },
			RoundTrip: func() time.Duration { return 0 }, Slow: func() bool { return false },
			Peers: func() []topology.NodeID { return []topology.NodeID{wellNode} },
			Keys: func() (keys *gateway.Keys) {
				p.with(func() { keys = p.keys })
				return keys
			},
		})
		defer p.Close()
		test(p)
	})
}

func (p *bench) with(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// hold gives the gateway its secrets.
func (p *bench) hold(secrets ...seal.Secret) {
	p.with(func() { p.keys = &gateway.Keys{Secrets: secrets, Directory: cluster.Directory, Signer: cluster.Signer} })
}

func (p *bench) Admissions(_ context.Context, _ shard.ID, devices []checkin.DeviceID) (keys []roster.Admission, _ error) {
	time.Sleep(time.Duration(p.lookUp.Load()))
	p.with(func() {
		for _, id := range devices {
			keys = append(keys, p.shard.Roster().Admission(id))
		}
	})
	return keys, nil
}

func (p *bench) apply(e shard.Entry) shard.Outcome {
	p.entries++
	e.Stamp, e.Time = ledger.Stamp{Term: 1}, p.Time()
	return p.shard.Apply(p.entries, 1, &e, true)
}

func (p *bench) CheckIn(_ context.Context, parcels []shard.Parcel, done func([]shard.Parcel)) {
	time.Sleep(time.Duration(p.commit.Load()))
	p.with(func() {
		for i := range parcels {
			if !p.down {
				parcels[i].Answers = p.apply(shard.Entry{CheckIns: parcels[i].Batch}).Answers
			}
		}
	})
	done(parcels)
}

func (p *bench) CommitInterval() time.Duration { return shard.CommitInterval }

func (p *bench) Time() unit.UTC { return unit.FromTime(time.Now()) }

type socket struct{ *bench }

func (s socket) LocalAddr() netip.AddrPort { return netip.AddrPort{} }
func (s socket) Close() error              { close(s.closed); return nil }

func (s socket) Receive(batch []udp.Packet, _ time.Duration) (n int, err error) {
	for ; n == 0 || len(s.in) > 0 && n < len(batch); n++ {
		select {
		case p := <-s.in:
			batch[n] = udp.Packet{Data: append(batch[n].Data[:0], p.Data...), Addr: p.Addr, Local: p.Local}
		case <-s.closed:
			return 0, net.ErrClosed
		}
	}
	return n, nil
}

func (s socket) Send(batch []udp.Packet) {
	for _, p := range batch {
		s.out <- udp.Packet{Data: bytes.Clone(p.Data), Addr: p.Addr, Local: p.Local}
	}
}

type request struct {
	sealed []byte
	iv     seal.IV
	from   seal.Sender
	key    seal.Key
	body   []byte
}

func sealed(id checkin.DeviceID, q checkin.Request) request { return sealedFor(1, id, q) }

// sealedFor returns the first attempt at a request that goes to the given node.
func sealedFor(node uint16, id checkin.DeviceID, q checkin.Request) request {
	key := cluster.Key(id)
	r := request{iv: seal.NewIV(node), from: seal.Sender{Device: id, Epoch: key.Epoch}, key: seal.Expand(key.Value), body: q.Append(nil)}
	r.sealed = seal.AppendRequest(nil, r.from, r.key, r.iv, r.body)
	return r
}

// again returns the device's own next attempt.
func (r request) again() request {
	r.iv = r.iv.Next()
	r.sealed = seal.AppendRequest(nil, r.from, r.key, r.iv, r.body)
	return r
}

func (p *bench) send(r request, from netip.AddrPort) {
	p.in <- udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{MessageID: 7}, r.sealed), Addr: from}
}

func (p *bench) open(r request, sealed []byte) (a checkin.Reply) {
	p.t.Helper()
	body, err := seal.OpenReply(nil, r.key, r.iv.Request(), sealed)
	if err = errors.Join(err, a.Decode(body)); err != nil {
		p.t.Fatal(err)
	}
	return a
}

// expect lets a calm beat pass, and checks the number of replies to r.
func (p *bench) expect(r request, n int) (last checkin.Reply) {
	p.t.Helper()
	time.Sleep(shard.CommitInterval + 40*time.Millisecond)
	synctest.Wait()
	if len(p.out) != n {
		p.t.Fatalf("%d replies, want %d; the gateway counts %v", len(p.out), n, p.Stats())
	}
	for range n {
		x, sealed, err := seal.ParseAck((<-p.out).Data)
		if err != nil || x.MessageID != 7 {
			p.t.Fatalf("exchange %+v, %v", x, err)
		}
		last = p.open(r, sealed)
	}
	return last
}

func (p *bench) counted(o gateway.Outcome, want uint64) {
	p.t.Helper()
	if got := p.Stats()[o]; got != want {
		p.t.Errorf("%d packets %v, want %d", got, o, want)
	}
}

func TestAReplyLeavesFromTheAddressThatWasAsked(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.in <- udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, sealed(home, checkin.Request{Number: 1}).sealed), Addr: there, Local: 2}
		if reply := <-p.out; reply.Addr != there || reply.Local != 2 {
			t.Errorf("it goes to %v, from address %d", reply.Addr, reply.Local)
		}
	})
}

func TestCopiesCostTheShardNothing(t *testing.T) {
	withGateway(t, func(p *bench) {
		r := sealed(home, checkin.Request{Number: 1, Offer: 900}).again() // a first attempt is too short to be answered twice
		for range 20 {
			p.send(r, there)
		}
		first := p.expect(r, 1)
		p.send(r, there)
		p.expect(r, 0)
		p.counted(gateway.Merged, 20)

		// Whoever raced the device with a copy has not taken its reply away.
		p.send(r, other)
		if again := p.expect(r, 1); again != first || first.Plan.Curve.Watts != 900 {
			t.Errorf("got %+v, then %+v", first, again)
		}
		time.Sleep(time.Minute)
		p.send(r, there)
		p.expect(r, 0)
		p.counted(gateway.Replayed, 1)
		p.with(func() {
			if p.entries != 2 {
				t.Errorf("%d entries after the enrolment, want 1", p.entries-1)
			}
		})
	})
}

func TestADeviceWithAnOldDiskIsToldWhereToGoOn(t *testing.T) {
	withGateway(t, func(p *bench) {
		first := checkin.Request{Number: checkin.NewNumber(5, 1), Nonce: 1, Reports: []checkin.Report{{Nonce: 1, Number: 1}}}
		r := sealed(home, first)
		p.send(r, there)
		p.expect(r, 1)

		for _, number := range []checkin.Number{first.Number, checkin.NewNumber(5, 9), checkin.NewNumber(2, 1), checkin.NewNumber(1<<31, 1)} {
			r = sealed(home, checkin.Request{Number: number, Nonce: 2, Reports: []checkin.Report{{Nonce: 2, Number: 1}}})
			p.send(r, other)
			if a := p.expect(r, 1); a.Restart != 6 || a.Saved != 0 || a.Plan.Version != 0 {
				t.Errorf("request %x got %+v", number, a)
			}
		}
		r = sealed(home, checkin.Request{Number: checkin.NewNumber(2, 2)})
		p.send(r, other)
		p.expect(r, 0)
	})
}

func TestBadPacketsAreDroppedAndCounted(t *testing.T) {
	withGateway(t, func(p *bench) {
		good := sealed(home, checkin.Request{Number: 9})
		forged := request{sealed: bytes.Clone(good.sealed)}
		forged.sealed[len(forged.sealed)-1] ^= 1
		p.in <- udp.Packet{Data: []byte("hello")}
		p.send(request{sealed: []byte("hello")}, there)
		p.send(sealed(home+1, checkin.Request{Number: 1}), there)
		p.send(good, there)
		p.expect(good, 1)
		p.counted(gateway.Malformed, 2)
		p.send(forged, there)
		if answers := p.answers(); len(answers) != 1 || !bytes.Equal(answers[0], handshake.AppendNotice(nil, good.iv.Request())) {
			t.Errorf("a forgery drew %x", answers)
		}
		p.counted(gateway.Forged, 1)
		p.counted(gateway.Refused, 1)
	})
}

func TestReplaysDoNotUseUpADevicesAllowance(t *testing.T) {
	withGateway(t, func(p *bench) {
		// Another gateway has carried the device this far.
		p.with(func() {
			p.apply(shard.Entry{CheckIns: shard.Batch{}.Append(home, (&checkin.Request{Number: 100}).Append(nil))})
		})
		for range 2 {
			for n := range checkin.Number(50) {
				p.send(sealed(home, checkin.Request{Number: n}), other)
			}
			p.expect(request{}, 0)
		}
		r := sealed(home, checkin.Request{Number: 101})
		p.send(r, there)
		p.expect(r, 1)
	})
}

func TestAChattyDeviceIsLimited(t *testing.T) {
	withGateway(t, func(p *bench) {
		for n := range checkin.Number(50) {
			p.send(sealed(home, checkin.Request{Number: n + 1}), there)
			time.Sleep(time.Millisecond) // far too little to earn another
		}
		time.Sleep(time.Second)
		p.counted(gateway.Limited, 34)
	})
}

func TestAResendIsServedAfterAnOutage(t *testing.T) {
	withGateway(t, func(p *bench) {
		r := sealed(home, checkin.Request{Number: 1, Reports: []checkin.Report{{Number: 1}}})
		p.with(func() { p.down = true })
		p.send(r, there)
		p.expect(r, 0)
		p.counted(gateway.Unheard, 1)
		p.with(func() { p.down = false })
		p.send(r, there)
		if a := p.expect(r, 1); a.Saved != 1 {
			t.Errorf("got %+v", a)
		}
	})
}

func TestTheSameBytesGoOverHTTP(t *testing.T) {
	withGateway(t, func(p *bench) {
		post := func(body []byte) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			p.ServeHTTP(w, httptest.NewRequestWithContext(p.t.Context(), http.MethodPost, "/c", bytes.NewReader(body)))
			return w
		}
		r := sealed(home, checkin.Request{Number: 1, Offer: 900})
		for range 2 {
			if a := p.open(r, post(r.sealed).Body.Bytes()); a.Plan.Version != 1 {
				t.Errorf("got %+v", a)
			}
		}
		if code := post([]byte("hello")).Code; code != http.StatusBadRequest {
			t.Errorf("garbage got status %d", code)
		}
		if code := post(sealed(home+1, checkin.Request{}).sealed).Code; code != http.StatusServiceUnavailable {
			t.Errorf("a stranger got status %d", code)
		}
	})
}
