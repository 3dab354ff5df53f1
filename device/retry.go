package device

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// These constants say when a device sends, and the rest of this file says to which gateway. The home
// gateway is the one that last answered, or the one that its reply told the device to prefer.
const (
	// The first request goes between bootDelay and twice that after a boot, by when the device has the
	// readings to make an offer.
	bootDelay = 300 * time.Millisecond

	// defaultResendDelay is the wait before the first resend, until a reply names another. A wait that
	// a reply names is clamped between minResendDelay and maxResendDelay.
	defaultResendDelay = time.Second
	minResendDelay     = 100 * time.Millisecond

	// While the device is re-arming, steadyResends resends keep to the wait that was named, which gets
	// it through a burst of loss. Longer silence means that the cluster's links are full, so each later wait is doubled.
	steadyResends = 3
	// A first wait of over longWait allows for a storm's whole queue. Silence after that is more likely a dead
	// gateway than a slow one. Later waits are no shorter, or resends would fill the links that are left: journal/lost-site.md.
	longWait = 1500 * time.Millisecond
	// stormJitter is the most by which a wait is shortened at random while the device is re-arming. At
	// other times it is a quarter of the wait.
	stormJitter = 250 * time.Millisecond
	// A fleet's reports leave together. If their resends did too, each wave would stop the cluster's own calls. So the first is drawn
	// from a span of up to maxScatter, unless a wait of quickWait or less says that the links have room. See journal/congestion.md.
	quickWait, maxScatter = 300 * time.Millisecond, time.Second

	// maxResendDelay caps a wait, so that a device that has held a plan sends twice in the first 15 s after a long network cut has healed.
	// A large fleet can fill its links even at that rate. So in a storm that is spread it may wait longer, if sparedWaits as long
	// fit in its lease, and in the longest stay with one gateway. A stolen one can name any spread (promise 9).
	maxResendDelay = 7 * time.Second
	sparedWaits    = 5
	// A spread of over longSpread says that the links have nothing to spare.
	longSpread = 3 * time.Second
	// The back-off stops at maxBackoffFactor times the first wait, or at outageInterval if that is
	// longer. So that is how soon after an outage the cluster hears from every device.
	maxBackoffFactor = 4
	outageInterval   = 1600 * time.Millisecond
	// Nothing has paced a device that has never held a plan, and no reserve counts on it. So its later waits are doubled
	// too, up to maxJoinDelay. Otherwise a fleet that joins at once can keep the links so full that none of it is answered.
	maxJoinDelay = 15 * time.Second

	// newsInterval is the least time after a request before another is sent only to report a changed
	// offer. An offer that no longer covers the share is reported at once.
	newsInterval = 5 * time.Second
	// fallingOfferPercent is how much of its offer a device states when the offer is falling faster
	// than replies come, so that the request is still true when it is answered.
	fallingOfferPercent = 80
)

type retry struct {
	home       int
	last       int                           // the gateway that last answered
	since      unit.Instant                  // when it began to
	leaving    bool                          // the last send went to another gateway, because of mustChangeGateway
	unanswered int                           // sends since the last reply, counted across requests
	detour     int                           // where among the other gateways the resends begin
	avoided    [len(checkin.Gateways{})]bool // as the last reply said, less those that resends have tried since
	// misled says that a try to leave the last gateway has failed. The next does not go by avoided, which may be a thief's word.
	misled bool
	// overdue says that the home gateway answered a report only after a long wait had run out. The next request goes to another.
	overdue bool
	// first is the wait before a request's first resend.
	first     time.Duration
	roundTrip time.Duration // from the first sending of the last request that was answered, in time or late
	spread    time.Duration // as the last reply said
}

// noteReply makes the gateway that replied the home gateway, ends the back-off, and takes the resend
// delay that the reply names.
func (d *Device) noteReply(now unit.Instant, gateway int, resend time.Duration) {
	r := &d.retry
	gateway %= d.config.Gateways
	othersSilent := r.unanswered > d.config.Gateways && !slices.Contains(r.avoided[:], true)
	if gateway != r.last || othersSilent {
		r.last = gateway
		r.since = now
		r.misled = false
	}
	r.overdue = gateway == r.home && r.unanswered > 1 && d.leavesSlowGateways() && d.exchange.fresh == 0
	r.home = gateway
	r.unanswered = 0
	if resend > 0 {
		r.first = min(max(resend, minResendDelay), maxResendDelay)
	}
}

// turnToReport returns when a device that is released now takes its turn in the storm.
func (d *Device) turnToReport(now unit.Instant) unit.Instant {
	if d.retry.spread == 0 {
		return now
	}
	return now.Add(d.randomDuration(d.retry.spread))
}

// Prefer makes a gateway the home gateway, as the last reply asked.
func (d *Device) Prefer(gateway int) {
	d.retry.home, d.retry.overdue = gateway%d.config.Gateways, false
}

// Avoid says which gateways the last reply told the device to avoid. The first sends of a request pass them over.
func (d *Device) Avoid(gateways [len(checkin.Gateways{})]bool) { d.retry.avoided = gateways }

// other returns a gateway that is not the given one, and a different one for each turn until all have had theirs.
// With heed, it leaves out those that are to be avoided, unless all are.
func (d *Device) other(gateway, turn int, heed bool) int {
	others, avoided := make([]int, 0, len(d.retry.avoided)), &d.retry.avoided
	for step := 1; step < d.config.Gateways; step++ {
		if next := (gateway + step) % d.config.Gateways; !heed || next >= len(avoided) || !avoided[next] {
			others = append(others, next)
		}
	}
	if len(others) == 0 {
		return (gateway + 1) % d.config.Gateways
	}
	return others[(d.retry.detour+turn)%len(others)]
}

// mustChangeGateway reports whether the device has used one gateway for too long. That gateway may be
// a stolen node, which only another can reveal.
// A routine renewal changes after the envelope's Silence (40 s by default), since losing one
// costs nothing. Other requests change after twice that, so a gateway cannot keep a device by keeping
// it busy.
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
		r.detour = d.intn(max(gateways-1, 1) * max(gateways-2, 1)) // even, whether or not one is avoided
		if r.overdue {
			r.home = d.other(r.home, 0, true)
		}
		r.overdue = false
		switch {
		case r.leaving:
			// r.first came from the gateway that is being left, so cap it. A stolen node would name
			// the maximum, so that each lost packet kept the device with it for 7 s more.
			r.home = r.last
			return d.other(r.last, 0, !r.misled), max(min(r.first, d.config.Envelope.Silence/4), defaultResendDelay)
		case routine: // a renewal is not urgent, and in calm a reply can take 250 ms
			return r.home, max(r.first, defaultResendDelay)
		case d.reportsInAWave() && r.first > quickWait:
			scatter := min(2*(r.first-quickWait), maxScatter)
			return r.home, min(r.first-scatter/3+d.randomDuration(scatter), maxResendDelay)
		default:
			return r.home, r.first
		}
	}
	if r.leaving {
		// The other gateway did not answer, so go back to the home gateway. If several were dead,
		// trying them all first could let a short lease run out. The next request tries to leave
		// again.
		r.leaving, r.misled = false, true
		r.unanswered = 1
		return r.home, max(r.first, defaultResendDelay)
	}

	// Resends try each of the other gateways before the home gateway again. They start at the random
	// detour, which spreads a dead gateway's devices evenly over the rest.
	gateway = r.home
	if turn := d.turnOf(try) % gateways; turn > 0 {
		gateway = d.other(r.home, turn, try < gateways)
	}
	if gateway < len(r.avoided) {
		r.avoided[gateway] = false
	}
	limit := d.resendLimit(now, try)
	jitter := limit / 4
	if d.exchange.rearming {
		jitter = min(jitter, stormJitter)
	}
	return gateway, limit - jitter + d.randomDuration(jitter)
}

// reportsInAWave reports whether the device waits for the reply to a report that all others sent at the same moment.
func (d *Device) reportsInAWave() bool {
	return d.exchange.rearming && d.exchange.fresh == 0 && d.retry.spread == 0
}

// leavesSlowGateways reports whether the device is in a storm whose waits are long. A gateway that lets one pass is dead or slow.
// Under a long spread they may all be late, and each that is tried would serve the request again.
func (d *Device) leavesSlowGateways() bool {
	return d.exchange.rearming && d.retry.first > longWait && d.retry.spread <= longSpread
}

// turnOf returns the turn of a resend, counted from 1, or zero if it goes to the home gateway out of turn. In a storm that gateway may be
// busy and not dead, and a duplicate costs least there, so it gets resends 2 and 4. If waits are quick or long it gets only
// resend 2: by resend 4 a gateway that could serve the storm would have done so.
func (d *Device) turnOf(try int) int {
	if !d.exchange.rearming || d.leavesSlowGateways() {
		return try
	}
	homeward := []int{2, 4}
	if d.retry.first <= quickWait || d.retry.first > longWait {
		homeward = []int{2}
	}
	before, found := slices.BinarySearch(homeward, try)
	if found {
		return 0
	}
	return try - before
}

// resendLimit returns the longest wait after the given resend, counted from 1.
func (d *Device) resendLimit(now unit.Instant, try int) time.Duration {
	first := d.retry.first
	most := min(max(maxBackoffFactor*first, outageInterval), max(d.plan.Lease/8, first))
	if d.exchange.rearming {
		doublings, longest := try+1-steadyResends, maxResendDelay
		if d.retry.spread > longSpread {
			doublings, longest = doublings+1, max(longest, min(d.expires.Sub(now), 2*d.config.Envelope.Silence)/sparedWaits)
		}
		return min(first<<min(max(doublings, 0), 10), most, longest)
	}
	// Each wait is only a third longer than the last. Losses come in bursts of seconds, and a device
	// that has backed off far is slow to notice the end of one.
	limit := first
	for range min(try, 10) {
		limit += limit / 3
	}
	if d.disk.Version == 0 {
		return min(limit<<min(max(try+1-steadyResends, 0), 10), max(d.plan.Lease/8, first), maxJoinDelay)
	}
	return min(limit, most, maxResendDelay)
}

// requestLife returns how long a request is resent before a new one replaces it. A lease counts from
// the first send, so an old request would earn a plan that is mostly spent. The life is a quarter of
// the lease, and at most 10 s unless a storm is long. On a slow line it is twice the last round trip, so that a reply has
// time to come.
func (d *Device) requestLife() time.Duration {
	longest := plan.RequestLife
	if d.exchange.rearming {
		longest = plan.StormRequestLife(d.retry.first)
	}
	usual := min(max(d.plan.Lease, contract.MinLease)/4, longest)
	return max(usual, min(2*d.retry.roundTrip, plan.SlowRequestLife))
}

// NoteLateReply tells the device that a reply has come to a request that it had given up. The reply is
// of no use, but it shows that the line is slow and not dead, so the open request gets longer to live.
func (d *Device) NoteLateReply(now unit.Instant) {
	if x := &d.exchange; x.open {
		d.retry.roundTrip = max(d.retry.roundTrip, now.Sub(x.waitingSince))
	}
}

// A reminder is a gateway's word that the open request has not reached it.
type reminder struct {
	heeded, due bool
	gateway     int
}

// NoteReminder tells the device that a gateway has sent its last reply again, as a reminder. If the open request went there it was lost, and
// goes again at once. Only one is heeded for each request, and it puts off no other send. So a stolen gateway gains nothing by it (promise 9).
func (d *Device) NoteReminder(now unit.Instant, gateway int) {
	if x := &d.exchange; x.open && !x.reminder.heeded && x.sentTo[gateway%len(x.sentTo)] != 0 {
		x.reminder, d.due = reminder{heeded: true, due: true, gateway: gateway}, now
	}
}

// leaseSlack returns how long a renewal can be put off: the rest of the lease, less twice the last
// round trip. The device renews within that time, and skips a separate acknowledgement that would not
// fit in it. This matters only where a round trip takes over a fifth of the lease.
func (d *Device) leaseSlack(now unit.Instant) time.Duration {
	if !d.leased(now) {
		return 0
	}
	return d.expires.Sub(now) - 2*d.retry.roundTrip
}
