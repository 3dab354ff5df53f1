package gateway

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/storm"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A returnPath is the way back to whoever sent a message.
type returnPath struct {
	exchange seal.Exchange
	local    udp.Local
	addr     netip.AddrPort
	// web is set for an HTTPS request, and takes the answer in place of the socket.
	// Sending nil means no answer.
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
	p.Data = seal.AppendAck(p.Data[:0], to.exchange, answer)
	p.Addr, p.Local = to.addr, to.local
	return out
}

func (to *returnPath) answerNothing() {
	if to.web != nil {
		to.web <- nil
	}
}

// An answer is the body of a shard's reply, and whom it is for.
type answer struct {
	to      *request
	body    []byte
	outcome Outcome       // what to count once it is sent
	took    time.Duration // since the request was forwarded
	// ackDelay is the resend delay for an acknowledgement that follows a report, or zero if that is the usual one.
	ackDelay time.Duration
	// stormLeft is how much longer a storm should last, or zero.
	stormLeft time.Duration
	// hold is how long its home is to keep the acknowledgement.
	hold time.Duration
	// first is set if the shard had not seen the request before.
	first bool
	// reminder is set if it is sent again unasked.
	reminder bool
}

// A replier seals replies, and sends them in batches.
type replier struct {
	gateway *Gateway
	// These are looked up for the first reply of a batch, and used for all of them.
	keys           *Keys
	plan           *balance.Plan
	layout         topology.Topology
	peers, astray  []topology.NodeID
	node           storm.Node
	slow           bool
	commonProtocol checkin.Protocol

	body, sealed []byte
	out          []udp.Packet
}

// begin looks up what is the same for a whole batch, unless that has been done.
func (r *replier) begin() {
	if r.keys != nil {
		return
	}
	cfg := &r.gateway.cfg
	r.keys, r.plan, r.layout, r.peers = cfg.Keys(), cfg.Plan(), cfg.Topology(), cfg.Peers()
	if len(cfg.Protocols) > 0 {
		r.commonProtocol = cfg.CommonProtocol()
	}
	if cfg.Astray != nil {
		r.astray = cfg.Astray()
	}
	r.node, r.slow = r.gateway.describe(), cfg.Slow()
}

// reply adds the gateway's fields to a shard's reply, seals it, and queues it for sending.
func (r *replier) reply(a answer, now unit.Instant) Outcome {
	to := a.to
	var reply checkin.Reply
	if reply.Decode(a.body) != nil {
		to.answerNothing()
		return Malformed
	}
	r.begin()
	reply.Resend = r.node.ResendDelay(a.took)
	if to.reporting && reply.Plan.Version != 0 {
		reply.Confirm = true // an acknowledgement that is already in the queue leaves the node no idle moment
		reply.Resend = max(cmp.Or(a.ackDelay, reply.Resend), min(a.took, reply.Resend))
	}
	if reply.Hold = min(a.hold, storm.LongestPutOff(reply.Plan.Lease)); reply.Hold > 0 {
		reply.Resend = storm.TurnResend
	}
	reply.Resend = r.node.WithinLease(reply.Resend, reply.Plan.Lease)
	if to.patient {
		reply.Next = storm.AfterStorm(reply.Next, a.stormLeft, time.Duration(to.leaseS)*time.Second)
	}
	reply.Reminder = a.reminder
	reply.Spread = r.node.Pace().Spread
	reply.Newer = to.protocol < r.commonProtocol
	reply.Renew = r.asksToRenew(to, now)
	reply.Gateways = r.redirection(to)
	reply.Avoid = r.plan.Avoid(to.sender.Device, cmp.Or(topology.NodeID(reply.Gateways[0]), r.gateway.cfg.Self), r.astray...)
	reply.Seats = r.seats(to)
	if signpost := r.gateway.cfg.Signpost; signpost != nil && (to.renewing || reply.Gateways[0] != 0) {
		reply.Signpost = signpost()
	}
	r.body = reply.Append(r.body[:0])
	for !r.seal(&a) {
		switch {
		case reply.Signpost != "":
			reply.Signpost, reply.Gateways = "", checkin.Gateways{}
		case reply.Widening == "" && reply.Test == "":
			return Limited
		default:
			reply.Widening, reply.Test, reply.Next = "", "", min(reply.Next, warrantDelay)
		}
		r.body = reply.Append(r.body[:0])
	}
	r.out = to.deliver(r.out, r.sealed)
	return a.outcome
}

// warrantDelay is how soon a home is to come back for a warrant that did not fit the reply to its resend.
const warrantDelay = time.Second

// seal seals the body, and reports whether it may be sent. A replay from a forged address gets no more bytes than it sent.
func (r *replier) seal(a *answer) bool {
	to := a.to
	r.sealed = seal.AppendReply(r.sealed[:0], to.key, to.iv.Request(), r.gateway.cfg.Protocols.Encode(r.body, to.protocol))
	return a.first || to.web != nil || len(r.sealed) <= int(to.size)
}

// flush sends the queued replies, and ends the batch.
func (r *replier) flush() {
	if len(r.out) > 0 {
		r.gateway.cfg.Conn.Send(r.out)
	}
	r.out = r.out[:0]
	r.keys = nil
}

// asksToRenew reports whether a device is to fetch a newer key. Only a plain
// renewal is asked, which keeps handshakes out of a storm's path.
func (r *replier) asksToRenew(to *request, now unit.Instant) bool {
	return to.renewing && !to.frozen && r.keys.outdates(to.sender.Epoch) && r.gateway.invite(to, r.keys.newest().Epoch, now)
}

// redirection returns a home's gateways, unless this is the one that it should prefer. A home that reports is left where it
// is until it has acknowledged, since it may have come from a gateway that is up but cannot serve it. It is told then, since the next dip may come before a renewal.
// A slow node sends it away at once, and so is spared the acknowledgement.
func (r *replier) redirection(to *request) checkin.Gateways {
	if to.reporting && !r.slow {
		return checkin.Gateways{}
	}
	return r.elsewhere(to.sender.Device)
}

// elsewhere returns a home's gateways, unless this is the one that it should prefer. A home stays too if none of them
// is up, since this node reaches its shard and they may not.
func (r *replier) elsewhere(id checkin.DeviceID) checkin.Gateways {
	self := r.gateway.cfg.Self
	up := func(n topology.NodeID) bool { return n == self && !r.slow || slices.Contains(r.peers, n) }
	gateways := r.plan.Gateways(id, up)
	if first := topology.NodeID(gateways[0]); first == self || !up(first) {
		return checkin.Gateways{}
	}
	return gateways
}

// seats returns the nodes for which a home is to tag its reports. It is not told in a storm.
func (r *replier) seats(to *request) (seats checkin.Seats) {
	if !to.reporting && !to.acknowledging {
		for i, node := range r.layout.Seats(topology.GroupID(r.layout.ShardOf(to.sender.Device))) {
			seats[i] = uint16(node)
		}
	}
	return seats
}

// describe returns what the storm policy needs to know of this node.
func (g *Gateway) describe() storm.Node {
	plan := g.cfg.Plan()
	homes := plan.Homes[g.cfg.Self]
	if g.cfg.Slow() { // it is given none, but those that have not heard so still come
		homes = plan.Mean
	}
	n := storm.Node{
		Machine: g.cfg.Machine(), Homes: homes, Mean: plan.Mean, Seats: plan.Seats,
		Carried: storm.PacketRate(g.carried.Load()), PerReport: time.Duration(g.perReport.Load()),
	}
	if g.cfg.Compare != nil {
		var own storm.Pace
		if homes > 0 { // in a cluster with few shards, most nodes have none
			own = n.OwnPace()
		}
		n.Usual = g.cfg.Compare(own)
	}
	return n
}
