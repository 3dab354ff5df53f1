package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// A turn is the part of an activation in which the device responds at most once. That is the whole of it, unless
// the response is of a product whose release lies under the fleet's, comes to rest, or is outlasted by a later plan. The next turn begins then.
type turn struct {
	span                    // to is forever while it runs
	responded time.Duration // when it reached its own threshold, or forever
	// curve is the one that it began with, and answer the last that it took up.
	curve, answer history.Curve
	switches      int
	ownRelease    bool // it ended before its activation

	// These bound the sustain time of its response.
	leastSustain, mostSustain time.Duration
}

// turn returns the latest.
func (d *device) turn() *turn { return &d.turns[d.now.turn] }

// beginTurn carries over the last response, if its load is still off.
func (d *device) beginTurn(c history.Curve) {
	now := &d.now
	if now.started && now.asked > 0 && now.follows.Watts >= now.carried.Watts {
		now.carried = now.follows
		now.carriedFallback = now.fallback
		now.carriedVersion = now.version
		now.carriedFrom = d.turn().sustainedFrom()
	}
	d.turns = append(d.turns, turn{span: span{now.from, forever}, curve: c, responded: forever})
	now.turn, now.started = len(d.turns)-1, false
}

// takeUp makes a plan, or for version zero the fallback, the one by which the device is to respond.
func (d *device) takeUp(version uint64, c history.Curve) {
	now, t := &d.now, d.turn()
	t.answer = c
	t.leastSustain, t.mostSustain = d.sustains(version)
	now.follows, now.owes = c, c
	now.version, now.fallback = version, version == 0
}

func (d *device) endTurn() {
	now := &d.now
	d.turn().to = now.from
	if f := now.follows; !now.started || now.carried.Watts > 0 && !now.fallback && f.Line && rulesOf(f).manner == follows {
		now.follows = history.Curve{} // it gives nothing at the release, so any load that is still off is an earlier response's
	}
}

// released takes the device's word that it has read its response's own release, or that the response has come to rest.
func (d *device) released() {
	now := &d.now
	if !now.active || !now.started {
		d.breaks(&d.findings.Act, now.from, "released a response that had not begun")
		return
	}
	t := d.turn()
	low := d.lowBeforeRelease()
	early := low < rulesOf(t.answer).releaseHz-d.margin
	if early && !d.mayHaveRested() && !d.mayAnswerAfresh() {
		d.breaks(&d.findings.Act, now.from, "released its response within a second of %.3f Hz", low)
	} else if t.isTimed() && now.asked > 0 && !d.limitedJustNow() && now.from < t.responded+t.leastSustain-t.timedSlack() {
		// One that the owner's limits have stopped has no time to run. checkManner judges any other stop.
		d.breaks(&d.findings.Act, now.from, "released a timed response before its time")
	}
	t.ownRelease = true
	d.endTurn()
	version, next := now.planVersion, now.plan
	if !now.leased {
		version, next = 0, now.owedFallback()
	}
	switches := t.switches * count(early) // a rest does not reset the count
	d.beginTurn(next)
	d.turn().switches = switches
	d.takeUp(version, next)
	now.settled = now.from
}

// limitedJustNow reports whether an owner's limit came with the present reading, whose setpoint is recorded after its release.
func (d *device) limitedJustNow() bool {
	return len(d.moments) > 0 && d.now.limits&^d.moments[len(d.moments)-1].limits != 0
}

// mayAnswerAfresh reports whether the response has served its time, and the device holds a plan under which it would not have.
func (d *device) mayAnswerAfresh() bool {
	t := d.turn()
	age := d.now.from - t.responded
	_, longer := d.sustains(d.now.planVersion)
	return d.now.leased && d.now.planVersion != d.now.version && longer > t.leastSustain &&
		age >= t.leastSustain-t.leastSustain/clockError-actWithin && age < longer+longer/clockError+actWithin
}

// A response that gives nothing is over once frequency has been above its threshold for a time between these.
const restDwell, longestRest = 5 * time.Second, 15 * time.Second

// rests reports whether a response by a curve can end in that way.
func rests(c history.Curve) bool { f := formOf(c); return f.line && f.manner <= eases }

// mayHaveRested reports whether a sound sensor can have seen the present response come to rest.
func (d *device) mayHaveRested() bool {
	c := d.turn().answer
	low, _ := d.trace.extremes(d.now.from-restDwell+releaseDwell/10, d.now.from-releaseDwell/2)
	return rests(c) && d.now.asked == 0 && low >= thresholdHz(c)-d.margin && d.now.from-d.turn().responded >= restDwell-releaseDwell/10
}

// checkRest checks, by the true frequency, that a response did not outlast its rest, and so meet the next crossing
// with an old plan or a used sustain time (promise 1).
func (d *device) checkRest(t turn) {
	if t.responded == forever || !rests(t.answer) {
		return
	}
	lows := d.trace.below(thresholdHz(t.answer) + d.margin)
	for i := 1; i < len(lows); i++ {
		again := lows[i].from
		if again >= min(t.to, d.until) || again-max(lows[i-1].to, t.responded) < longestRest+actWithin {
			continue
		}
		if !slices.ContainsFunc(d.during(span{again - actWithin, again}), func(m moment) bool { return m.asked > 0 || !m.on }) {
			d.breaks(&d.findings.Lease, again, "kept its response of %s through a rest, until the next crossing", seconds(t.responded))
			return
		}
	}
}

// lowBeforeRelease returns the lowest frequency in the dwell of a release that is read now.
// A filter delays what the device sees, so it looks only from 0.9 s to 0.5 s before.
func (d *device) lowBeforeRelease() float64 {
	low, _ := d.trace.extremes(d.now.from-releaseDwell*9/10, d.now.from-releaseDwell/2)
	return low
}

// checkNextCrossing checks, by the true frequency, that a response did not last from its own release into its product's next dip.
// That dip is owed what the plan that is valid then asks: neither the old response again, nor nothing (promise 1).
func (d *device) checkNextCrossing(t turn) {
	if t.responded == forever || rulesOf(t.answer).releaseHz == d.releaseHz {
		return // the activation's own end is that release
	}
	bound := t.responded
	if t.isTimed() {
		bound += t.mostSustain + t.timedSlack()
	}
	lows := d.trace.below(rulesOf(t.answer).releaseHz + d.margin)
	for i := 1; i < len(lows); i++ {
		if lows[i].from <= bound || lows[i].from-lows[i-1].to < releaseDwell+actWithin {
			continue
		}
		dips := d.demandsOf(t.answer, 0)
		if j := slices.IndexFunc(dips, func(m demand) bool { return m.crossed >= lows[i].from && m.from < min(t.to, d.until) }); j >= 0 {
			d.breaks(&d.findings.Lease, dips[j].from, "met the crossing at %s by the plan of its response of %s, whose release had come", seconds(dips[j].crossed), seconds(t.responded))
		}
		return
	}
}
