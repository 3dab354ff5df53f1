package door

import (
	"hash/crc32"
	"net/netip"
	"runtime"
	"slices"

	"prearm/internal/checkin"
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
	iv                 seal.IV

	exchange seal.Exchange
	addr     netip.AddrPort
	// web, if set, takes the reply instead of the socket; nil if there is none.
	web chan<- []byte
}

// A clerk opens requests or seals replies, one at a time, in its own memory.
type clerk struct {
	d       *Door
	keyring *seal.Keyring
	request checkin.Request
	body    []byte
	sealed  []byte
	out     []udp.Packet
	repeats []answered
}

func (d *Door) newClerk() *clerk {
	return &clerk{d: d, keyring: seal.NewKeyring(d.cfg.Secret)}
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
	notice := c.d.cfg.Notice()
	for _, a := range from.take(c.d.cfg.Clock.Now(), notice.Resend) {
		c.reply(a.caller, a.body, notice)
		if a.repeated {
			outcomes[Repeated]++
		} else {
			outcomes[Answered]++
		}
	}
	c.d.counts.addAll(&outcomes)
	c.d.cfg.Conn.Send(c.out)
	c.out = c.out[:0]
	runtime.Gosched()
}

func (c *clerk) takePackets(packets []udp.Packet) {
	var outcomes tally
	now := c.d.cfg.Clock.Now()
	for _, p := range packets {
		exchange, sealed, err := seal.ParsePost(p.Data)
		if err != nil {
			outcomes[Malformed]++
			continue
		}
		outcomes[c.take(caller{exchange: exchange, addr: p.Addr}, sealed, now)]++
	}
	c.d.counts.addAll(&outcomes)
	c.d.post(c.repeats)
	c.repeats = nil
}

// take opens one request, and forwards it or answers it as before.
func (c *clerk) take(from caller, sealed []byte, now unit.Instant) Outcome {
	envelope, err := seal.ParseRequest(sealed)
	if err != nil {
		return Malformed
	}
	key := c.keyring.Up(envelope.Sender)
	body, err := envelope.Open(c.body[:0], seal.Expand(key))
	if err != nil {
		return Forged
	}
	if c.body = body; c.request.Decode(body) != nil {
		return Malformed
	}
	from.sender, from.iv, from.number = envelope.Sender, envelope.IV, c.request.Number
	from.digest, from.hasNonce = crc32.Checksum(body, castagnoli), c.request.Nonce != 0
	from.askDoors = c.request.AskDoors
	from.reporting, from.ackOnly = len(c.request.Reports) > 0, c.request.AckOnly
	from.renewing = c.request.Left > 0 && !from.reporting && !from.ackOnly

	var before keptReply
	outcome := c.d.lane(from.sender.Device.Shard()).offer(&from, body, now, &before)
	if outcome != Repeated {
		return outcome
	}
	to := from // a copy, so that only this path allocates
	c.repeats = append(c.repeats, answered{&to, slices.Clone(before.bytes()), true})
	return underway
}

// reply adds the door's own word to a shard's reply, and seals it.
func (c *clerk) reply(to *caller, body []byte, notice *Notice) {
	var reply checkin.Reply
	if reply.Decode(body) != nil {
		to.turnAway()
		return
	}
	reply.Resend = notice.Resend
	if to.reporting && reply.Plan.Version != 0 {
		reply.Resend = notice.AckResend // the reply to that acknowledgement sets it back
	}
	if to.sender.Generation < notice.Generation {
		keys := c.keyring.Keys(seal.Sender{Device: to.sender.Device, Generation: notice.Generation})
		reply.Rekey = &keys
	}
	if to.askDoors {
		if doors := notice.Topology.Doors(to.sender.Device); len(doors.UDP) > 0 {
			reply.Doors = &doors
		}
	}
	if c.body = reply.Append(c.body[:0]); len(c.body) > checkin.MaxBody {
		reply.Doors = nil // names this long must be kept true in the DNS
		c.body = reply.Append(c.body[:0])
	}
	key := c.keyring.Down(to.sender)
	if to.web != nil {
		to.web <- seal.AppendReply(nil, seal.Expand(key), to.iv, c.body)
		return
	}
	c.sealed = seal.AppendReply(c.sealed[:0], seal.Expand(key), to.iv, c.body)

	// Growing into the old capacity reuses that packet's memory.
	if len(c.out) == cap(c.out) {
		c.out = append(c.out, udp.Packet{})[:len(c.out)]
	}
	c.out = c.out[:len(c.out)+1]
	p := &c.out[len(c.out)-1]
	p.Data, p.Addr = seal.AppendAck(p.Data[:0], to.exchange, c.sealed), to.addr
}

func (to *caller) turnAway() {
	if to.web != nil {
		to.web <- nil
	}
}
