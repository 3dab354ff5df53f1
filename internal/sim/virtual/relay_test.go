package virtual

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/thief"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A helloRelay is a stolen node's socket. It draws a hello from each home that asks, and keeps it. It is
// on no home's line: all that it has is its own address.
type helloRelay struct {
	udp.Conn
	// signs says that the thief puts its own signature on the welcomes that it hands on.
	signs bool

	mu     sync.Mutex
	hellos map[handshake.Nonce]heldHello
	// welcomes says that hellos go to the thief again, which answers them with a key of its own.
	welcomes bool
	// jams says that each hello is answered with the first piece of a directory that does not exist.
	jams    bool
	notices map[checkin.DeviceID]int // since then
	// timer, unless nil, answers every home in the thief's place.
	timer *timedWelcomes
}

type heldHello struct {
	handshake.Hello
	exchange seal.Exchange
	home     netip.AddrPort
	heard    time.Time
}

func (r *helloRelay) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	n, err := r.Conn.Receive(batch, wait)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range batch[:n] {
		if !r.welcomes && r.takes(batch[i]) {
			batch[i].Data = batch[i].Data[:0]
		}
	}
	return n, err
}

// takes reports whether a packet is kept from the thief's usual answers.
func (r *helloRelay) takes(p udp.Packet) bool {
	answer := func(x seal.Exchange, to netip.AddrPort, message []byte) {
		r.Send([]udp.Packet{{Data: seal.AppendAck(nil, x, message), Addr: to}})
	}
	x, message, err := seal.ParsePost(p.Data)
	if err != nil {
		// It is a true gateway's answer to a hello that was passed on. The nonce says whose.
		if _, welcome, err := seal.ParseAck(p.Data); err == nil && len(welcome) > len(handshake.Nonce{}) {
			// A home listens for so long after a hello.
			if held, ok := r.hellos[handshake.Nonce(welcome[1:])]; ok && time.Since(held.heard) < plan.SlowRequestLife {
				answer(held.exchange, held.home, welcome)
			}
		}
		return true
	}
	if r.timer != nil {
		r.timer.answer(message, func(reply []byte) { answer(x, p.Addr, reply) })
		return true
	}
	if hello, err := handshake.ParseHello(message); err == nil {
		r.hellos[hello.Nonce] = heldHello{hello, x, p.Addr, time.Now()}
		if r.jams {
			noise := make([]byte, 2*handshake.HelloSize)
			rand.Read(noise)
			hello.Offset = 0
			answer(x, p.Addr, hello.AppendPiece(nil, &directory.Directory{Signed: noise}))
		}
		return true
	}
	if request, err := seal.ParseRequest(message); err == nil {
		// Each piece draws another hello, so a few notices keep a jam going for good.
		const enough = 4
		if r.jams {
			r.notices[request.Sender.Device]++
		}
		if r.notices[request.Sender.Device] <= enough {
			answer(x, p.Addr, handshake.AppendNotice(nil, request.IV.Request()))
		}
	}
	return false
}

// passOn sends each hello to a true gateway, as though its home had the newest directory.
func (r *helloRelay) passOn(*operator) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, held := range r.hellos {
		held.Serial = 1 << 52
		to := netip.MustParseAddrPort(site(int(held.Device % stolenMachine)).Gateway)
		r.Send([]udp.Packet{{Data: seal.AppendPost(nil, seal.Exchange{}, held.Append(nil)), Addr: to}})
	}
	return nil
}

func (r *helloRelay) welcomeAgain(*operator) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.welcomes = true
	return nil
}

func (r *helloRelay) jam(*operator) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jams, r.notices = true, map[checkin.DeviceID]int{}
	return nil
}

// steal is thieves.stealNode, with the relay as the node's socket.
func (r *helloRelay) steal(th *thieves) chore {
	return func(o *operator) (err error) {
		m := o.machines[stolenMachine]
		m.Kill()
		o.robbed = true
		r.Conn = o.udp.listen(netip.MustParseAddrPort(site(stolenMachine).Gateway), nil)
		if r.signs {
			r.Conn = &resigningSocket{r.Conn, r, handshake.Signer{Node: uint16(m.id), Key: m.identity.SigningKey.Private()}}
		}
		r.hellos = map[handshake.Nonce]heldHello{}
		th.node, err = thief.StealNode(o.ctx, o.target(), m.identity, m.disk, nodedir.DataPath(folder, m.name), r)
		if err != nil {
			return err
		}
		o.afterwards = append(o.afterwards, th.node.Confess)
		return m.WipeDisk()
	}
}

// A resigningSocket is the socket under a helloRelay. It takes the true gateway's signature off each
// welcome that the relay hands to a home, and signs it with the stolen node's key, for the home's own serial.
type resigningSocket struct {
	udp.Conn
	relay  *helloRelay
	signer handshake.Signer
}

// Send is called with the relay's lock held, when it hands on a welcome.
func (s *resigningSocket) Send(batch []udp.Packet) {
	const kindWelcome, nonceSize, sealedSize = 4, len(handshake.Nonce{}), 32 + 2 + 32 + 16
	for i, p := range batch {
		x, welcome, err := seal.ParseAck(p.Data)
		if err != nil || len(welcome) < 1+nonceSize+sealedSize+ed25519.SignatureSize || welcome[0] != kindWelcome || uint16(welcome[1+nonceSize]) == s.signer.Node {
			continue
		}
		hello := s.relay.hellos[handshake.Nonce(welcome[1:])]
		unsigned := welcome[:len(welcome)-ed25519.SignatureSize]
		own := append(wire.Uint(slices.Clone(welcome[:1+nonceSize]), s.signer.Node), unsigned[len(unsigned)-sealedSize:]...)
		signed := slices.Concat(wire.Uint(wire.Fixed([]byte("prearm welcome"), hello.Device), hello.Serial), own)
		batch[i].Data = seal.AppendAck(nil, x, append(own, ed25519.Sign(s.signer.Key, signed)...))
	}
	s.Conn.Send(batch)
}

// A home hears of a theft only if its hello names an old directory. So the thief fetches the homes' new keys for them,
// with another serial, a second after it is replaced. It may also sign each welcome again, since the homes still
// trust its signature. Three leases later it offers them keys of its own.
func TestAStolenNodeCannotKeepHomesFromHearingOfTheTheft(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, signs := range map[string]bool{"relays": false, "signs-again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, th, r := parsed(t, fmt.Sprintf(`
name: thief-%s
duration: 6m
contract: {lease: 60s, longest_lease: 1h}
regions: [{name: north, devices: 200, mw: 0.1}]
frequency: {points: [[70s, 50], [71s, 49.6], [76s, 49.6], [77s, 50]]}`, name)), new(thieves), &helloRelay{signs: signs}
			renew := func(_ checkin.DeviceID, _ unit.Watts, q *checkin.Request) plan.Plan {
				return plan.Plan{Curve: q.Curve, Lease: s.Contract.Lease, Sustain: s.Contract.Sustain}
			}
			chores := []chore{at(5 * time.Second), r.steal(th), th.use(renew)}
			for when := 10 * time.Second; when <= 78*time.Second; when += 2 * time.Second {
				chores = append(chores, at(when), th.impersonate)
			}
			o := play(t, s, crash, append(chores,
				at(110*time.Second), th.shutOutNode, at(111*time.Second), r.passOn,
				at(110*time.Second+3*s.Contract.Lease), th.noteHeard, r.welcomeAgain)...)
			if o.MissingRecords > 0 {
				t.Errorf("%d of %d records are still missing four leases after the node was replaced", o.MissingRecords, o.Records)
			}
			if heard := th.node.Heard.Load() - th.heard; heard > 0 {
				t.Errorf("over three leases after it was replaced, homes took keys from the stolen node, and it answered %d requests", heard)
			}
		})
	}
}

// The directory of ten nodes has two pieces. The thief keeps sending first pieces of its own, to make homes start again.
func TestAStolenNodeCannotKeepHomesFromFetchingTheDirectory(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, th, r := parsed(t, `
name: 10-nodes-jams-true
duration: 200s
cluster: {nodes: 10}
contract: {lease: 30s, longest_lease: 1h}
regions: [{name: north, devices: 60, mw: 0.03}]
network: {rtt: 120ms, rtt_p99: 200ms}
frequency: {points: [[170s, 50], [171s, 49.6], [176s, 49.6], [177s, 50]]}`), new(thieves), new(helloRelay)
	allOfIt := func(_ checkin.DeviceID, _ unit.Watts, q *checkin.Request) plan.Plan {
		return plan.Plan{Curve: plan.Curve{}.WithWatts(q.Offer), Lease: s.Contract.Lease, Sustain: s.Contract.Sustain}
	}
	chores := []chore{at(5 * time.Second), r.steal(th), th.use(allOfIt)}
	for when := 10 * time.Second; when <= 48*time.Second; when += 2 * time.Second {
		chores = append(chores, at(when), th.impersonate)
		if when == 10*time.Second {
			chores = append(chores, r.jam)
		}
	}
	shutOut := admit(10, api.JoinRequest{Site: site(10), Replaces: site(stolenMachine).Name, Stolen: true})
	var leased int
	chores = append(chores, at(50*time.Second), shutOut, func(*operator) error { th.node.NoteShutOut(); return nil })
	chores = append(chores, at(50*time.Second+4*s.Contract.Lease), th.noteHeard, func(o *operator) error {
		capacity, err := o.client.Capacity(o.ctx)
		leased = capacity.Fleet.Devices.Leased
		return err
	})

	o := play(t, s, crash, chores...)
	if heard := th.node.Heard.Load() - th.heard; leased < o.Devices || heard > 0 || o.MissingRecords > 0 {
		t.Errorf("four leases after the node was replaced, %d of %d homes hold a true plan. The thief then answered %d requests, and %d records of the next dip are missing",
			leased, o.Devices, heard, o.MissingRecords)
	}
}

// timedWelcomes is a thief that tells each home when to come back, and so knows when it will try
// another gateway. It asks for a hello with each reply, and keeps the welcome until a round trip and a half
// after that moment, when the true gateway's directory is on its way.
type timedWelcomes struct {
	stolen  *handshaketest.Cluster
	next    time.Duration
	terms   plan.Plan
	replied sync.Map // checkin.DeviceID to time.Time
	heard   atomic.Int64
}

func (w *timedWelcomes) answer(message []byte, send func([]byte)) {
	answer, _ := w.stolen.Answer(message, func(id checkin.DeviceID, body []byte) []byte {
		var q checkin.Request
		if q.Decode(body) != nil {
			return nil
		}
		w.heard.Add(1)
		w.replied.Store(id, time.Now())
		a := checkin.Reply{Number: q.Number, Recorded: q.Version, Next: w.next, Renew: true, Plan: w.terms}
		a.Plan.Version, a.Plan.Curve = q.Version+1, q.Curve
		for _, report := range q.Reports {
			a.Saved = report.Number
		}
		return a.Append(nil)
	})
	hello, err := handshake.ParseHello(message)
	replied, known := w.replied.Load(hello.Device)
	if err != nil || !known {
		send(answer)
		return
	}
	roundTrip := time.Since(replied.(time.Time))
	time.AfterFunc(w.next+roundTrip/2, func() {
		if last, _ := w.replied.Load(hello.Device); last == replied {
			send(answer)
		}
	})
}

// loot takes from a machine's disk all that its gateway has.
func (w *timedWelcomes) loot(o *operator) error {
	m := o.machines[stolenMachine]
	secrets, secretsErr := node.ReadSecrets(m.disk, nodedir.DataPath(folder, m.name))
	listed, listErr := m.life.node.FleetConfig().Keys.OpenDirectory()
	roster, rosterErr := o.client.Devices(o.ctx, client.DeviceFilter{})
	if err := errors.Join(secretsErr, listErr, rosterErr); err != nil {
		return err
	}
	w.stolen = handshaketest.New("unused")
	w.stolen.Secret, w.stolen.Directory = secrets[len(secrets)-1], listed
	w.stolen.Signer = handshake.Signer{Node: uint16(m.id), Key: m.identity.SigningKey.Private()}
	for _, home := range roster.Devices {
		w.stolen.Enroll(home.ID, home.PublicKey)
	}
	return nil
}

// A welcome ends the hello nonce. The thief times its own to arrive just before a true gateway's directory.
func TestAStolenNodesWelcomeDoesNotCancelTheDirectory(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, th, r := parsed(t, `
name: welcomes-timed
duration: 390s
contract: {lease: 120s, longest_lease: 1h}
regions: [{name: north, devices: 60, mw: 0.03}]
network: {rtt: 200ms, rtt_p99: 240ms}
frequency: {points: [[350s, 50], [351s, 49.6], [356s, 49.6], [357s, 50]]}`), new(thieves), new(helloRelay)
	w := &timedWelcomes{next: s.Contract.Lease / 6, terms: plan.Plan{Lease: s.Contract.Lease, Sustain: s.Contract.Sustain}}
	chores := []chore{at(5 * time.Second), w.loot, func(*operator) error { r.timer = w; return nil }, r.steal(th)}
	for when := 10 * time.Second; when <= 98*time.Second; when += 2 * time.Second {
		chores = append(chores, at(when), th.impersonate)
	}
	var leased int
	chores = append(chores, at(100*time.Second), th.shutOutNode, at(100*time.Second+2*s.Contract.Lease), func(o *operator) error {
		capacity, err := o.client.Capacity(o.ctx)
		leased = capacity.Fleet.Devices.Leased
		w.heard.Store(0)
		return err
	})

	o := play(t, s, crash, chores...)
	if heard := w.heard.Load(); leased < o.Devices || heard > 0 {
		t.Errorf("two leases after the node was replaced, %d of %d homes hold a true plan, and the thief then answered %d requests", leased, o.Devices, heard)
	}
}
