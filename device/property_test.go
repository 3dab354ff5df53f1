package device

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An onlooker watches a device from outside, while the grid, the owner, the disk
// and a cluster that keeps no promises of its own all do as they please.
type onlooker struct {
	*rig
	t *rapid.T

	firstSent map[checkin.Number]unit.Instant
	newest    checkin.Number
	counted   checkin.Number // the newest whose boot count was on disk
	named     plan.Version
	reported  map[checkin.ReportID]checkin.Report
	granted   plan.Version
	// filed are the reports that the disk has held, and fromMemory those that were sent while it was dead.
	filed, fromMemory map[checkin.ReportID]bool
	diskDied          unit.Instant

	// readUntil has the last time at which each frequency is read.
	readUntil map[unit.Millihertz]unit.Instant

	boot boot
}

// boot is what the onlooker has seen since the device last lost power.
type boot struct {
	held      plan.Plan
	expires   unit.Instant
	activated bool
	answered  bool
	version   plan.Version
	following plan.Curve
	// earlier is the curve of the last dip's response, which may outlast a smaller one's start until earlierEnds.
	earlier          plan.Curve
	earlierEnds      unit.Instant
	mustEnd, longest unit.Instant
	began, sustained unit.Instant
	delivering       unit.Watts
	awaitsFresh      bool
	slowestTrip      time.Duration
	newest           checkin.Number
}

func TestPromisesHoldWhateverHappens(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &onlooker{
			rig: newRig(rapid.Uint64().Draw(t, "seed")), t: t,
			firstSent: map[checkin.Number]unit.Instant{}, reported: map[checkin.ReportID]checkin.Report{},
			filed: map[checkin.ReportID]bool{}, fromMemory: map[checkin.ReportID]bool{}, readUntil: map[unit.Millihertz]unit.Instant{},
		}
		w.sent, w.served = w.checkSend, w.checkResponse
		w.rig.boot()
		for range 60 {
			rapid.SampledFrom([]func(){w.read, w.read, w.read, w.reply, w.reply, w.reply, w.owner, w.mishap}).Draw(t, "step")()
		}
		w.mustRecover()
	})
}

func oneOf[T any](w *onlooker, name string, choices ...T) T {
	return rapid.SampledFrom(choices).Draw(w.t, name)
}

func (w *onlooker) read() {
	f := oneOf[unit.Millihertz](w, "frequency", 50_000, 50_000, 49_820, 49_790, 49_650, 49_400, 0)
	d := oneOf(w, "time", 50*time.Millisecond, 400*time.Millisecond, 1500*time.Millisecond, 12*time.Second)
	hidden := min(d, filterDelay) // by the median, so a rest may still end in it
	w.run(hidden, f)
	if f != 0 && d > 200*time.Millisecond {
		w.readUntil[f] = w.now.Add(d - hidden)
	}
	w.run(d-hidden, f)
	if f != 0 && f < plan.Trigger && d > 200*time.Millisecond && !w.Activated() {
		w.t.Fatalf("not activated after %v at %v", d, f)
	}
}

func (w *onlooker) owner() {
	w.natural.Least = oneOf[unit.Watts](w, "least", -3000, -3000, -1000, OffLimits)
	w.natural.Lasting = oneOf[unit.Watts](w, "lasting", -3000, -1200, OffLimits)
	w.observe()
}

func (w *onlooker) mishap() {
	if !w.diskDead {
		w.diskDied = w.now
	}
	w.diskDead = oneOf(w, "disk dead", false, false, true)
	if oneOf(w, "reboot", false, true) {
		w.boot = boot{}
		w.rig.boot()
	}
	w.serve()
}

func (w *onlooker) reply() {
	w.granted++
	a := checkin.Reply{
		Number: w.newest - oneOf[checkin.Number](w, "age", 0, 0, 0, 1),
		Plan: plan.Plan{
			Version: w.granted - min(w.granted, oneOf[plan.Version](w, "behind", 0, 0, 0, 3)),
			Curve:   oneOf(w, "curve", w.request.Curve, plan.Curve{}, plan.Curve{Watts: 2000}, plan.Curve{Watts: 900, Level: 12}, plan.Curve{Watts: 1500, Shape: plan.Line}),
			Lease:   oneOf(w, "lease", 5*time.Second, 2*time.Minute),
			Sustain: oneOf(w, "sustain", 10*time.Second, time.Hour),
		},
		Confirm: oneOf(w, "confirm", false, true),
		Time:    epoch.Add(time.Duration(w.now)),
		Next:    oneOf(w, "next", time.Second, 20*time.Second),
	}
	if oneOf(w, "saves", true, false) {
		a.Saved = w.lastReport()
	}
	w.receive(&a)
}

func (w *onlooker) lastReport() (n checkin.ReportNumber) {
	for _, r := range w.request.Reports {
		n = r.Number
	}
	return n
}

func (w *onlooker) receive(a *checkin.Reply) {
	for _, r := range w.stored().Reports {
		w.filed[r.ID()] = true
	}
	before, _ := w.Plan()
	if sent, ok := w.firstSent[a.Number]; ok {
		w.boot.slowestTrip = max(w.boot.slowestTrip, w.now.Sub(sent))
	}
	w.Receive(w.now, 0, a)
	if p, _ := w.Plan(); p != before {
		switch b := &w.boot; {
		case p != a.Plan || a.Number != w.newest || p.Version <= before.Version:
			w.t.Fatalf("went from %+v to %+v on %+v (promise 3)", before, p, a)
		case b.answered && asksMore(p.Curve, b.following) && (b.delivering > 0 || !w.outlasted(p)):
			w.t.Fatalf("took %v in place of %v, with which it has answered", p.Curve, b.following)
		default:
			b.held, b.expires, b.awaitsFresh = p, w.firstSent[a.Number].Add(p.Lease), false
		}
	}
	w.serve()
}

// asksMore reports whether a curve asks for more than another at any frequency.
func asksMore(c, other plan.Curve) bool {
	for f := plan.Full; f <= plan.Nominal; f++ {
		if c.At(f) > other.At(f) {
			return true
		}
	}
	return false
}

func (w *onlooker) checkSend(send Send, gateway int) {
	q, disk, b := &w.request, w.stored(), &w.boot
	onlyReports := w.diskDead && w.now.Sub(w.diskDied) >= 10*time.Second && q.AckOnly && w.Backlog() > 0
	switch {
	case gateway < 0 || gateway >= w.config.Gateways:
		w.t.Fatalf("sent to gateway %d", gateway)
	case send == SendAgain && w.now.Sub(w.firstSent[q.Number]) > min(max(plan.RequestLife, 2*b.slowestTrip), plan.SlowRequestLife):
		w.t.Fatalf("resent a request of %v", w.firstSent[q.Number])
	case send == SendAgain:
		return
	case q.Number <= max(w.counted, b.newest) || q.Version < w.named:
		w.t.Fatalf("sent %+v after number %x and version %d", q, max(w.counted, b.newest), w.named)
	case q.Number.Boot() < disk.Boot || q.Number.Boot() > disk.Boot && !onlyReports || q.Version != disk.Version || w.lastReport() > disk.Filed && !onlyReports:
		w.t.Fatalf("sent %+v with only %+v on disk", q, disk)
	case q.Left > 0 && (q.Curve != b.held.Curve || w.now.Add(q.Left) > b.expires):
		w.t.Fatalf("claimed %+v, but holds %+v until %v (promise 2)", q, b.held, b.expires)
	case q.AckOnly && b.awaitsFresh && !onlyReports:
		w.t.Fatalf("asked for no grant, though it has no fresh plan")
	case q.Holding == b.earlier && q.Holding.Watts > 0 && w.now <= b.earlierEnds && !q.Answered():
		// It names the last dip's response, whose load is still off.
	case b.delivering > b.following.Watts && b.earlier != w.config.Fallback:
		w.t.Fatalf("said that it holds %v while delivering %d W under %v (promise 5)", q.Holding, b.delivering, b.earlier)
	case q.Holding != b.following && b.delivering > 0 && b.following != w.config.Fallback:
		w.t.Fatalf("said that it holds %v while following %v (promise 5)", q.Holding, b.following)
	}
	w.newest, b.newest, w.named, w.firstSent[q.Number] = q.Number, q.Number, q.Version, w.now
	if q.Number.Boot() == disk.Boot { // the next boot may repeat only a count that never reached the disk
		w.counted = q.Number
	}
	for _, r := range q.Reports {
		earlier, ok := w.reported[r.ID()]
		if w.fromMemory[r.ID()] && r.Nonce != w.nonce { // its date never reached the disk
			earlier.Crossing, earlier.Dating = r.Crossing, r.Dating
		}
		w.fromMemory[r.ID()] = w.fromMemory[r.ID()] || onlyReports
		if ok && !reflect.DeepEqual(earlier, r) {
			w.t.Fatalf("sent %+v and %+v under one number (promise 4)", earlier, r)
		}
		w.reported[r.ID()] = r
		for id := range w.reported { // only a reboot that forgot a report in memory may use its number again
			if id.Number == r.Number && id != r.ID() && !w.fromMemory[id] && !w.fromMemory[r.ID()] {
				w.t.Fatalf("sent %+v and %+v under one number (promise 4)", w.reported[id], r)
			}
		}
	}
}

func (w *onlooker) checkResponse() {
	b := &w.boot
	if b.activated && !w.Activated() {
		restored := w.now.Add(plan.RestoreWindow)
		if w.now > w.response.firstRamp { // the fleet is already returning, over the longer window
			restored = w.now.Add(plan.ReturnWindow)
		}
		// A response that is past its sustain time keeps its own moment through a later dip.
		if w.now <= b.mustEnd && (b.answered || w.now <= w.response.sustained) {
			b.mustEnd = min(b.longest, restored)
		}
		b.answered, b.awaitsFresh = false, true
		switch earlier := w.response.earlier; {
		case w.now > b.earlierEnds:
		case w.now <= earlier.sustained:
			b.earlierEnds = min(earlier.ends, restored)
		case earlier.watts > 0: // the last dip's load is past its sustain time, and keeps its own moment
			b.mustEnd = max(b.mustEnd, b.earlierEnds)
		}
	}
	b.activated = w.Activated()
	if version, _ := w.Answer(); b.answered && (!w.Answered() || version != b.version) {
		if version == b.version || !w.outlasted(b.held) {
			w.checkRest()
		}
		b.answered = false
	}
	if version, curve, ok := w.Response(); ok && b.activated && !b.answered && !w.response.released {
		valid := w.now < b.expires
		surely := w.now < b.expires.Add(-100*time.Millisecond)
		if version == 0 && (surely || curve != w.config.Fallback) || version != 0 && (!valid || curve != b.held.Curve) {
			w.t.Fatalf("began on v%d, %v, at %v, holding %+v until %v (promise 1)", version, curve, w.now, b.held, b.expires)
		}
		if w.response.earlier.watts > 0 && w.response.earlier.ends != b.earlierEnds {
			b.earlier, b.earlierEnds = b.following, min(w.response.earlier.ends, b.mustEnd)
			if w.response.earlier.sustained != b.sustained {
				w.t.Fatalf("the last dip's sustain time is over at %v, not %v", w.response.earlier.sustained, b.sustained)
			}
		}
		p, _ := w.Plan()
		b.answered, b.version, b.following, b.mustEnd = true, version, curve, w.now.Add(p.Sustain+plan.ReturnWindow)
		b.began, b.longest = w.now, b.mustEnd
		if b.sustained = w.now.Add(p.Sustain); w.response.sustained != b.sustained {
			w.t.Fatalf("its sustain time is over at %v, not %v", w.response.sustained, b.sustained)
		}
	}
	switch setpoint := w.Setpoint(); {
	case setpoint > b.following.Watts && (setpoint > b.delivering || w.now > b.earlierEnds), setpoint > b.delivering && !b.activated:
		w.t.Fatalf("delivers %d W after %d W, following %v (promise 5)", setpoint, b.delivering, b.following)
	case setpoint > 0 && (w.Baseline()-setpoint < w.natural.Least || w.now > b.mustEnd):
		w.t.Fatalf("delivers %d W at %v, with limits %+v and an end at %v (promise 7)", setpoint, w.now, w.natural, b.mustEnd)
	case w.Due() <= w.now:
		w.t.Fatalf("is due again at once, which would spin its shell")
	default:
		b.delivering = setpoint
	}
}

// outlasted reports whether the last response has served its time, and would not have under a plan.
func (w *onlooker) outlasted(p plan.Plan) bool {
	return w.boot.sustained <= w.now && w.now < w.boot.began.Add(p.Sustain)
}

// checkRest judges a response that ends before its activation.
func (w *onlooker) checkRest() {
	c := w.boot.following
	if c.Sums() != plan.Line || w.boot.delivering > 0 {
		w.t.Fatalf("left %v in a dip, while delivering %d W", c, w.boot.delivering)
	}
	for f, until := range w.readUntil {
		if f <= c.Threshold() && w.now.Sub(until) < 4800*time.Millisecond {
			w.t.Fatalf("left %v only %v after %v", c, w.now.Sub(until), f)
		}
	}
}

// mustRecover gives the device a calm grid, a sound disk and an honest cluster.
func (w *onlooker) mustRecover() {
	w.diskDead = false
	w.serve()
	for range (plan.ReturnWindow + 15*time.Second) / (200 * time.Millisecond) {
		w.run(200*time.Millisecond, plan.Nominal)
		a := checkin.Reply{Number: w.newest, Recorded: w.request.Version, Saved: w.lastReport(), Time: epoch, Next: 20 * time.Second}
		w.granted++
		if !w.request.AckOnly {
			a.Plan = plan.Plan{Version: w.granted, Lease: 2 * time.Minute, Sustain: time.Hour}
		}
		w.receive(&a)
	}
	filed, numbers := w.stored().Filed, map[checkin.ReportNumber]bool{}
	for id := range w.reported {
		if id.Number <= filed || !w.fromMemory[id] { // a reboot forgets a number that was only in memory
			numbers[id.Number] = true
		}
		delete(w.filed, id)
	}
	if len(w.filed) > 0 {
		w.t.Fatalf("%v were on disk, and were never sent", w.filed)
	}
	if unsaved := w.Backlog(); w.Rearming() || w.Setpoint() > 0 || unsaved > 0 || len(numbers) != int(filed) || w.now >= w.boot.expires {
		w.t.Fatalf("after the time to return: rearming %v, %d W, %d unsaved, %d of %d reported", w.Rearming(), w.Setpoint(), unsaved, len(numbers), filed)
	}
}

func TestMeterIsTheMedianOfFive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings := rapid.SliceOfN(rapid.Int32Range(49_995, 50_005), 5, 20).Draw(t, "readings")
		m := newMeter(0, 0)
		for _, f := range readings {
			m.add(0, unit.Millihertz(f), 0)
		}
		if want := slices.Sorted(slices.Values(readings[len(readings)-5:]))[2]; int32(m.frequency) != want {
			t.Fatalf("got %d, want %d", m.frequency, want)
		}
	})
}

func TestOutlineStaysCloseToEveryPoint(t *testing.T) {
	const tolerance = 30
	rapid.Check(t, func(t *rapid.T) {
		var o polyline
		var all []checkin.Breakpoint
		var p checkin.Breakpoint
		for _, change := range rapid.SliceOfN(rapid.IntRange(-60, 60), 2, stretchPoints).Draw(t, "changes") {
			p = checkin.Breakpoint{After: p.After + SamplePeriod, Watts: p.Watts + unit.Watts(change)}
			all = append(all, p)
			o.add(p, tolerance)
		}
		for _, p := range all[1:] {
			i := slices.IndexFunc(o.points, func(q checkin.Breakpoint) bool { return q.After >= p.After })
			a, b := o.points[i-1], o.points[i]
			drawn := float64(a.Watts) + float64(b.Watts-a.Watts)*float64(p.After-a.After)/float64(b.After-a.After)
			if math.Abs(drawn-float64(p.Watts)) > tolerance+1e-6 {
				t.Fatalf("%v is drawn at %.1f W by %v", p, drawn, o.points)
			}
		}
	})
}
