package gateway

import (
	"hash/crc32"
	"math"
	"runtime"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/reminder"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// longestRenewal is more bytes than any sealed request has, unless it carries a report, tallies, or a trace that has waited.
const longestRenewal = 240

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A request is what the gateway needs of an opened check-in, and the way back to its device.
type request struct {
	sender        seal.Sender
	number        checkin.Number
	digest        uint32 // of the body
	position      int32  // in the device cache
	size          int32  // of the sealed request
	hasNonce      bool   // if so, the device is told when its number cannot be used
	acknowledging bool
	reporting     bool
	renewing      bool // it holds a lease, and neither reports nor acknowledges
	patient       bool // it acknowledges a plan that followed a report, and no other home waits for it
	frozen        bool
	visitor       bool  // its device is known to be meant for another gateway
	leaseS        uint8 // the seconds left of its lease, as far as they fit
	protocol      checkin.Protocol
	iv            seal.IV
	key           seal.Key

	returnPath
}

// An arrival is a message on its way through a worker.
type arrival struct {
	request
	shard  shard.ID // that serves its device
	sealed []byte
	parsed seal.Message
	body   []byte
	// outcome is pending until a step decides it.
	outcome Outcome
	// reply is the body to answer with, if it is Repeated or outdated.
	reply []byte
}

// A worker passes received messages to the batchers, a batch at a time, in four steps: parse, look up,
// open and admit.
type worker struct {
	replier
	keys    *Keys
	keyring *seal.Keyring // of those keys
	// derived is the last key that came from the keyring, or zero.
	derived    seal.Key
	derivedFor seal.Sender

	// Scratch.
	arrivals []arrival
	request  checkin.Request
	bodies   []byte
	answers  []answer
}

func (g *Gateway) newWorker() *worker {
	return &worker{replier: replier{gateway: g}}
}

func (w *worker) run() {
	for {
		select {
		case next := <-w.gateway.inbox:
			w.takePackets(next)
		case <-w.gateway.ctx.Done():
			return
		}
		runtime.Gosched() // in a storm a worker never blocks, and Raft must not wait for it
	}
}

// drainInbox handles up to 8 deliveries from the inbox. It is called after each page of replies,
// so that a storm queues in the batchers, where it is timed, merged and batched. The limit keeps a
// flood from starving the replies.
func (w *worker) drainInbox() {
	const maxDeliveries = 8
	for range maxDeliveries {
		select {
		case next := <-w.gateway.inbox:
			w.takePackets(next)
		default:
			return
		}
	}
}

func (w *worker) takePackets(d *delivery) {
	w.arrivals = w.arrivals[:0]
	for _, p := range d.packets {
		exchange, sealed, err := seal.ParsePost(p.Data)
		if err != nil {
			w.gateway.counts.add(Malformed, 1)
			continue
		}
		from := request{returnPath: returnPath{exchange: exchange, addr: p.Addr, local: p.Local}}
		w.arrivals = append(w.arrivals, arrival{request: from, sealed: sealed})
	}
	w.take(w.arrivals, d.arrived)
	deliveries.Put(d)
}

// take runs the arrivals through the four steps, answers those that need no shard, and counts the outcomes.
func (w *worker) take(arrivals []arrival, now unit.Instant) {
	if keys := w.gateway.cfg.Keys(); keys != w.keys {
		w.keys = keys
		w.keyring, w.derived = seal.NewKeyring(keys.Secrets...), seal.Key{}
	}
	routes := w.gateway.cfg.Topology().Routes
	for i := range arrivals {
		a := &arrivals[i]
		a.outcome = w.parse(a, now)
		a.shard = routes.ShardOf(a.sender.Device)
	}
	w.begin()
	w.lookUp(arrivals, now)
	w.bodies = w.bodies[:0]
	for i := range arrivals {
		if ahead := i + keysAhead; ahead < len(arrivals) {
			keyMemory.Fetch(&arrivals[ahead].key)
		}
		if a := &arrivals[i]; a.outcome == pending {
			a.outcome = w.open(a)
		}
	}
	w.admit(arrivals, now)

	var outcomes tally
	for i := range arrivals {
		a := &arrivals[i]
		a.outcome = w.answerAtOnce(a, now)
		outcomes[a.outcome]++
	}
	w.gateway.counts.addAll(&outcomes)
	w.flush()
}

// parse reads who claims to have sent a request. It hands a hello to greet.
func (w *worker) parse(a *arrival, now unit.Instant) Outcome {
	switch {
	case len(w.keys.Secrets) == 0:
		return Unheard // a notice would only send the device into a handshake
	case handshake.IsHello(a.sealed):
		return w.gateway.greet(a.returnPath, a.sealed, w.keys, now)
	}
	parsed, err := seal.ParseRequest(a.sealed)
	if err != nil {
		return Malformed
	}
	a.parsed = parsed
	a.sender = parsed.Sender
	a.iv = parsed.IV
	a.size = int32(len(a.sealed))
	return pending
}

// lookUp finds the arrivals' cached keys. No seal has been checked yet, so it changes no device's entry.
// It also defers the resent reports that it can, since each would first need its key derived, and that when the node is busiest.
func (w *worker) lookUp(arrivals []arrival, now unit.Instant) {
	w.gateway.mu.Lock()
	defer w.gateway.mu.Unlock()
	w.gateway.cache.useSecrets(w.keys.Secrets)
	w.gateway.cache.locate(arrivals)
	for i := range arrivals {
		switch a := &arrivals[i]; {
		case a.outcome != pending:
		case a.size > longestRenewal && w.defers(a, true, now):
			a.outcome = Deferred
		default:
			a.key = w.gateway.cache.key(&a.request)
		}
	}
}

// defers reports whether a resend is left to the gateway that was asked first. The caller holds the gateway's lock.
// A request over HTTPS is never deferred, since it means that the device's UDP is not getting through.
// Nor is a renewal: few of its resends go back to the first gateway, and its lease runs down meanwhile.
func (w *worker) defers(a *arrival, reporting bool, now unit.Instant) bool {
	l := w.gateway.batchers[a.shard]
	if a.iv.Attempt() == 0 || l == nil || a.web != nil || a.renewing || !w.node.Defers(a.iv.Attempt(), l.longestWait(now, reporting)) {
		return false
	}
	return slices.ContainsFunc(w.peers, func(id topology.NodeID) bool { return a.iv.AskedFirst(uint16(id)) })
}

// open checks a request's seal, and reads its body.
func (w *worker) open(a *arrival) Outcome {
	uncached := a.key == seal.Key{}
	if uncached {
		if a.key = w.derive(a.sender); a.key == (seal.Key{}) {
			w.gateway.sendPaced(a.returnPath, handshake.AppendNotice(nil, a.iv.Request()))
			return Expired
		}
	}
	bodies, err := a.parsed.Open(w.bodies, a.key)
	if err != nil {
		// The device may be honest, with a key that a stolen node gave it.
		w.gateway.sendPaced(a.returnPath, handshake.AppendNotice(nil, a.iv.Request()))
		return Forged
	}
	a.body, a.protocol = w.gateway.cfg.Protocols.Decode(bodies[len(w.bodies):])
	w.bodies = bodies

	q := &w.request
	if q.Decode(a.body) != nil {
		return Malformed
	}
	a.number = q.Number
	a.digest = crc32.Checksum(a.body, castagnoli)
	a.hasNonce = q.Nonce != 0
	a.acknowledging = q.AckOnly
	a.frozen = q.Frozen
	a.leaseS = uint8(min(q.Left/time.Second, math.MaxUint8))
	a.reporting = len(q.Reports) > 0
	a.renewing = q.Left > 0 && !a.reporting && !q.AckOnly
	if uncached || a.renewing {
		a.visitor = w.elsewhere(a.sender.Device) != checkin.Gateways{}
	}
	return pending
}

// derive returns a sender's key, or zero if its epoch is unknown. Copies of a packet mostly come together, and share the work.
func (w *worker) derive(sender seal.Sender) seal.Key {
	if w.derivedFor != sender || w.derived == (seal.Key{}) {
		key, known := w.keyring.Key(sender)
		if !known {
			return seal.Key{}
		}
		w.derived, w.derivedFor = seal.Expand(key), sender
	}
	return w.derived
}

// admit queues the requests that the shard has to see.
func (w *worker) admit(arrivals []arrival, now unit.Instant) {
	// A reply may also wait in a full link, while copies of its request still come.
	crossing := storm.CrossingWait + min(w.gateway.cfg.RoundTrip()/2, w.gateway.Slack())
	w.gateway.mu.Lock()
	defer w.gateway.mu.Unlock()
	w.gateway.cache.useSecrets(w.keys.Secrets)
	for i := range arrivals {
		a := &arrivals[i]
		if a.outcome != pending {
			continue
		}
		if w.defers(a, a.reporting, now) {
			a.outcome = Deferred
			continue
		}
		v := w.gateway.cache.enter(&a.request)
		a.patient = a.acknowledging && !a.reporting && v.unhurried
		if v.ticket != (reminder.Ticket{}) && a.number > v.newest {
			w.gateway.awaited.Heard(v.ticket, now)
			v.ticket = reminder.Ticket{}
		}
		a.outcome = v.admit(&a.request, now, crossing)
		if a.number < v.newest {
			w.gateway.impersonations.noteRefusal(&a.request)
		}
		switch {
		case a.outcome == Repeated:
			a.reply = slices.Clone(v.reply.bytes())
		case a.outcome == outdated:
			a.reply = v.restart(&a.request)
		case a.outcome == underway && !w.gateway.batcher(a.shard).add(&a.request, a.body, now, &w.node):
			v.land(&a.request)
			a.outcome = Overflow
		}
	}
	w.gateway.notePackets(&w.node, len(arrivals), now)
	w.gateway.linkClear.Store(int64(w.node.LinkClear(unit.Instant(w.gateway.linkClear.Load()), len(arrivals), now)))
}

// answerAtOnce replies to a request that needs no shard, and returns the arrival's outcome.
func (w *worker) answerAtOnce(a *arrival, now unit.Instant) Outcome {
	switch a.outcome {
	case Repeated:
		return w.reply(answer{to: &a.request, body: a.reply, outcome: Repeated}, now)
	case outdated:
		// A replay would look the same, so this counts against the gateway's rate limit and not the device's.
		body := w.gateway.cfg.Protocols.Encode(a.reply, a.protocol)
		if !w.gateway.sendPaced(a.returnPath, seal.AppendReply(nil, a.key, a.iv.Request(), body)) {
			return Limited
		}
		return Repeated
	default:
		return a.outcome
	}
}
