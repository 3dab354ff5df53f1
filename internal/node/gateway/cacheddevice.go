package gateway

import (
	"encoding/binary"
	"net/netip"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const (
	// A device may forward a request every askEvery, and askBurst at once.
	askEvery = 200 * time.Millisecond
	askBurst = 16
	// maxReplays is how many copies of each attempt are answered. One is the
	// device's own, if someone has raced it to the gateway.
	maxReplays = 2
	// replyLife is how long a reply is kept. By then its device has moved on.
	replyLife = 2 * plan.RequestLife
)

// A cachedDevice is what a gateway remembers of one device. It only saves work: the
// shard makes every one of these checks again.
type cachedDevice struct {
	key   seal.Key // of the epoch, or none
	epoch checkin.Epoch

	flying bool
	// attempt is the latest of the newest request to be answered, and replays counts
	// the copies of it and of earlier ones that have been answered since.
	attempt, replays uint8
	// digest is that of the request which got the reply. A device with an old disk
	// can send another under the same number, and the reply would not be true of it.
	digest uint32
	// lastAddr is where a reply last went, and lastSent when.
	lastAddr uint32
	lastSent unit.Instant

	inFlight checkin.Number
	// newest comes from the shard's answers alone, since only the shard can tell
	// whether a number is to be believed.
	newest checkin.Number
	// credit is when the device will have its whole burst again.
	credit   unit.Instant
	answered unit.Instant
	reply    keptReply // to newest; empty if another gateway carried that
}

// A keptReply has room for any reply of a shard, and no pointer for the
// garbage collector to follow.
type keptReply struct {
	size uint8
	data [63]byte
}

func (k *keptReply) bytes() []byte { return k.data[:k.size] }

// admit decides what becomes of a request. Replays are judged before the rate
// limit, so that they cannot use up the true device's allowance.
func (v *cachedDevice) admit(c *request, now unit.Instant) Outcome {
	switch {
	case c.number < v.newest && c.hasNonce:
		return outdated
	case c.number < v.newest:
		return Replayed
	case c.number == v.newest && c.digest == v.digest && v.reply.size > 0:
		return v.repeat(c, now)
	case v.flying && c.number == v.inFlight:
		return Merged
	case v.credit.Sub(now) > (askBurst-1)*askEvery:
		return Limited
	}
	v.credit = max(v.credit, now).Add(askEvery)
	v.inFlight, v.flying = c.number, true
	return underway
}

// restart returns the reply that tells a device which boot count to go on with.
// It is smaller than any request with a nonce, so replaying one gains nothing.
func (v *cachedDevice) restart(c *request) []byte {
	reply := checkin.Reply{Number: c.number, Restart: v.newest.Boot() + 1}
	return reply.Append(nil)
}

// repeat decides whether a request that has been answered is answered again. Only
// the device can seal a later attempt, so that is, from any address and whatever
// a replayer has used up, unless it has crossed the first reply.
func (v *cachedDevice) repeat(c *request, now unit.Instant) Outcome {
	addr := fingerprint(c.addr)
	switch {
	case now.Sub(v.answered) > replyLife:
		return Replayed
	case c.iv.Attempt() > v.attempt && now.Sub(v.answered) < storm.CrossingWait && c.web == nil:
		return Merged
	case c.iv.Attempt() > v.attempt:
		v.attempt = c.iv.Attempt()
		v.replays = 0
	case addr == v.lastAddr && now.Sub(v.lastSent) < storm.CrossingWait && c.web == nil:
		return Merged
	case v.replays == maxReplays:
		return Limited
	default:
		v.replays++
	}
	v.lastAddr, v.lastSent = addr, now
	return Repeated
}

// land notes that a forwarded request is no longer in flight.
func (v *cachedDevice) land(c *request) { v.flying = v.flying && v.inFlight != c.number }

// learn takes in the shard's answer to a forwarded request.
func (v *cachedDevice) learn(c *request, verdict shard.Verdict, body []byte, now unit.Instant) Outcome {
	switch verdict {
	case shard.Accepted, shard.Repeated:
		if c.number >= v.newest && len(body) <= len(v.reply.data) {
			v.newest = c.number
			v.attempt = c.iv.Attempt()
			v.replays = 0
			v.digest = c.digest
			v.reply.size = uint8(copy(v.reply.data[:], body))
			v.answered, v.lastAddr, v.lastSent = now, fingerprint(c.addr), now
		}
		return Answered
	case shard.Stale:
		var newest checkin.Reply
		if newest.Decode(body) == nil && newest.Number > v.newest {
			v.newest, v.reply.size = newest.Number, 0
		}
		if c.number < v.newest { // this gateway will not forward it again
			v.credit = v.credit.Add(-askEvery)
		}
		return Replayed
	case shard.Stranger:
		return Refused
	default:
		return Malformed
	}
}

func fingerprint(a netip.AddrPort) uint32 {
	ip := a.Addr().As16()
	return binary.BigEndian.Uint32(ip[12:]) ^ uint32(a.Port())<<16
}
