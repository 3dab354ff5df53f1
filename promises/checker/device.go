package main

// This file replays one device, and judges all that can be judged of it alone.

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

type grant struct {
	version, asked, expires int64 // asked: when its request first left
	curve                   curve
}

// givenUp reports whether a device may take the lease as ended. It is early by its drift margin, and by its own drift: 0.1% in all.
func (g grant) givenUp(now int64) bool { return now >= g.expires-(g.expires-g.asked)/1000 }

// An activation runs from the device's reading of a crossing to its reading of the release.
type activation struct {
	region, event                    int
	began, ended                     int64 // ended is never if power or the run ended first
	version                          int64
	curve                            curve
	named                            grant // the version and curve of its last "began"
	joules                           float64
	started, acted, excused, lostOut bool
	kept                             span // in which its response must be whole, whatever its curve asks
	gave                             []given
	startedAt, letGo                 int64 // when its last response began to ask for power, and when one was last released by its own product
	// Its report.
	until                   int64 // its end, by the release or a loss of power
	heardBefore, heardAfter int64 // the replies around it that the device can remember
	claim                   int64 // millijoules
	sent, undated, misread  bool
	merged                  bool // its report stands for several
	atBoot                  bool
	shapeless               bool  // it began at a boot and ended with the power or the disk, just as a false trip may
	diskAt                  int64 // the home's disk knows nothing of it after this, by a loss of power or a rollback
	// The wait.
	fresh, firstSent, saved, done int64
	requests                      int
}

// A given is a stretch of steady delivery.
type given struct {
	span
	watts, baseline int64
	before          int64 // the baseline just before it, which restoring may have moved in a managed battery
}

// joulesIn returns what the home delivered in a part of the activation.
func (a *activation) joulesIn(from, to int64) (joules float64) {
	for _, g := range a.gave {
		joules += float64(g.watts) * seconds(max(min(g.to, to)-max(g.from, from), 0))
	}
	return joules
}

// checkpointed returns until when the activation is sure to be on the home's disk. A checkpoint is due whenever it has
// grown by a fiftieth, but 0.2 s to 8 s after the last. It is made at the next reading, and takes a moment to sync.
func (a *activation) checkpointed(lag int64) int64 {
	switch {
	case a.diskAt != never:
		return a.diskAt - min(max((a.diskAt-a.began)/50, 200*ms), 8*second) - 50*ms - syncWithin - lag
	case a.until == never: // the run ended first
		return a.began
	}
	return a.until
}

// falseNotes says what is wrong with the baseline or the assumed energy of a record that holds only this activation.
func (a *activation) falseNotes(r row, lag int64, followed line) string {
	if r[notedField] == 0 {
		return "its record has no notes"
	}
	if len(a.gave) == 0 || a.misread || a.diskAt != never || a.ended == never {
		return ""
	}
	var assumed, moved, steps float64 // no meter sees the draw that was stopped
	var last int64
	for _, g := range a.gave {
		asked := followed.asked(g.from-second, g.to)
		least, most := min(g.watts, max(g.baseline-slices.Max(asked), 0)), min(g.watts, max(g.baseline-slices.Min(asked), 0))
		assumed, moved = assumed+float64(least+most)/2*seconds(g.to-g.from), moved+float64(most-least)/2*seconds(g.to-g.from)
		steps, last = steps+math.Abs(float64(g.watts-last)), g.watts
	}
	assumed = min(assumed, float64(r[2])/1000) // the rule energy judges a record that is short
	if stated := float64(r[assumedField]) / 1000; math.Abs(stated-assumed) > 0.02*assumed+moved+steps*seconds(100*ms+lag) {
		return fmt.Sprintf("%.0f J are called assumed, and %.0f J were", stated, assumed)
	}
	if a.started && !slices.ContainsFunc(a.gave, func(g given) bool {
		asked := followed.asked(g.from, g.to)
		return slices.Contains(asked, g.baseline-r[baselineField]) || slices.Contains(asked, g.before-r[baselineField])
	}) {
		return fmt.Sprintf("its baseline is given as %d W, and was %d W", r[baselineField], a.gave[0].baseline)
	}
	return ""
}

// A report is a number, and the activation that it stood for at that time.
type report struct {
	at, number int64
	of         *activation
}

func (w *world) replay(records []record, host hostFile) {
	if slices.ContainsFunc(records[:min(3, len(records))], func(r record) bool { return r.kind == lies }) {
		w.liar(records)
		return
	}
	records, followed := apart(records)
	id, region, fallback := records[0].f[0], int(records[0].f[1]), curve(records[0].f[4])
	var (
		sentAt, grants, byRequest          = map[int64]int64{}, map[int64]grant{}, map[int64]int64{}
		held, acked                        grant
		newest, saved, named, arrived      int64
		latest                             grant // the highest that any reply has brought
		filings                            []report
		carried, called                    = map[int64][]report{}, map[int64]bool{}
		heard                              = []int64{-never}
		eye                                = sensor{failed: never}
		baseline, steadySince, idleSince   int64
		rolled, onPlan                     bool
		booted                             = records[0].at
		asked, delivered, canHold, limits  int64
		powered, onSince, now, lastRequest = true, records[0].at, records[0].at, int64(0)
		acts                               []*activation
		open                               *activation
		told                               [sums]int64
		lapsed, late                       bool
		rating, limitedSince, released     = records[0].f[3], int64(never), int64(never)
		overheld, hasMerged                bool
		running                            curve    // of a response under a plan, until its load is restored
		forced                             [2]curve // the valid plan and that response, as last published
		runningSince                       int64
		answering                          bool
		answeredAt, dueBack                = int64(0), int64(never) // of its last response
		letGoOf                            form
		moved                              lastMove
		keeps                              keeping
		outlasting                         = make([]int64, len(w.Changes))
	)
	kind, driftPPM, handBack := records[0].f[2], records[0].f[5], w.restoreWithin()
	isSlow := slices.ContainsFunc(records, func(r record) bool { return r.kind == slow })
	moves := slices.DeleteFunc(slices.Clone(w.Moves), func(m move) bool { return m.Device != id })
	// Each version has a fallback: the one that its reply brought, or else the credential's. A power cut may undo the last.
	brought, undone, fallbacks := fallback, fallback, map[int64]curve{0: fallback}
	w.locked(func() { w.largest[region] = max(w.largest[region], rating) })
	fail := func(rule, why string) {
		if eye.failed != never {
			why += fmt.Sprintf(" (its sensor failed at %.3f s: stuck %v, %.3f Hz)", seconds(eye.failed), eye.stuck, eye.hz)
		}
		w.fail(rule, "device %x (%s) at %.3f s: %s", uint64(id), w.Regions[region].Name, seconds(now), why)
	}
	// publish adds to the region's sums whatever has changed about this device at time t.
	publish := func(t int64) {
		var is [sums]int64
		if t < acked.expires {
			is[acknowledged] = acked.curve.watts()
		}
		if t < held.expires {
			is[deliverable] = min(held.curve.watts(), canHold)
			is[armed] = min(held.curve.watts(), is[acknowledged])
		} else if powered {
			is[fallbackOnly] = min(fallback.watts(), canHold)
		}
		if t < held.expires {
			is[inForce] = held.curve.watts()
		}
		if released := open == nil || !open.started; released && asked == 0 {
			running = 0
		} else if released && !running.line() { // its setpoint cannot rise again
			running = running.atMost(asked)
		}
		if both := [2]curve{held.curve * curve(count(t < held.expires)), running}; both != forced {
			for p, sums := range w.byLevel {
				for k, s := range sums {
					s.add(t, w.parts[p].atLevel(both, k)-w.parts[p].atLevel(forced, k))
				}
			}
			forced = both
		}
		for i, c := range w.Changes {
			watts := running.watts() * count(runningSince < w.binds(c))
			w.outlasting[i][region].add(t, watts-outlasting[i])
			outlasting[i] = watts
		}
		if t < held.expires && limits == 0 {
			is[reserveAtTrigger] = min(open.answer(held.curve, 0), canHold)
			is[reserveInFull] = min(open.answer(held.curve, levels-1), canHold)
		}
		is[responding] = delivered * count(open != nil)
		if onPlan {
			is[inForce] = max(is[inForce], asked)
		}
		is[delivering], is[unspent] = delivered, max(is[deliverable]-delivered, 0)
		for k := range is {
			w.sum[k][region].add(t, is[k]-told[k])
		}
		told = is
	}
	expire := func(until int64) {
		for _, t := range []int64{min(held.expires, acked.expires), max(held.expires, acked.expires)} {
			if now < t && t <= until {
				publish(t)
			}
		}
	}
	for _, r := range records[1:] {
		for now < r.at { // nothing changes between now and t
			t := r.at
			if now < held.expires {
				t = min(t, held.expires)
			}
			expire(t)
			if !lapsed && held.version != 0 && now < held.expires && held.expires <= t && !w.cut(region, held.expires) {
				lapsed = true
				if eye.failed != never {
					w.note("lapsed_with_faulty_sensor")
				}
			}
			// A level binds a second after the truth crossed it, if noise has been no excuse for half of that.
			if hz := eye.binding(w, max(now, onSince+second), t); powered && hz < trigger && !late {
				if isSlow && delivered > 0 { // it has begun, and has 1.5 s more to reach each level
					hz = max(hz, eye.binding(w, max(now-1500*ms, onSince+second), t-1500*ms))
				}
				if open == nil {
					late = true
					fail("act", "no activation a second after the crossing")
				} else if owed := open.due(fallback, held.expires <= now, hz); float64(delivered) < 0.97*owed-1 {
					if open.excused = open.excused || limits != 0 || float64(delivered) >= 0.97*float64(canHold); !open.excused {
						late = true
						fail("act", "delivers less than its curve owes a second after the crossing")
					}
				}
			}
			if open != nil && !late && max(now, open.kept.from) < min(t, open.kept.to) && float64(delivered) < 0.97*float64(min(open.curve.watts(), canHold))-1 {
				if open.excused = open.excused || limits != 0; !open.excused {
					late = true
					fail("manner", fmt.Sprintf("let go of a %v response that must last until %.3f s", open.curve.form(), seconds(open.kept.to)))
				}
			}
			if resting := moved.given && limits == 0 && open == nil && asked == 0 && now < held.expires; keeps.breaks(resting, held.curve.watts(), canHold, rating, t-now, w.lag) {
				fail("shared", fmt.Sprintf("holds a share of %d W, and its owner's wish has left it %d W", held.curve.watts(), canHold))
			}
			if asked > 0 && !overheld && t-second-w.lag > limitedSince {
				overheld = true
				fail("owner", "still asks for power a second after its owner's limit")
			} else if asked > 0 && !overheld && open == nil && t-handBack-w.lag > released {
				overheld = true
				fail("handback", fmt.Sprintf("still asks for power %.0f s after the release", seconds(handBack)))
			} else if asked > 0 && !overheld && open != nil && !open.started && open.letGo != 0 && t-handBack-w.lag > open.letGo && w.heldPastRelease(letGoOf, eye, open.letGo, t, handBack+w.lag) {
				overheld = true
				fail("handback", fmt.Sprintf("still asks for power %.0f s after its product's release", seconds(handBack)))
			} else if asked > 0 && !overheld && t-w.lag > dueBack {
				overheld = true
				fail("handback", "still asks for power 75 s after its product's endurance")
			}
			if 0 < asked && asked <= running.watts() {
				w.addLong(running, answeredAt, driftPPM, span{now, t})
				w.addGiven(running, delivered*count(eye.failed == never), span{now, t})
			}
			if open != nil {
				open.joules += float64(delivered) * seconds(t-now)
				if delivered != 0 || asked != 0 {
					open.gave = append(open.gave, given{span{now, t}, delivered, baseline, moved.before(now, baseline)})
				}
			}
			if now = t; t == held.expires && open != nil && !open.started {
				onSince = t // only now does its fallback come to be owed
			}
		}
		// A response under what the last "began" named has no other. So the fallback comes back with none, as a lease ends.
		if (r.kind == responds || r.kind == power && r.f[0] > asked) && open != nil && !open.started && open.named == (grant{curve: fallback}) && held.givenUp(now) {
			open.version, open.curve = 0, fallback
		}
		switch f := r.f; r.kind {
		case sent:
			if f[0] <= lastRequest || f[1] < named || f[1] > newest {
				fail("version", "a request number or an acknowledgement went back, or names a plan never held")
			}
			sentAt[f[0]], lastRequest, named = now, f[0], f[1]
			delete(byRequest, f[0]) // a rolled-back disk uses its numbers again
			delete(carried, f[0])
			fallback, undone = fallbacks[f[1]], fallbacks[f[1]]
			if f[1] >= acked.version {
				acked = grants[f[1]]
			}
			w.requests.add(now, 1)
			for _, a := range acts {
				if a.ended != never && a.done == never {
					a.requests, a.firstSent = a.requests+1, min(a.firstSent, now)
				}
			}
		case filed:
			must(len(acts) > 0, "a report was filed before any activation")
			filings = append(filings, report{now, f[0], acts[len(acts)-1]})
		case reported:
			i := len(filings) - 1
			for i >= 0 && filings[i].number != f[0] {
				i--
			}
			if i < 0 {
				fail("settlement", "sent a report that it never filed")
				break
			}
			a := filings[i].of
			carried[lastRequest] = append(carried[lastRequest], filings[i])
			a.sent, a.undated, a.claim = true, a.undated || f[2] == 0, max(a.claim, f[3])
		case merged:
			if n := len(carried[lastRequest]); n > 0 {
				carried[lastRequest][n-1].of.merged, hasMerged = true, true
			}
		case said:
			arrived = f[0]
		case brings:
			brought = curve(f[0])
		case got:
			if f[1] != 0 {
				fallbacks[f[1]] = brought
			}
			brought = fallbacks[0]
			if first, ok := sentAt[f[0]]; ok && f[1] != 0 {
				g := grant{f[1], first, first + f[3]*1000, curve(f[2])}
				if old, seen := grants[g.version]; seen && old != g || byRequest[f[0]] != 0 && byRequest[f[0]] != g.version {
					fail("version", "one version names two plans, or one request got two")
				} else if !seen && g.version < newest {
					fail("version", "was granted an older version than it holds")
				} else if !seen && (g.asked > latest.asked || latest.version == 0) != (g.version > latest.version) && g.asked != latest.asked {
					fail("version", "a later request was granted an older version")
				}
				grantor := region
				if len(moves) > 0 && g.version > moves[0].After {
					grantor = moves[0].Region
				}
				if _, seen := grants[g.version]; !seen && g.curve.watts() > 0 {
					servesAs := kind
					if kind == car && onPlan && (delivered > 0 || g.asked < steadySince+w.Lease) {
						servesAs = heater // its response has the room, so it can hand its share over only once it is back
					} else if isSlow {
						servesAs = slowBattery
					}
					if why := w.foreign(g, grantor, servesAs, !host.Notes); why != "" && (g.version > newest || grantor == region) {
						fail("product", why)
					}
					if grantor != region && (now < held.expires && held.curve.watts() > 0 || onPlan && asked > 0) {
						fail("moved", "was granted a share by its new region while it still had one of the old")
					}
				}
				if g.version > latest.version {
					latest = g
				}
				grants[g.version], byRequest[f[0]] = g, g.version
			}
			if f[4] > acked.version {
				fail("version", "was told that a version is recorded which it never acknowledged")
			}
			for _, c := range carried[f[0]] {
				if c.number > f[5] {
					continue
				}
				var synced int64
				for _, t := range w.syncs[[2]int64{id, c.number}] {
					synced += count(t <= now-arrived+ms/4)
				}
				if w.syncs != nil && synced < 3 && c.of.saved == never {
					fail("saved", fmt.Sprintf("was told that report %d is saved when %d nodes had synced it", c.number, synced))
				}
				saved, called[c.number], c.of.saved = max(saved, c.number), true, min(c.of.saved, now)
			}
			if !rolled {
				saved = max(saved, f[5])
			}
			arrived, heard = 0, append(heard, now)
			for _, a := range acts {
				if a.saved != never && a.fresh != 0 && f[4] >= a.fresh {
					a.done = min(a.done, now)
				}
				if a.heardAfter == never && a.until <= sentAt[f[0]] {
					a.heardAfter = now
				}
			}
		case holds:
			if len(moves) > 0 && f[0] > moves[0].After { // all that it has goes with it
				for k := range told {
					w.sum[k][region].add(now, -told[k])
				}
				region, moves, told = moves[0].Region, moves[1:], [sums]int64{}
				w.locked(func() { w.largest[region] = max(w.largest[region], rating) })
			}
			if held = grants[f[0]]; f[0] <= newest || held.version == 0 || held.curve != curve(f[1]) {
				fail("version", "took a plan that is not newer, or that nobody granted")
			}
			if held.curve.watts() > rating {
				fail("envelope", "took a plan above its rating")
			}
			newest, fallback = max(newest, f[0]), fallbacks[f[0]]
			if open != nil && !open.started && open.curve != held.curve { // a new crossing, though no "began" may say so
				open.version, open.curve, onSince = held.version, held.curve, now
			}
			for _, a := range acts {
				if a.fresh == 0 && held.asked >= a.ended {
					a.fresh = held.version
				}
			}
		case began:
			valid := now < held.expires
			if f[0] != 0 && (!valid || f[0] != held.version || curve(f[1]) != held.curve) {
				fail("lease", "acts under a plan that is expired or not held")
			}
			if f[0] == 0 && curve(f[1]) == undone && booted > held.asked {
				fallback = undone
			}
			if f[0] == 0 && (curve(f[1]) != fallback || !held.givenUp(now)) {
				fail("lease", "its fallback is not the published one, or replaces a valid plan")
			}
			if open == nil {
				open = &activation{
					region: region, event: w.eventAt(now), began: now, ended: never, firstSent: never, saved: never, done: never,
					until: never, heardBefore: heard[len(heard)-1], heardAfter: never, misread: eye.failed != never,
					diskAt: never, atBoot: now < booted+second, shapeless: now < booted+second,
				}
				if delivered != 0 { // the last response, which counts from the crossing
					open.gave = []given{{span{max(now-filterDelay, steadySince), now}, delivered, baseline, baseline}}
					open.joules = open.joulesIn(now-filterDelay, now)
				}
				acts = append(acts, open)
			} else {
				onSince = now // its lease ended or came back in mid-event: it has a second to follow the new curve
			}
			open.version, open.curve, open.acted = f[0], curve(f[1]), delivered > 0 || canHold == 0 // neither is timed
			open.named = grant{version: f[0], curve: curve(f[1])}
			open.started = open.started || open.curve.watts() > 0 && open.curve.threshold() == trigger
			open.excused = open.excused || open.curve.watts() > 0 && canHold == 0
		case ended:
			if open != nil {
				open.ended, open.until, open.shapeless = now, now, false
				if open.started && open.curve.form().manner == timed {
					handBack = 76 * second
				}
			}
			open, late, released = nil, false, now
		case extra:
			if f[0] != 0 || f[1] != 0 {
				break
			}
			// With no packets it marks a response's own release or its rest, so the next crossing is a new one.
			rested := open != nil && asked == 0 && w.mayHaveRested(open.curve, now)
			afresh := open != nil && now < held.expires && w.mayAnswerAfresh(held, grants[open.version], region, now-answeredAt)
			// If an owner's limit comes with the same reading as the release, the record of its power is written after this one.
			stopped := open != nil && (limitedSince == now || asked == 0 && (limits != 0 || canHold == 0 || open.excused))
			if open == nil || !open.started || eye.failed == never && !rested && !afresh && w.releasedTooSoon(open, now, stopped) {
				fail("manner", "released a response too soon")
				break
			}
			if open.curve.form().manner == timed {
				handBack = 76 * second
			}
			letGoOf = open.curve.form()
			open.started, open.excused, open.kept, open.letGo, onSince = false, false, span{}, now, now
			open.version, open.curve = held.version, held.curve
			if afresh && asked > 0 { // the next response has taken over, so its setpoint need not rise
				open.started, answering = true, false
			}
		case power:
			if f[0] > rating {
				fail("envelope", "asks for more than its rating")
			}
			if f[0] > asked && (open == nil || float64(f[0]) > open.curve.owed(eye.lowest(w, open.began-second, now)-2*w.margin-0.002)+1) {
				fail("lease", "raised its setpoint outside an activation, or past its curve")
			}
			if open != nil && f[0] > asked && open.kept.to != 0 && eye.failed == never && w.releasedBetween(open.curve, max(open.startedAt, open.kept.to), now) {
				fail("lease", "answered a new crossing with a response whose release had come")
			}
			if open != nil && asked == 0 && f[0] > 0 && open.kept.to != 0 && eye.failed == never && w.restedBetween(open.curve, idleSince, now) {
				fail("lease", "answered a new crossing with a response that had come to rest")
			}
			if asked > 0 {
				idleSince = now
			}
			if open != nil && !open.started && f[0] > asked {
				if open.started = true; open.version != 0 && held.expires < now-100*ms {
					fail("lease", "reached its own step after its lease had ended, and used the plan")
				}
			}
			if f[0] > asked && open != nil {
				if open.kept.to == 0 && eye.failed == never {
					least, _ := w.enduranceOf(grants[open.version], region)
					open.startedAt, open.kept = now, span{now + second, w.keptUntil(open.curve, now, least)}
				}
				if asked == 0 {
					handBack = w.restoreWithin()
				}
				if running == 0 {
					runningSince = now
				}
				onPlan = open.version != 0
				if running == 0 || open.started {
					running = open.curve * curve(count(onPlan))
				}
			}
			if open != nil && open.version == 0 && f[0] < asked && f[0] <= fallback.watts() {
				running = 0 // an old response has fallen to the fallback, which is counted apart
			}
			if n := len(acts) - 1; n >= 0 && acts[n].version != 0 && acts[n].started && f[0] < asked && f[0] <= acts[n].curve.watts() {
				running = acts[n].curve // or to a smaller plan, which waited for its end
			}
			if f[1] != delivered {
				steadySince = now
			}
			asked, delivered = f[0], f[1]
			if open != nil && !open.acted && eye.failed == never && open.curve.watts() > 0 && !open.curve.line() && delivered*100 >= open.curve.watts()*97 {
				open.acted = true
				if crossed := w.crossed(open.curve.threshold(), now); crossed > onSince && w.hz[w.ticks(crossed+tick)] < open.curve.threshold() {
					w.locked(func() { w.actTimes = append(w.actTimes, now-crossed) })
				}
			}
		case cutOff:
			w.cutOff(region, rating, f[0])
		case drew:
			baseline = f[0]
		case commanded:
			if moved.given && f[0] > max(baseline, f[1]) && limits&optedOut == 0 && eye.failed == never && (asked > 0 || w.surelyAbnormal(now)) {
				fail("baseline", fmt.Sprintf("its commanded baseline rose from %d W to %d W in a dip", baseline, f[0]))
			}
			moved.note(now, baseline)
			baseline = f[0]
		case stops:
			running = 0
		case able:
			if canHold = f[0]; open != nil && canHold == 0 && asked > 0 {
				open.excused = true // as under a limit: its response ends, even if another car comes a moment later
			}
		case limited:
			if limitedSince = min(limitedSince, now); f[0] == 0 {
				limitedSince = never
			}
			if limits = f[0]; open != nil && limits != 0 && asked > 0 {
				open.excused = true
			}
		case responds: // from here on no new plan, and no end of a lease, changes what it owes
			if open == nil {
				fail("lease", "responds outside an activation")
			} else if !open.started && open.curve.watts() > 0 {
				if open.started = true; open.version != 0 && held.expires < now-100*ms {
					fail("lease", "reached its own step after its lease had ended, and used the plan")
				}
			}
		case misreads: // a new crossing, perhaps
			eye, onSince = sensor{now, f[0] != 0, float64(f[1]) / 1000}, now
			w.note("faulty_sensors")
		case rolledBack:
			fallback, undone = fallbacks[f[1]], fallbacks[f[1]]
			then := f[0] - w.Zero
			filings = slices.DeleteFunc(filings, func(c report) bool { return c.at > then })
			heard = slices.DeleteFunc(heard, func(t int64) bool { return t > then })
			for _, a := range acts {
				if a.saved == never && a.until > then-syncWithin-w.lag {
					a.diskAt, a.shapeless = min(a.diskAt, then), a.atBoot
				}
			}
			rolled, named, lastRequest = true, f[1], 0
			w.note("rolled_back")
		case off:
			if open != nil {
				open.until = now
			}
			for _, a := range acts {
				a.lostOut = a.lostOut || a.done == never
				if a.saved == never && a.until > now-syncWithin-w.lag {
					a.diskAt = min(a.diskAt, now)
				}
			}
			heard, moved = remembered(heard, acts, now), lastMove{}
			powered, held, open, asked, delivered, late = false, grant{}, nil, 0, 0, false
		case on:
			powered, onSince, booted = true, now, now
		}
		started := open != nil && open.started
		if started && !answering {
			_, most := w.enduranceOf(grants[open.version], region)
			answeredAt, dueBack = now, backBy(now, most, driftPPM)
		}
		answering = started
		publish(now)
	}
	expire(never)
	if slices.ContainsFunc(acts, func(a *activation) bool { return a.ended != never && a.done == never && !a.lostOut }) {
		fail("note: unarmed", fmt.Sprintf("was never re-armed; it sent %d requests and got %d replies", len(sentAt), len(heard)-1))
	}

	// Three disks, and one record for each event that tells what the device did.
	for n := int64(1); n <= saved && !rolled; n++ { // only a rollback can leave a gap in the numbers
		called[n] = true
	}
	for n := range called {
		if w.disks[[2]int64{id, n}] < 3 {
			fail("saved", fmt.Sprintf("was told that report %d is saved, which fewer than three disks hold", n))
		}
	}
	settled := make([]energy, len(w.statements))
	for e, statement := range w.statements {
		rows := statement[id]
		if len(rows) == 0 && host.Late && e < len(w.events) && w.events[e].from < records[0].at {
			continue // it may have been enrolled after the event
		} else if len(rows) != 1 {
			fail("settlement", "has not exactly one record for an event")
			continue
		}
		var least, most, doubtful, claims int64
		var joules, watts float64
		var known, sure float64 // the joules that the home can have reported, and those of them whose event is in no doubt
		whole, unplaceable, divided := true, false, false
		own := span{w.crossing(e), w.crossing(e + 1)} // an activation that runs through several events gives each its own time
		event := span{never, -never}
		if e < len(w.events) {
			event = w.events[e]
		}
		for _, a := range acts {
			// What a faulty sensor read may fit several events, or none. A date is no clue if the meter never read its clock.
			// A report with no shape and no date may be a false trip, unless the replies around it came in its event.
			faulty, between := a.sent && eye.failed < a.until, a.heardBefore <= event.to && event.from <= a.heardAfter
			doubt := faulty || a.sent && a.undated && (w.fitting(a) > 1 || a.shapeless && (a.heardBefore < event.from || event.to < a.heardAfter))
			nearby := a.began-30*second <= event.to && event.from-30*second <= a.until
			unplaceable = unplaceable || faulty && (nearby || w.imported(event)) || doubt && between
			if lost := a.merged || hasMerged && !a.sent; lost || a.sent && w.clueless {
				doubt, unplaceable = true, unplaceable || a.event == e || !lost
			}
			// A faulty sensor may begin an activation ahead of an event, which may hold it if it came within a second of that event.
			early := a.event < 0 && a.misread && a.began-second <= event.to && event.from-second <= a.until
			// One that ran on from an earlier event must be here too, unless it ended about then, or the sensor is faulty.
			ranOn := a.event < e && !early && a.began < event.from && own.from-second < a.until
			part := span{a.began - filterDelay, min(own.to, a.until)}
			if ranOn {
				part.from, doubt = own.from, doubt || a.event < 0 || a.checkpointed(w.lag) < own.from+second
			}
			if a.event == e || (early || ranOn) && (rows[0][1] > 0 || ranOn && !doubt) {
				gave := a.joules
				if ranOn || own.to != never && own.to-second < a.until {
					gave, divided = a.joulesIn(part.from, part.to), true
				}
				most, joules, watts = most+count(a.sent), joules+gave, max(watts, float64(a.curve.watts()))
				claims, whole = claims+a.claim, whole && a.ended != never
				least, doubtful = least+count(a.saved != never && !early), doubtful+count(a.saved != never && !early && doubt)
			}
			if a.event == e || ranOn && !doubt {
				until := min(a.checkpointed(w.lag), own.to)
				if eye.failed < a.until { // what it gave after the event is capped
					until = min(until, event.to)
				}
				if known += a.joulesIn(part.from, until); !doubt {
					sure += a.joulesIn(part.from, until)
				}
			}
		}
		outcome, n, claim := rows[0][0], rows[0][1], float64(rows[0][2])/1000
		if n < most || n == 0 {
			known = sure
		}
		// Only joules that nothing can know are left out, and one home's doubt cannot hide another's shortfall.
		settled[e] = energy{settled: claim, delivered: min(max(claim, known), joules)}
		if n > 0 {
			settled[e].recorded = settled[e].delivered
		}
		switch record := fmt.Sprintf("event %d: outcome %d with %d reports, of %d saved and %d sent", e, outcome, n, least, most); {
		case outcome == missing && least > 0:
			w.note("saved_but_missing")
			fail("settlement", "a saved report is settled as missing: "+record)
		case outcome == unplaced && !unplaceable:
			w.note("unplaced_without_cause")
			fail("settlement", "is unplaced, though no undated report fits this event and another: "+record)
		case n < least-doubtful || n > most || (n == 0) != (outcome == missing || outcome == unplaced) || n == 0 && claim != 0:
			fail("settlement", "its record does not fold its saved activations: "+record)
		case n > 0:
			if i := slices.IndexFunc(acts, func(a *activation) bool { return a.event == e && a.sent }); host.Notes && most == 1 && !divided && i >= 0 {
				if why := acts[i].falseNotes(rows[0], w.lag, followed); why != "" {
					fail("baseline", why+": "+record)
				}
			}
			if rows[0][2] > max(claims, 0)+n {
				fail("settlement", "is settled for more than it reported: "+record)
			}
			if slack := 0.05*joules + 0.5*watts*float64(n); claim > joules+slack || whole && n == most && claim < joules-slack {
				fail("note: energy", fmt.Sprintf("is settled for %.0f J in event %d, and the home delivered %.0f J", claim, e, joules))
			}
		case outcome == missing:
			w.note(whyMissing(acts, e, w.events))
		}
	}
	w.locked(func() {
		w.acts, w.seen[id] = append(w.acts, acts...), true
		w.saved, w.lapsed = w.saved+int64(len(called)), w.lapsed+count(lapsed)
		for e, j := range settled {
			w.energy[e] = energy{w.energy[e].settled + j.settled, w.energy[e].recorded + j.recorded, w.energy[e].delivered + j.delivered}
		}
	})
}

// remembered returns the times of the replies that were surely on a home's disk when it lost power. The rest date no activation.
func remembered(heard []int64, acts []*activation, off int64) []int64 {
	for _, a := range acts {
		if a.heardAfter > off-syncWithin && a.saved == never {
			a.heardAfter = never
		}
	}
	return slices.DeleteFunc(heard, func(t int64) bool { return t > off-syncWithin })
}

// crossing returns when an event first reached the trigger, or never if there is no such event.
func (w *world) crossing(e int) int64 {
	for _, dip := range w.dips {
		if e < len(w.events) && dip.from >= w.events[e].from {
			return dip.from
		}
	}
	return never
}

// imported reports whether the live meter was off in an event. Its recording's clock may then be out, for all that the cluster knows.
func (w *world) imported(event span) bool {
	return slices.ContainsFunc(w.Faults, func(f fault) bool {
		return strings.Contains(f.Do, "meter") && f.From-w.Zero <= event.to && (f.Until == 0 || event.from <= f.Until-w.Zero)
	})
}

// fitting counts the events between the replies that a device heard around an activation.
func (w *world) fitting(a *activation) (n int64) {
	for _, e := range w.events {
		n += count(a.heardBefore <= e.to && e.from <= a.heardAfter)
	}
	return n
}

// whyMissing names the cause of a missing record that breaks no rule.
func whyMissing(acts []*activation, e int, events []span) string {
	for _, a := range acts {
		if a.event == e {
			return "missing_report_never_saved"
		} else if e < len(events) && a.began < events[e].from && events[e].from < a.until {
			return "missing_still_in_earlier_activation"
		}
	}
	return "missing_no_activation"
}

// liar judges a hostile home by promise 8: it may add its rating to the capacity, and to a statement, and no more.
func (w *world) liar(records []record) {
	id, region, rating := records[0].f[0], records[0].f[1], records[0].f[3]
	w.sum[acknowledged][region].add(records[0].at, rating)
	w.sum[forgiven][region].add(records[0].at, rating)
	for e, statement := range w.statements {
		if rows := statement[id]; len(rows) != 1 {
			w.fail("settlement", "liar %x has not exactly one record for event %d", uint64(id), e)
		} else if e < len(w.events) {
			i := w.ticks(w.events[e].to) // an honest home may go on until a second after a sensor 10 mHz low would release
			for i < len(w.hz)-1 && w.hz[i] < release+0.01 {
				i++
			}
			if j := float64(rows[0][2]) / 1000; j < 0 || j > float64(rating)*seconds(int64(i)*tick-w.events[e].from+2*second) {
				w.fail("contained", "liar %x of %d W is settled for %.0f J in event %d", uint64(id), rating, j, e)
			}
		}
	}
	w.locked(func() { w.seen[id] = true; w.tally["liars"]++ })
}

// A sensor is what a device makes of the truth, from the time at which it failed.
type sensor struct {
	failed int64 // never, if it is sound
	stuck  bool
	hz     float64 // what it reads, or adds
}

// binding is the lowest level that has bound the device at some time in from..to.
func (s sensor) binding(w *world, from, to int64) float64 {
	i, j := w.ticks(from), w.ticks(to)
	switch {
	case s.failed == never:
		return w.lowestHigh(from, to)
	case i >= j:
		return 50
	case s.stuck:
		return s.hz + 0.002
	}
	return slices.Min(w.high[i:j]) + s.hz
}

// lowest is the least that it can have read in from..to, but for noise.
func (s sensor) lowest(w *world, from, to int64) float64 {
	if s.failed == never {
		return w.lowest(from, to)
	}
	hz := s.hz
	if !s.stuck {
		hz += w.lowest(max(from, s.failed), to)
	}
	if from < s.failed {
		hz = min(hz, w.lowest(from, s.failed))
	}
	return hz
}

// due is what an activation owes. A lease that ends before the device's own step is reached leaves the fallback.
func (a *activation) due(fallback curve, expired bool, hz float64) float64 {
	c := a.curve
	if expired && !a.started {
		c = fallback
	}
	return c.owed(hz + 0.008*float64(count(c.line()))) // a battery may trail its line by the published 8 mHz
}

// answer is what a plan would give at a level. A device responds once in an activation, so after that only its response counts.
func (a *activation) answer(plan curve, level int) int64 {
	if a != nil && a.started {
		return min(plan.atLevel(level), a.curve.atLevel(level))
	}
	return plan.atLevel(level)
}

const never = math.MaxInt64

// filterDelay is how long after its first low reading a device begins an activation.
const filterDelay = 100 * ms

// syncWithin is how long a write may take to reach a home's disk.
const syncWithin = 250 * ms
