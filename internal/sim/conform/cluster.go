package conform

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// The home that is tested, and its usual plan.
const (
	id       checkin.DeviceID = 0x0003000000db9999
	rating   unit.Watts       = 5000
	share    unit.Watts       = 3000
	fallback unit.Watts       = 600

	lease   = 120 * second
	sustain = 900 * second
	silence = 40 * second
	// interval is the usual next.
	interval = 5 * second

	// Rules 13 and 15 work these out from the id, which has a second slot.
	secondSlot    = plan.Slot(id / 44_800 / 3 % 128)
	restoreDelay  = (350*time.Duration(secondSlot) + time.Duration(id%350)) * time.Millisecond
	firstDelay    = time.Duration(id%44_800) * time.Millisecond
	fallbackDelay = time.Duration(id%45_000) * time.Millisecond
	ownMoment     = time.Duration(id%75_000) * time.Millisecond
	restAfter     = 5*second + time.Duration(id%10_000)*time.Millisecond

	// start is the cluster's time when a trial begins.
	start unit.UTC    = 1_767_225_600_000
	era   checkin.Era = 70_001
	// mostRequests bounds what one trial keeps. The longest needs some 300.
	mostRequests = 20_000
)

var (
	step = plan.Curve{Watts: share, Shape: plan.Step}
	line = plan.Curve{Watts: share, Shape: plan.Line}
)

// A cluster is five nodes that answer as one. A trial changes its fields to make it misbehave.
type cluster struct {
	authority  handshake.SigningKey
	nodeKeys   map[uint16]handshake.SigningKey
	directory  *directory.Directory
	deviceKey  handshake.DeviceKey
	credential api.Credential
	// keys are the traffic keys that nodes can open, with the one that they give out last.
	keys []handshake.TrafficKey

	terms    plan.Plan
	version  plan.Version
	granting bool
	deaf     bool
	delay    time.Duration // of each answer
	// revocation, unless nil, answers every hello.
	revocation *handshake.Revocation
	// lastOption is added to every reply as it is.
	lastOption []byte
	// always changes every reply, and then edit does.
	always, edit func(*request, *checkin.Reply)

	hellos   []handshake.Hello
	requests []*request
	inFlight []packet
}

// A request is one attempt, as a gateway heard it.
type request struct {
	checkin.Request
	at    time.Duration
	node  uint16
	iv    seal.IV
	epoch checkin.Epoch
	body  []byte
	size  int // when sealed
	// first is the first attempt that was heard, which may be this one.
	first *request
}

type packet struct {
	from     string
	datagram []byte
	arrives  time.Duration
}

func newKey() (k handshake.SigningKey) {
	rand.Read(k[:])
	return k
}

func newCluster() cluster {
	c := cluster{
		authority: newKey(), nodeKeys: map[uint16]handshake.SigningKey{}, deviceKey: handshake.NewDeviceKey(),
		terms: plan.Plan{Curve: step, Lease: lease, Sustain: sustain, Restore: secondSlot}, granting: true,
	}
	c.credential = api.Credential{
		ID:        id,
		Applicant: api.Applicant{Name: "under-test", Region: "bench", Kind: checkin.Battery, Rating: rating, PublicKey: c.deviceKey.Public()},
		Authority: c.authority.Public(), Serial: 100,
		Fallback: api.Curve{Watts: fallback, Shape: "line"},
		Envelope: api.Envelope{Trigger: 49_800, Fallback: fallback, Lease: 600, LeastSustain: 10, Hold: 3645, Silence: api.InSeconds(silence), Jump: 1000},
		Lease:    api.InSeconds(lease), Sustain: api.InSeconds(sustain),
	}
	d := directory.Directory{Serial: c.credential.Serial, LastNode: 5}
	for n := uint16(1); n <= d.LastNode; n++ {
		c.nodeKeys[n] = newKey()
		host := fmt.Sprint("192.0.2.", n) // of the range that is kept for examples: no packet leaves the harness
		node := directory.Node{ID: n, Key: c.nodeKeys[n].Public(), UDP: host + ":5683", HTTPS: host + ":8443", Name: fmt.Sprint("node-", n)}
		d.Nodes = append(d.Nodes, node)
		c.credential.Gateways, c.credential.HTTPS = append(c.credential.Gateways, node.UDP), append(c.credential.HTTPS, node.HTTPS)
	}
	c.directory = d.Sign(c.authority.Private())
	c.rotateKey()
	return c
}

func (c *cluster) rotateKey() checkin.Epoch {
	key := handshake.TrafficKey{Epoch: 1, Value: newKey()}
	if len(c.keys) > 0 {
		key.Epoch = c.keys[len(c.keys)-1].Epoch + 1
	}
	c.keys = append(c.keys, key)
	return key.Epoch
}

// replaceKey leaves the nodes unable to open what the device sends, so that they answer with notices.
func (c *cluster) replaceKey() {
	c.rotateKey()
	c.keys = c.keys[len(c.keys)-1:]
}

// grant returns the usual plan, with a new version.
func (c *cluster) grant() plan.Plan {
	c.version++
	p := c.terms
	p.Version = c.version
	return p
}

// receive takes a datagram from the firmware. It judges the rules that every message must keep.
func (b *bench) receive(address string, datagram []byte) {
	node := b.directory.At(address)
	b.mustFor("coap", node != nil, "it sent to %q, which is in neither its credential nor its directory", address)
	exchange, message, err := seal.ParsePost(datagram)
	b.mustFor("coap", err == nil && len(datagram) <= seal.MaxDatagram, "its datagram of %d bytes, %.24x…, is no confirmable POST to c of at most 1,232", len(datagram), datagram)
	b.mustFor("come-back", len(b.requests)+len(b.hellos) < mostRequests, "it has sent %d messages", mostRequests)
	var answer []byte
	if handshake.IsHello(message) {
		answer = b.greet(node.ID, message)
	} else {
		answer = b.serve(node.ID, message)
	}
	if !b.deaf {
		b.inFlight = append(b.inFlight, packet{address, seal.AppendAck(nil, exchange, answer), b.now + max(b.delay, tick)})
	}
}

func (b *bench) greet(node uint16, message []byte) []byte {
	h, err := handshake.ParseHello(message)
	b.mustFor("handshake", err == nil && h.Device == id, "its hello of %d bytes, %.32x…, does not have 600 and its id", len(message), message)
	b.hellos = append(b.hellos, h)
	switch {
	case b.revocation != nil:
		return b.revocation.Append(nil)
	case h.Serial < b.directory.Serial:
		return h.AppendPiece(nil, b.directory)
	}
	welcome, err := h.AppendWelcome(nil, handshake.Signer{Node: node, Key: b.nodeKeys[node].Private()}, b.credential.PublicKey, b.keys[len(b.keys)-1])
	b.abandonOn(err)
	return welcome
}

func (b *bench) serve(node uint16, sealed []byte) []byte {
	m, err := seal.ParseRequest(sealed)
	b.mustFor("seal", err == nil && m.Sender.Device == id, "its message, %.32x…, is neither a hello nor a COSE_Encrypt0 with its id", sealed)
	held := slices.IndexFunc(b.keys, func(k handshake.TrafficKey) bool { return k.Epoch == m.Sender.Epoch })
	if held < 0 {
		return handshake.AppendNotice(nil, m.IV.Request())
	}
	key := seal.Expand(b.keys[held].Value)
	q := &request{at: b.now, node: node, iv: m.IV, epoch: m.Sender.Epoch, size: len(sealed)}
	q.body, err = m.Open(nil, key)
	b.mustFor("seal", err == nil, "its request does not open under the traffic key of epoch %d", q.epoch)
	b.mustFor("seal", q.iv.Attempt() > 0 || q.iv.AskedFirst(node), "attempt 0 went to node %d, and its request id begins with %d", node, q.iv[0])
	_, _, err = q.DecodeSigned(nil, q.body)
	b.mustFor("request", err == nil && len(q.body) <= checkin.MaxBody, "its request is malformed: %x", q.body)

	q.first = q
	if i := slices.IndexFunc(b.requests, func(old *request) bool { return old.iv.Request() == q.iv.Request() }); i >= 0 {
		q.first = b.requests[i]
		b.mustFor("resend", bytes.Equal(q.body, q.first.body), "it sealed another plaintext under the request id of %v", q.first.at)
	}
	b.requests = append(b.requests, q)
	reply := b.reply(q)
	body := reply.Append(nil)
	body = slices.Insert(body, len(body)-1, b.lastOption...) // before the zero that ends the options
	return seal.AppendReply(nil, key, q.iv.Request(), body)
}

func (b *bench) reply(q *request) checkin.Reply {
	a := checkin.Reply{Number: q.Number, Recorded: q.Version, PartSaved: q.Part != nil, Time: start.Add(b.now), Era: era, Next: interval, Resend: second}
	if n := len(q.Reports); n > 0 {
		a.Saved = q.Reports[n-1].Number
	} else if !q.AckOnly {
		a.Seats = checkin.Seats{1, 2, 3, 4, 5}
	}
	if b.granting && !q.AckOnly && !q.Frozen && q.Offer >= b.terms.Curve.Watts {
		a.Plan, a.Confirm = b.grant(), q.Curve != b.terms.Curve
	}
	if b.always != nil {
		b.always(q, &a)
	}
	if b.edit != nil {
		b.edit(q, &a)
	}
	return a
}
