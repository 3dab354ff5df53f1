package device

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// When a device sends, and to which gateway. All of the policy is on this page.
const (
	// bootDelay to twice that passes between a boot and the first request, so that
	// the request can carry an offer.
	bootDelay = 300 * time.Millisecond

	// defaultResendDelay is the wait for a reply until the cluster has named another,
	// which is held between minResendDelay and maxResendDelay.
	defaultResendDelay = time.Second
	minResendDelay     = 100 * time.Millisecond

	// In a storm the wait begins to grow steadyResends later. And the wait before an
	// extra turn of the home gateway is a quarter of the first, but at least quickResendDelay.
	steadyResends    = 3
	quickResendDelay = 300 * time.Millisecond
	// stormJitter is the most by which a wait in a storm is cut short at random. It spares
	// a long outage as many resends as the steady ones add.
	stormJitter = 250 * time.Millisecond

	// maxResendDelay leaves time for two tries in the 15 s after a long cut.
	maxResendDelay = 7 * time.Second
	// A wait grows to maxBackoffFactor times the first, or to outageInterval if that is
	// longer. That is how soon a cluster hears from every device after an outage.
	maxBackoffFactor = 4
	outageInterval   = 1600 * time.Millisecond

	// newsInterval is the least time between a request and the next that only
	// brings a changed offer which still covers the share.
	newsInterval = 5 * time.Second
	// fallingOfferPercent is the percentage of its offer that a device states to make a request last.
	fallingOfferPercent = 80

	// One in askGatewaysEvery asks for the gateways, so that in time added nodes get their
	// part of the packets and drained ones lose theirs.
	askGatewaysEvery = 16
)

type retry struct {
	home       int          // the gateway that last answered
	since      unit.Instant // when it became that
	leaving    bool         // the last send went elsewhere, because the device had overstayed
	unanswered int          // sends since its last answer, whichever request they were of
	detour     int          // where among the other gateways the resends begin
	first      time.Duration
	roundTrip  time.Duration // from the first sending of the last request that was answered
}

// noteReply notes a reply from a gateway, and the wait for a reply that it names.
func (d *Device) noteReply(now unit.Instant, gateway int, resend time.Duration) {
	r := &d.retry
	gateway %= d.config.Gateways
	othersSilent := r.unanswered > d.config.Gateways
	if gateway != r.home || othersSilent {
		r.home, r.since = gateway, now
	}
	r.unanswered = 0
	if resend > 0 {
		r.first = min(max(resend, minResendDelay), maxResendDelay)
	}
}

// mustChangeGateway reports whether the device has heard only one gateway for too long.
// That gateway could be a thief's, and only another can say so. Moving on also
// refills a gateway that was down. A plain renewal moves first, since a miss costs
// it nothing; any other request moves only if a gateway never leaves the device in peace.
func (d *Device) mustChangeGateway(now unit.Instant, routine bool) bool {
	stay := now.Sub(d.retry.since)
	if routine {
		return stay >= d.config.Envelope.Silence
	}
	return stay >= 2*d.config.Envelope.Silence
}

// maxCheckInDelay bounds the time until the next request. A device that has tried
// to leave its gateway, and failed, soon tries again.
func (d *Device) maxCheckInDelay(now unit.Instant) time.Duration {
	if d.mustChangeGateway(now, true) {
		return d.config.Envelope.Silence / 2
	}
	return d.config.Envelope.Silence
}

// route returns the gateway for one send, and how long to wait for its reply.
func (d *Device) route(now unit.Instant, routine bool) (gateway int, wait time.Duration) {
	r, gateways := &d.retry, d.config.Gateways
	try := r.unanswered
	r.unanswered++
	if try == 0 {
		r.leaving = d.mustChangeGateway(now, routine)
		r.detour = d.intn(max(gateways-1, 1))
		switch {
		case r.leaving:
			// The gateway that is being left named r.first. A thief's would name the
			// longest, so that each lost packet kept the device with it for 7 s more.
			return (r.home + 1 + r.detour) % gateways, max(min(r.first, d.config.Envelope.Silence/4), defaultResendDelay)
		case routine: // nothing hangs on a renewal, and in calm a gateway takes its time
			return r.home, max(r.first, defaultResendDelay)
		default:
			return r.home, r.first
		}
	}
	if r.leaving {
		// Trying every other gateway first would cost a short lease its cover when
		// several are dead. The next request tries one again.
		r.leaving = false
		r.unanswered = 1
		return r.home, max(r.first, defaultResendDelay)
	}

	// Every other gateway gets its turn before the home gateway has another. The detour
	// shares a dead gateway's devices evenly among the rest. But in a storm the home gateway
	// is more likely slow than dead, and a copy costs least there: it gets two extra turns.
	turn := try
	switch {
	case !d.exchange.rearming:
	case try == 2 || try == 4:
		turn = 0
	default:
		turn -= min(try/2, 2)
	}
	gateway = r.home
	turn %= gateways
	if turn > 0 {
		gateway = (r.home + 1 + (r.detour+turn)%(gateways-1)) % gateways
	}
	limit := d.resendLimit(try)
	jitter := limit / 4
	if d.exchange.rearming {
		jitter = min(jitter, stormJitter)
	}
	return gateway, limit - jitter + d.randomDuration(jitter)
}

// resendLimit returns the longest wait after the given resend, counted from 1.
func (d *Device) resendLimit(try int) time.Duration {
	first := d.retry.first
	backoffSteps := try
	if d.exchange.rearming {
		if try == 1 || try == 3 {
			// Another gateway answers at once, or leaves the request to the home gateway, which is next.
			return max(first/4, min(first, quickResendDelay))
		}
		backoffSteps -= steadyResends
	}
	// Each wait is a third longer. Losses come in bursts of seconds, and a device
	// that has backed off is slow to see the end of one.
	limit := first
	for range min(backoffSteps, 10) {
		limit += limit / 3
	}
	return min(limit, maxResendDelay, max(maxBackoffFactor*first, outageInterval), max(d.plan.Lease/8, first))
}

// requestLife is how long one request is resent. A lease counts from the first
// send, so an older request would earn a plan that is mostly spent. A tiny lease
// must not make the device give up every request before a reply can come, and
// neither must a slow line: that gets twice its last round trip, up to half the lease.
func (d *Device) requestLife() time.Duration {
	lease := max(d.plan.Lease, contract.MinLease)
	life := min(max(lease/4, 2*d.retry.roundTrip), lease/2)
	return min(life, plan.RequestLife)
}

// leaseSlack is how long a renewal can be put off: what is left of the lease, less
// twice the last round trip. Neither a wait nor an acknowledgement may take longer,
// which matters only on a line whose round trip is over a fifth of the lease.
func (d *Device) leaseSlack(now unit.Instant) time.Duration {
	if !d.leased(now) {
		return 0
	}
	return d.expires.Sub(now) - 2*d.retry.roundTrip
}
