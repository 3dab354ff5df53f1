package gateway

import (
	"encoding/binary"
	"net/netip"
	"time"

	"prearm/internal/core/reminder"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const (
	// The rate limit on one device's forwarded requests: 5 a second, in bursts of up to 16.
	forwardInterval = 200 * time.Millisecond
	forwardBurst    = 16
	// maxReplays is how many copies of each attempt are answered again. If an attacker's copy reached
	// the gateway first, one of them is the device's own.
	maxReplays = 2
	// replyTimeout, 20 s, is how long a cached reply is sent again. By then nearly every device has made a new request.
	replyTimeout = 2 * plan.RequestLife
)

// A cachedDevice is what a gateway remembers of one device. It only saves work: the
// shard makes every one of these checks again.
type cachedDevice struct {
	key   seal.Key // the expanded traffic key for epoch, or zero
	epoch checkin.Epoch

	hasInFlight bool
	// unhurried says that reply answers a report, and that the shard is in no hurry to hear that it has arrived.
	unhurried bool
	// invitations is how many more of its hellos go ahead of strangers', since it was asked to renew its key.
	invitations uint8
	// attempt is the highest attempt number of the newest request that has been answered. replays
	// counts the copies of that attempt, or of earlier ones, that have been answered since.
	attempt, replays uint8
	// digest is the checksum of the request that reply answers. A device whose disk was rolled back
	// can send a different request under the same number, and must not get that reply.
	digest uint32
	// lastAddr is a hash of the address that a reply last went to, and lastSent is when it went.
	lastAddr uint32
	// ticket is the entry of reply among those that await an acknowledgement.
	ticket   reminder.Ticket
	lastSent unit.Instant

	inFlight checkin.Number
	// newest is the device's highest request number. It is taken only from the shard's answers, since
	// only the shard can tell whether a number is valid.
	newest checkin.Number
	// credit is the rate limiter's state: the time at which the device may send a whole burst again.
	credit   unit.Instant
	answered unit.Instant
	reply    cachedReply // the reply to newest; empty if another gateway sent it, or it is too long
}

// A cachedReply is a cached reply. It is an array, so the garbage collector has no pointer to follow.
// It fits a storm's replies, but not always one with a warrant or a continuous plan.
type cachedReply struct {
	size uint8
	data [63]byte
}

func (k *cachedReply) bytes() []byte { return k.data[:k.size] }

// admit decides what becomes of a request. Replays are judged before the rate
// limit, so that they cannot use up the true device's allowance.
func (v *cachedDevice) admit(c *request, now unit.Instant, crossing time.Duration) Outcome {
	switch {
	case c.number < v.newest && c.hasNonce:
		return outdated
	case c.number < v.newest:
		return Replayed
	case c.number == v.newest && c.digest == v.digest && v.reply.size > 0:
		return v.repeat(c, now, crossing)
	case v.hasInFlight && c.number == v.inFlight:
		return Merged
	case v.credit.Sub(now) > (forwardBurst-1)*forwardInterval:
		return Limited
	}
	v.credit = max(v.credit, now).Add(forwardInterval)
	v.inFlight = c.number
	v.hasInFlight = true
	return underway
}

// restart returns the reply that tells a device which boot count to go on with.
// It is smaller than any request with a nonce, so replaying one gains nothing.
func (v *cachedDevice) restart(c *request) []byte {
	reply := checkin.Reply{Number: c.number, Restart: v.newest.Boot() + 1}
	return reply.Append(nil)
}

// repeat decides whether to send the cached reply again. A later attempt gets it, from any address and
// however many replays there have been, since only the device can seal one. Any other copy counts
// against maxReplays. A datagram that may have crossed the reply on the way is merged.
func (v *cachedDevice) repeat(c *request, now unit.Instant, crossing time.Duration) Outcome {
	addr := fingerprint(c.addr)
	switch {
	case now.Sub(v.answered) > replyTimeout:
		return Replayed
	case c.iv.Attempt() > v.attempt && now.Sub(v.answered) < crossing && c.web == nil:
		return Merged
	case c.iv.Attempt() > v.attempt:
		v.attempt = c.iv.Attempt()
		v.replays = 0
	case addr == v.lastAddr && now.Sub(v.lastSent) < crossing && c.web == nil:
		return Merged
	case v.replays == maxReplays:
		return Limited
	default:
		v.replays++
	}
	v.lastAddr = addr
	v.lastSent = now
	return Repeated
}

// land records that a forwarded request is no longer in flight.
func (v *cachedDevice) land(c *request) { v.hasInFlight = v.hasInFlight && v.inFlight != c.number }

// learn updates the cache entry from the shard's answer to a forwarded request, and returns the outcome.
func (v *cachedDevice) learn(c *request, verdict shard.Verdict, body []byte, now unit.Instant) Outcome {
	switch verdict {
	case shard.Accepted, shard.Repeated:
		if c.number >= v.newest {
			v.newest = c.number
			v.attempt = c.iv.Attempt()
			v.replays = 0
			v.digest = c.digest
			v.unhurried = c.reporting && !checkin.Confirms(body)
			if v.reply.size = 0; len(body) <= len(v.reply.data) { // otherwise the shard will repeat it
				v.reply.size = uint8(copy(v.reply.data[:], body))
			}
			v.answered, v.lastAddr, v.lastSent = now, fingerprint(c.addr), now
		}
		return Answered
	case shard.Stale:
		var newest checkin.Reply
		if newest.Decode(body) == nil && newest.Number > v.newest {
			v.newest = newest.Number
			v.reply.size = 0
		}
		if c.number < v.newest { // refund the rate limit: this request will not be forwarded again
			v.credit = v.credit.Add(-forwardInterval)
		}
		return Replayed
	case shard.Outdated:
		if c.number > v.newest {
			v.newest, v.reply.size = c.number, 0
		} else { // a replay must not use up the device's allowance
			v.credit = v.credit.Add(-forwardInterval)
		}
		return Replayed
	case shard.Stranger:
		return Refused
	case shard.Dismissed:
		return dismissed
	default:
		return Malformed
	}
}

func fingerprint(a netip.AddrPort) uint32 {
	ip := a.Addr().As16()
	return binary.BigEndian.Uint32(ip[12:]) ^ uint32(a.Port())<<16
}
