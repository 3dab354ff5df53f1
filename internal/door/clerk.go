package door

import (
	"net/netip"
	"runtime"

	"prearm/internal/checkin"
	"prearm/internal/seal"
	"prearm/internal/udp"
	"prearm/internal/unit"
)

// A caller is a request that has been opened, and the way back to its device.
type caller struct {
	sender          seal.Sender
	number          checkin.Number
	quiet, askDoors bool
	iv              seal.IV

	exchange seal.Exchange
	addr     netip.AddrPort
	// web, if set, takes the reply instead of the socket; nil if there is none.
	web chan<- []byte
}

// answered is a caller with the body of its shard's reply.
type answered struct {
	*caller
	body []byte
}

// A clerk opens requests and seals replies, one at a time, in its own memory.
type clerk struct {
	d       *Door
	keyring *seal.Keyring
	request checkin.Request
	body    []byte
	sealed  []byte
	out     []udp.Packet
}

func (d *Door) newClerk() *clerk {
	return &clerk{d: d, keyring: seal.NewKeyring(d.cfg.Secret)}
}

func (c *clerk) work() {
	for {
		select {
		case replies := <-c.d.outbox:
			notice := c.d.cfg.Notice()
			for _, a := range replies {
				c.reply(a.caller, a.body, notice)
			}
		case <-c.d.inbox.ready:
			c.takePackets(c.d.inbox.take(c.d.cfg.Clock.Now(), c.d.cfg.Notice().late()))
		case <-c.d.ctx.Done():
			return
		}
		c.d.cfg.Conn.Send(c.out)
		c.out = c.out[:0]
		runtime.Gosched() // in a storm a clerk never blocks, and Raft must not wait for it
	}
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
	from.quiet, from.askDoors = c.request.Quiet, c.request.AskDoors

	var before keptReply
	outcome := c.d.lane(from.sender.Device.Shard()).offer(&from, body, len(c.request.Reports) > 0, now, &before)
	if outcome == Repeated {
		c.reply(&from, before.bytes(), c.d.cfg.Notice())
	}
	return outcome
}

// reply adds the door's own word to a shard's reply, and seals it.
func (c *clerk) reply(to *caller, body []byte, notice *Notice) {
	var reply checkin.Reply
	if reply.Decode(body) != nil {
		to.turnAway()
		return
	}
	reply.Resend = notice.Resend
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
