package check

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// A device is one device's life, replayed. One value serves a whole lane, so
// that its slices are reused.
type device struct {
	*world
	totals   *totals
	findings *findings
	host     history.Host

	life        *history.Life
	until       time.Duration
	requests    []request
	grants      []grant
	reports     []report
	told        []telling
	activations []activation
	moments     []moment
	shares      []shareChange

	// The state as of the record being replayed.
	now         moment
	held, acked grant
	saved       uint64
	expected    uint64 // the number of the newest report, sent or not
	doubtful    []int  // the activations whose reports may have been lost with the power
	lapsed      bool
}

type request struct {
	number uint64
	sent   time.Duration
}

// A grant is a plan as the cluster sent it.
type grant struct {
	version, request uint64
	curve            history.Curve
	asked, expiry    time.Duration // its lease, in true time
	held             span          // until it was replaced, or power was lost
}

type report struct {
	number, version uint64
	dated           bool
	energy          int64
	crossing        time.Duration // as it is dated
}

// A telling is a reply to the request that was open.
type telling struct {
	at              time.Duration
	recorded, saved uint64
}

type activation struct {
	span            // to is forever while it runs
	report   uint64 // zero if none is known of
	cutShort bool   // by a loss of power
	version  uint64
	curve    history.Curve
	switches int
}

// A moment is a device's state, which lasts until the next moment.
type moment struct {
	span
	on, leased, active bool
	started            bool // it has responded in this activation, so its lease no longer matters
	limits             history.Limits
	// settled is when it last got power, or got other terms in mid-event.
	settled time.Duration
	// follows is the activation's curve, until load is restored. carried is an
	// earlier activation's, while the device still gives more than follows asks.
	plan, follows, carried    history.Curve
	fallback, carriedFallback bool
	asked, delivered, able    int32
	acked                     int32 // the share of its latest acknowledged plan, if unexpired
	activation                int   // the latest, or -1
}

func (d *device) judge(life *history.Life) {
	d.replay(life)
	region := &d.findings.regions[life.Region]
	region.devices++
	region.rating = max(region.rating, float64(life.Rating))

	d.checkActs()
	d.checkOwner()
	d.checkSaved()
	d.checkSettlement()
	d.measureWaits()
	d.measureCuts()
	d.measureDuty()
	d.addPower()
	d.addFreshPower()
	d.addAcknowledged()
}

func (d *device) breaks(promise *Tally, at time.Duration, format string, args ...any) {
	promise.breaks(func() string {
		return fmt.Sprintf("device %016x (%s) at %s: ", d.life.ID, d.Regions[d.life.Region].Name, seconds(at)) + fmt.Sprintf(format, args...)
	})
}

func (d *device) replay(life *history.Life) {
	from := life.From.Sub(d.Zero)
	*d = device{
		world: d.world, totals: d.totals, findings: d.findings, host: d.host,
		life: life, until: life.Until.Sub(d.Zero),
		requests: d.requests[:0], grants: d.grants[:0], reports: d.reports[:0], told: d.told[:0],
		activations: d.activations[:0], moments: d.moments[:0], shares: d.shares[:0],
		now: moment{span: span{from: from}, on: true, settled: from, activation: -1},
	}
	for i := range life.Records {
		r := &life.Records[i]
		d.advance(r.At.Sub(d.Zero))
		d.apply(r)
	}
	d.advance(d.until)
	if d.now.on && !d.cutOff(life.Region, d.until, 0) {
		d.findings.unleased += count(!d.now.leased)
		d.findings.unsaved += count(d.saved < d.expected)
	}
	d.findings.lapsed += count(d.lapsed)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// advance closes the moments up to t, ending leases on the way.
func (d *device) advance(t time.Duration) {
	for now := &d.now; now.from < t; {
		now.to = t
		if now.leased {
			now.to = min(now.to, d.held.expiry)
		}
		if now.acked > 0 {
			now.to = min(now.to, d.acked.expiry)
		}
		if now.to > now.from {
			d.moments = append(d.moments, *now)
			now.from = now.to
		}
		if now.leased && d.held.expiry <= now.from {
			now.leased, now.plan = false, history.Curve{}
			if now.active && !now.started {
				now.settled = now.from // only now does its fallback come to be owed
			}
			d.lapsed = d.lapsed || now.from >= 0 && !d.cutOff(d.life.Region, now.from, afterCut)
		}
		if d.acked.expiry <= now.from {
			now.acked = 0
		}
	}
}

func (d *device) apply(r *history.Record) {
	switch r.Kind {
	case history.Introduced, history.Lies: // are in the life itself
	case history.Claimed, history.Responds, history.Said, history.Filed, history.Misreads, history.RolledBack: // are not judged yet
	case history.Sent:
		d.sent(r)
	case history.Reported:
		d.reported(r)
	case history.Got:
		d.got(r)
	case history.Holds:
		d.holds(r)
	case history.Began:
		d.began(r)
	case history.Ended:
		d.ended()
	case history.Power:
		d.power(r)
	case history.Able:
		d.now.able = r.Watts
	case history.Limited:
		d.now.limits = r.Limits
	case history.Off:
		d.off()
	case history.On:
		d.now.on, d.now.settled = true, d.now.from
	}
}

func (d *device) off() {
	now := &d.now
	if now.active {
		// It may have left a checkpoint, which turns up as a report after the boot.
		a := &d.activations[now.activation]
		a.to, a.cutShort, d.doubtful = now.from, true, append(d.doubtful, now.activation)
	} else if now.activation >= 0 {
		// Power may fail before a report reaches the device's own disk. Then its
		// number is used again, unless it turns up after the boot.
		if a := &d.activations[now.activation]; a.report > d.lastReport() && now.from < a.to+syncWithin {
			a.report, d.doubtful = 0, append(d.doubtful, now.activation)
			d.expected--
		}
	}
	d.drop()
	*now = moment{span: now.span, limits: now.limits, able: now.able, acked: now.acked, activation: now.activation}
}

// drop notes that the held plan is held no more.
func (d *device) drop() {
	if g := d.grant(d.held.version); g != nil {
		g.held.to = min(g.held.to, d.now.from)
	}
}

// grant returns the plan of that version that reached the device, if any did.
func (d *device) grant(version uint64) *grant {
	for i := range slices.Backward(d.grants) {
		if d.grants[i].version == version {
			return &d.grants[i]
		}
	}
	return nil
}

func (d *device) lastReport() uint64 {
	if len(d.reports) == 0 {
		return 0
	}
	return d.reports[len(d.reports)-1].number
}
