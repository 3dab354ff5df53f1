package device

import (
	"time"

	"prearm/internal/plan"
)

// When a device sends, and to which door. All of the policy is on this page.
const (
	// warmUp to twice that passes between a boot and the first request, so that
	// the request can carry an offer.
	warmUp = 300 * time.Millisecond

	// firstResend is the wait for a reply until the cluster has named another,
	// which is never taken as less than minResend.
	firstResend = time.Second
	minResend   = 100 * time.Millisecond

	// maxBackoff leaves time for two tries in the 15 s after a long cut.
	maxBackoff = 7 * time.Second
	// mostSlowing bounds a wait by the first. A cluster with a short queue can bear
	// more tries, and a poor link needs a dozen in the 30 s after an outage.
	mostSlowing = 10

	// newsGap is the least time between a request and the next that only
	// brings a changed offer which still covers the share.
	newsGap = 5 * time.Second
	// modest is the percentage of its offer that a device states to make a request last.
	modest = 80

	// One renewal in wander goes to a door drawn afresh. That refills a door
	// that was down, at a time when a miss costs nothing.
	wander = 4
	// One in askEvery asks for the doors, so that in time added nodes get their
	// part of the packets and drained ones lose theirs.
	askEvery = 16
)

type retry struct {
	home       int // the door that last answered
	unanswered int // sends since then, whichever request they were of
	detour     int // where among the other doors the resends begin
	first      time.Duration
}

// route returns the door for one send, and how long to wait for its reply.
func (d *Device) route(routine bool) (door int, wait time.Duration) {
	r, doors := &d.retry, d.config.Doors
	try := r.unanswered
	r.unanswered++
	if try == 0 {
		if routine && d.intn(wander) == 0 {
			r.home = d.intn(doors)
		}
		r.detour = d.intn(max(doors-1, 1))
		if routine { // nothing hangs on a renewal, and in calm a door takes its time
			return r.home, max(r.first, firstResend)
		}
		return r.home, r.first
	}

	// Every other door gets its turn before the home door has another. The
	// detour shares a dead door's devices evenly among the rest.
	door = r.home
	if turn := try % doors; turn > 0 {
		door = (r.home + 1 + (r.detour+turn)%(doors-1)) % doors
	}
	// Each wait is half as long again. Doubling would leave a device that met a
	// dead door and two losses waiting for several seconds.
	limit := r.first
	for range min(try, 12) {
		limit += limit / 2
	}
	limit = min(limit, maxBackoff, mostSlowing*r.first, max(d.plan.Lease/8, r.first))
	return door, limit*2/3 + d.upTo(limit/3)
}

// requestLife is how long one request is resent. A lease counts from the first
// send, so an older request would earn a plan that is mostly spent.
func (d *Device) requestLife() time.Duration { return min(plan.RequestLife, d.plan.Lease/4) }
