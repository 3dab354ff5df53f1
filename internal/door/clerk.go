package door

import (
	"hash/crc32"
	"net/netip"
	"runtime"
	"slices"

	"prearm/internal/checkin"
	"prearm/internal/handshake"
	"prearm/internal/seal"
	"prearm/internal/udp"
	"prearm/internal/unit"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A caller is a request that has been opened, and the way back to its device.
type caller struct {
	sender             seal.Sender
	number             checkin.Number
	digest             uint32 // of the body
	hasNonce           bool   // so it is told if its number cannot be used
	askDoors           bool
	reporting, ackOnly bool
	renewing           bool // it holds a lease, and neither reports nor acknowledges
	frozen             bool
	iv                 seal.IV
	key                seal.Key
	size               int // of the sealed request

	returnPath
}

// A returnPath is the way back to whoever sent a message.
type returnPath struct {
	exchange seal.Exchange
	addr     netip.AddrPort
	// web, if set, takes the answer instead of the socket; nil if there is none.
	web chan<- []byte
}

// deliver hands an answer to its HTTPS request, or else appends its datagram to out.
func (to *returnPath) deliver(out []udp.Packet, answer []byte) []udp.Packet {
	if to.web != nil {
		to.web <- slices.Clone(answer)
		return out
	}
	// Growing into the old capacity reuses that packet's memory.
	out = slices.Grow(out, 1)[:len(out)+1]
	p := &out[len(out)-1]
	p.Data, p.Addr = seal.AppendAck(p.Data[:0], to.exchange, answer), to.addr
	return out
}

func (to *returnPath) turnAway() {
	if to.web != nil {
		to.web <- nil
	}
}

// A clerk opens requests or seals replies, one at a time, in its own memory.
type clerk struct {
	d       *Door
	keys    *Keys
	keyring *seal.Keyring // of those keys
	request checkin.Request
	body    []byte
	sealed  []byte
	out     []udp.Packet
	repeats []answered
}

func (d *Door) newClerk() *clerk {
	return &clerk{d: d}
}

// refreshKeys must be called before each batch of packets is taken.
func (c *clerk) refreshKeys() {
	if keys := c.d.cfg.Keys(); keys != c.keys {
		c.keys = keys
		c.keyring = seal.NewKeyring(keys.Secrets...)
	}
}

// open takes packets from the inbox to the lanes. It never waits for a paced
// socket, so reports are saved at once however slowly replies may leave. At any
// other, replies pile up for want of cores, and it sends those before it takes on more.
func (c *clerk) open() {
	for c.d.ctx.Err() == nil {
		if !c.d.cfg.Paced && c.d.outbox.piledUp() {
			c.send(c.d.outbox.poll())
			continue
		}
		select {
		case <-c.d.inbox.ready:
			c.takePackets(c.d.inbox.take(c.d.cfg.Clock.Now(), leastResend))
		case <-c.d.ctx.Done():
		}
		runtime.Gosched() // in a storm a clerk never blocks, and Raft must not wait for it
	}
}

// answer takes replies from the outbox to the socket.
func (c *clerk) answer() {
	for c.d.ctx.Err() == nil {
		c.send(c.d.outbox.await(c.d.ctx))
	}
}

// send seals and sends a batch of replies, unless there is none to take.
func (c *clerk) send(from *backlog[answered]) {
	if from == nil {
		return
	}
	var outcomes tally
	notice, now := c.d.cfg.Notice(), c.d.cfg.Clock.Now()
	c.refreshKeys()
	for _, a := range from.take(now, notice.Resend) {
		outcomes[c.reply(a, notice, now)]++
	}
	c.d.counts.addAll(&outcomes)
	c.d.cfg.Conn.Send(c.out)
	c.out = c.out[:0]
	runtime.Gosched()
}

func (c *clerk) takePackets(packets []udp.Packet) {
	var outcomes tally
	now := c.d.cfg.Clock.Now()
	c.refreshKeys()
	for _, p := range packets {
		exchange, sealed, err := seal.ParsePost(p.Data)
		if err != nil {
			outcomes[Malformed]++
			continue
		}
		outcomes[c.take(returnPath{exchange: exchange, addr: p.Addr}, sealed, now)]++
	}
	c.d.counts.addAll(&outcomes)
	c.d.post(c.repeats)
	c.repeats = nil
}

// take opens one request, and forwards it or answers it as before. It passes a hello on.
func (c *clerk) take(path returnPath, sealed []byte, now unit.Instant) Outcome {
	switch {
	case len(c.keys.Secrets) == 0:
		return Unheard // a notice would only send the device into a handshake
	case handshake.IsHello(sealed):
		return c.d.greet(path, sealed, c.keys, now)
	}
	envelope, err := seal.ParseRequest(sealed)
	if err != nil {
		return Malformed
	}
	key, known := c.keyring.Key(envelope.Sender)
	if !known {
		c.d.sendPaced(path, handshake.AppendNotice(nil, envelope.IV.Request()))
		return Expired
	}
	from := caller{returnPath: path, key: seal.Expand(key), size: len(sealed)}
	body, err := envelope.Open(c.body[:0], from.key)
	if err != nil {
		// The device may be honest, with a key that a stolen node gave it.
		c.d.sendPaced(path, handshake.AppendNotice(nil, envelope.IV.Request()))
		return Forged
	}
	if c.body = body; c.request.Decode(body) != nil {
		return Malformed
	}
	from.sender, from.iv, from.number = envelope.Sender, envelope.IV, c.request.Number
	from.digest, from.hasNonce = crc32.Checksum(body, castagnoli), c.request.Nonce != 0
	from.askDoors = c.request.AskDoors
	from.reporting, from.ackOnly = len(c.request.Reports) > 0, c.request.AckOnly
	from.frozen = c.request.Frozen
	from.renewing = c.request.Left > 0 && !from.reporting && !from.ackOnly

	var before keptReply
	outcome := c.d.lane(from.sender.Device.Shard()).offer(&from, body, now, &before)
	switch outcome {
	case Repeated:
		to := from // a copy, so that only this path allocates
		c.repeats = append(c.repeats, answered{caller: &to, body: slices.Clone(before.bytes()), repeated: true})
		return underway
	case outdated:
		// A replay looks just the same, so this counts against the door's limit and not the device's.
		if !c.d.sendPaced(path, seal.AppendReply(nil, from.key, from.iv.Request(), before.bytes())) {
			return Limited
		}
		return Repeated
	default:
		return outcome
	}
}

// reply adds the door's own word to a shard's reply, and seals it.
func (c *clerk) reply(to answered, notice *Notice, now unit.Instant) Outcome {
	var reply checkin.Reply
	if reply.Decode(to.body) != nil {
		to.turnAway()
		return Malformed
	}
	reply.Resend = notice.Resend
	if to.reporting && reply.Plan.Version != 0 {
		reply.Resend = notice.AckResend // the reply to that acknowledgement sets it back
	}
	reply.Renew = c.asksToRenew(to.caller, now)
	if to.askDoors {
		reply.Doors = notice.Topology.Doors(to.sender.Device)
	}
	c.body = reply.Append(c.body[:0])
	c.sealed = seal.AppendReply(c.sealed[:0], to.key, to.iv.Request(), c.body)
	if !to.first && to.web == nil && len(c.sealed) > to.size {
		return Limited // a replay from a forged address draws no more than it carries
	}
	c.out = to.deliver(c.out, c.sealed)
	if to.repeated {
		return Repeated
	}
	return Answered
}

// asksToRenew reports whether a device is to fetch a newer key. Only a plain
// renewal in calm is asked, which keeps handshakes out of a storm's path.
func (c *clerk) asksToRenew(to *caller, now unit.Instant) bool {
	if !to.renewing || to.frozen || len(c.keys.Secrets) == 0 || to.sender.Epoch == c.keys.newest().Epoch {
		return false
	}
	return c.d.invitesHellos(to.sender.Device.Shard(), now)
}
