package shard_test

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A liar has taken over one home of the first region, and writes its own requests.
type liar struct {
	w *world
	*home
	held plan.Plan // the last that it was granted
}

func (w *world) liar(position int) *liar {
	h := w.regions[0].homes[position]
	h.dark, h.void, h.lying = true, true, true
	h.open = nil
	return &liar{w: w, home: h, held: h.plan}
}

// ask commits a request under the next number.
func (l *liar) ask(q checkin.Request) (reply checkin.Reply, out shard.Outcome) {
	l.sequence++
	q.Number = l.number()
	out = l.w.commit(l.w.regions[0], shard.Entry{CheckIns: shard.Batch{}.Append(l.ID, q.Append(nil))})
	_, body, _ := out.Answers.Next()
	if err := reply.Decode(body); err != nil {
		l.w.t.Fatal(err)
	}
	if reply.Plan.Version != 0 {
		l.held = reply.Plan
	}
	return reply, out
}

// join makes a first request, and a second if that one only recalls it.
func (l *liar) join(offer unit.Watts) {
	if l.ask(checkin.Request{Offer: offer}); l.held.Curve.Watts == 0 {
		l.ask(claiming(l.held, offer))
	}
}

// claiming returns a request that names a plan, with most of its lease left.
func claiming(p plan.Plan, offer unit.Watts) checkin.Request {
	return checkin.Request{Offer: offer, Version: p.Version, Curve: p.Curve, Left: 100 * time.Second}
}

// armedLiar returns a steady world in which a liar was first, and so has a share.
func armedLiar(t *testing.T, terms contract.Terms, position int) (*world, *liar) {
	w := newWorld(t, 1, terms, 400)
	l := w.liar(position)
	l.join(l.Rating)
	w.run(30 * time.Second)
	if l.held.Curve.Watts == 0 {
		t.Fatal("the liar was given no share")
	}
	return w, l
}

// liarOnTheFirstStep takes over chargers until one is given a step at level 1.
func (w *world) liarOnTheFirstStep(offer unit.Watts) *liar {
	for position := 4; ; position += 5 {
		l := w.liar(position)
		l.join(offer)
		if l.held.Curve.Level == 1 {
			return l
		}
	}
}

// every returns a function for world.run that calls f once in each interval.
func (w *world) every(interval time.Duration, f func()) func() {
	return func() {
		if w.now%interval == 0 {
			f()
		}
	}
}

func TestOnlyWhatWasGrantedIsBelieved(t *testing.T) {
	oneWatt := plan.Curve{Watts: 1}
	for name, lie := range map[string]func(*checkin.Request){
		"a watt at level 0, never granted": func(q *checkin.Request) { q.Version, q.Curve = 1000, oneWatt },
		"a frozen plan, never granted":     func(q *checkin.Request) { q.Version, q.Curve, q.Frozen = 1000, plan.Curve{Watts: 5000}, true },
		"its own plan in another form":     func(q *checkin.Request) { q.Curve = plan.Curve{Watts: q.Curve.Watts, Level: 1} },
		"a response in another form":       func(q *checkin.Request) { q.Holding = plan.Curve{Watts: 1, Level: 5} },
		"a response never granted":         func(q *checkin.Request) { q.Version, q.Holding = 1000, oneWatt },
	} {
		t.Run(name, func(t *testing.T) {
			w, l := armedLiar(t, droop(), 0)
			before := w.regions[0].Summary().Ceiling
			q := claiming(l.held, l.held.Curve.Watts)
			lie(&q)
			l.ask(q)
			after := w.regions[0].Summary()
			for level, watts := range after.Ceiling {
				if watts > before[level] || !after.Shrunk {
					t.Fatalf("at level %d the ceiling went from %d to %d W; it fits the assignment: %v", level, before[level], watts, after.Shrunk)
				}
			}
		})
	}
}

func TestNoHomeHoldsUpAChangeOfContract(t *testing.T) {
	frozen := func(l *liar, _ plan.Plan) {
		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding = true, q.Curve
		l.ask(q)
	}
	for name, behave := range map[string]func(l *liar, first plan.Plan){
		"a stuck sensor": frozen,
		"frozen in every other request": func(l *liar, first plan.Plan) {
			q := claiming(l.held, l.Rating)
			q.AckOnly = true
			l.ask(q)
			frozen(l, first)
		},
		"never acknowledging": func(l *liar, first plan.Plan) { l.ask(claiming(first, l.Rating)) },
		"never restoring its load": func(l *liar, first plan.Plan) {
			q := claiming(l.held, l.Rating)
			q.Holding = first.Curve
			l.ask(q)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, l := armedLiar(t, static, 0)
			r, first := w.regions[0], l.held
			w.reorder(r, func(o *directive.Assignment) { o.Terms.Product = contract.Droop })
			w.run(2*static.Lease, w.every(time.Second, func() { behave(l, first) }))
			if r.shrinking || r.floor() < 97 {
				t.Errorf("two leases later the ceiling is %v, and %.1f%% is armed", r.Summary().Ceiling, r.floor())
			}
		})
	}
}

// Only one of the north's homes has power. It has a step at level 1, and in one
// case is frozen whenever it can be without being found out.
func TestNoHomeHoldsUpALoan(t *testing.T) {
	t.Parallel()
	for _, freezes := range []bool{false, true} {
		w := newWorld(t, 1, droop(), 1000, 4000)
		north := w.regions[0]
		for _, h := range north.homes {
			h.dark = true
		}
		l := w.liarOnTheFirstStep(7000)
		w.run(2*static.Lease, w.every(10*time.Second, func() {
			l.ask(claiming(l.held, l.Rating))
			l.ask(claiming(l.held, l.Rating))
			q := claiming(l.held, l.Rating)
			q.Frozen, q.AckOnly = freezes, true
			l.ask(q)
		}))
		s := north.Summary()
		if kept := north.assignment.Share - s.Lent - s.Exposed; kept > 2*l.Rating+north.assignment.Share.Percent(2) {
			t.Errorf("freezing %v: for one home of %d W, %d W are not lent", freezes, l.Rating, kept)
		}
	}
}

func TestAStuckSensorIsCountedInTheCeilingButNotInTheFloor(t *testing.T) {
	w, l := armedLiar(t, droop(), 0)
	curve := l.held.Curve
	w.run(5*time.Minute, w.every(20*time.Second, func() {
		l.ask(checkin.Request{Frozen: true, Offer: l.Rating, Version: l.held.Version, Curve: curve, Left: time.Second, Holding: curve})
	}))
	w.run(19 * time.Second)
	if d, _ := w.regions[0].Device(l.ID); d.Floor != 0 || d.Ceiling != curve.Watts {
		t.Errorf("it delivers %d W, and counts for %d W in the floor and %d W in the ceiling", curve.Watts, d.Floor, d.Ceiling)
	}
}

func TestAHomeThatIsCutOffFromOneDipToTheNextIsStillBelieved(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	renewed := func() bool {
		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding = true, q.Curve
		reply, _ := l.ask(q)
		return reply.Plan.Version != 0
	}
	w.quiet = false
	renewed()
	w.run(plan.QuietAfter)
	w.quiet = true
	w.run(time.Minute)
	w.quiet = false
	w.run(3*static.Lease, w.every(2*time.Second, func() {
		if !renewed() {
			t.Fatalf("at %v its plan was not renewed", w.now)
		}
	}))
}

func TestAStepDoesNotGrowBeyondTheStaircase(t *testing.T) {
	w := newWorld(t, 1, droop(), 1000)
	r := w.regions[0]
	l := w.liarOnTheFirstStep(1)
	w.run(30 * time.Second)
	for _, h := range r.homes[500:] {
		h.offer = 0
	}
	w.run(30 * time.Second) // now there is a gap, so every offer is wanted

	before := r.Summary().Ceiling[1]
	for offer := unit.Watts(100); offer <= l.Rating; offer += 100 {
		l.ask(claiming(l.held, offer))
	}
	line := plan.Curve{Watts: r.assignment.Share.Percent(102), Shape: plan.Line}.At(plan.Level(1).Frequency())
	if after := r.Summary().Ceiling[1]; after > max(before, line) {
		t.Errorf("level 1 went from %d to %d W, where the line is at %d W", before, after, line)
	}
}

func TestLiarsCannotVoteADipAway(t *testing.T) {
	w := armed(t, 1, static, 1000)
	r := w.regions[0]
	var liars []*liar
	for position := range 50 {
		liars = append(liars, w.liar(position))
	}
	silent := r.homes[500:700]
	for _, h := range silent {
		h.dark = true
	}
	w.run(static.Lease - 30*time.Second)
	w.quiet = false // so the silent homes are responding when their leases end
	w.run(2*time.Minute, func() {
		for _, l := range liars {
			q := claiming(l.held, 0)
			q.Calm, q.HeldFor = plan.QuietAfter, checkin.MaxHeldFor
			l.sequence++
			q.Number = l.number()
			r.inbox = append(r.inbox, packet{home: l.home, body: q.Append(nil)})
			d, _ := r.Device(l.ID)
			l.held = d.Sent
			l.held.Version++ // the one that this request will be granted
		}
	})
	for _, h := range silent {
		if d, _ := r.Device(h.ID); d.Ceiling < h.plan.Curve.Watts {
			t.Fatalf("%s responds with %d W, and is counted for %d W", h.Name, h.plan.Curve.Watts, d.Ceiling)
		}
	}
}

// A poll of 1,000 homes hears ten of them, so now and then chance leaves one to the liars.
func TestAFifthOfASmallShardFindsNoPollToItself(t *testing.T) {
	for seed := range uint64(8) {
		w := armed(t, seed, static, 1000)
		r := w.regions[0]
		var liars []*liar
		for position := range 200 {
			liars = append(liars, w.liar(position))
		}
		w.run(static.CheckIn)
		w.quiet = false
		began := w.now
		w.run(2 * time.Second)
		for len(liars) >= 6 {
			for _, l := range liars[:6] {
				d, _ := r.Device(l.ID)
				q := claiming(d.Sent, 0)
				q.Calm, q.HeldFor = plan.QuietAfter, checkin.MaxHeldFor
				l.sequence++
				q.Number = l.number()
				r.inbox = append(r.inbox, packet{home: l.home, body: q.Append(nil)})
			}
			liars = liars[6:]
			w.run(2 * tick)
			if calm := r.Summary().Calm; calm.For > 0 && w.now-calm.Age > began+time.Second {
				t.Fatalf("seed %d: the shard found calm %v into a dip", seed, w.now-calm.Age-began)
			}
		}
	}
}

func (w *world) restore(r *region, backup []byte) {
	var err error
	if r.Shard, err = shard.Restore(backup); err != nil {
		w.t.Fatal(err)
	}
	r.assignment.Epoch++
	r.assignment.LastRestore = r.assignment.Epoch
	w.failover(r, 0, true)
}

// The operator says that no longer lease was set since the backup.
func TestARestoreDoesNotWaitOutALeaseOfLongAgo(t *testing.T) {
	w := armed(t, 7, static, 300)
	r := w.regions[0]
	for _, lease := range []time.Duration{20 * time.Minute, static.Lease} {
		w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = lease })
		w.run(time.Second)
	}
	backup := r.Snapshot()
	w.run(time.Minute)
	r.assignment.LongestLease = static.Lease
	w.restore(r, backup)
	w.run(time.Second)
	w.until("learning", static.Lease+30*time.Second, func() bool { return !r.Summary().Learning })
}

func TestALieToldAfterARestoreEndsWithTheLearning(t *testing.T) {
	for _, position := range []int{0, 2} {
		for _, frozen := range []bool{false, true} {
			w, l := armedLiar(t, droop(), position)
			r := w.regions[0]
			w.restore(r, r.Snapshot())
			w.run(time.Second)
			l.held = plan.Plan{Version: 1000, Curve: plan.Curve{Watts: 1}}
			w.run(static.Lease+30*time.Second, w.every(time.Second, func() {
				q := claiming(l.held, l.Rating)
				q.Frozen = frozen
				l.ask(q)
			}))
			if s := r.Summary(); !s.Shrunk {
				t.Errorf("a %v, frozen %v: the ceiling is still %v", l.Kind, frozen, s.Ceiling)
			}
		}
	}
}

func storedIn(t *testing.T, out shard.Outcome) (reports []checkin.Report) {
	err := deposit.Read(out.Saved.Data, func(_ checkin.DeviceID, r *checkin.Report) {
		reports = append(reports, *r)
		r.Power = nil // so that it is not reused
	})
	if err != nil {
		t.Fatal(err)
	}
	return reports
}

func TestAReportIsCutToTheRating(t *testing.T) {
	l := newWorld(t, 1, static, 1).liar(0)
	giant := checkin.Report{
		Number: 1, Curve: plan.Curve{Watts: checkin.MaxWatts}, Duration: 10 * time.Second, Energy: 1 << 40,
		Power: []checkin.Breakpoint{{Watts: -checkin.MaxWatts}, {After: time.Second, Watts: checkin.MaxWatts}, {After: time.Hour, Watts: 1}},
	}
	_, out := l.ask(checkin.Request{Reports: []checkin.Report{giant}})
	got := storedIn(t, out)[0]
	want := []checkin.Breakpoint{{Watts: -l.Rating}, {After: time.Second, Watts: l.Rating}}
	if got.Curve.Watts != l.Rating || math.Abs(got.Energy.Joules()-10*float64(l.Rating)) > 10 || !reflect.DeepEqual(got.Power, want) {
		t.Errorf("a home of %d W has stored %+v", l.Rating, got)
	}
}

func TestReportsBeyondTheBoundsAreNotYetSaved(t *testing.T) {
	for name, c := range map[string]struct {
		report checkin.Report
		// In two days it may store so many of these.
		least, most int
	}{
		"bytes": {checkin.Report{Power: make([]checkin.Breakpoint, 64)}, 700, 900},
		"time":  {checkin.Report{Duration: time.Hour}, 47, 48},
	} {
		w := newWorld(t, 1, static, 1)
		l := w.liar(0)
		var stored, saved checkin.ReportNumber
		for range 2 * 24 * 60 {
			w.now += time.Minute
			first, second := c.report, c.report
			first.Number, second.Number = saved+1, saved+2
			reply, out := l.ask(checkin.Request{Reports: []checkin.Report{first, second}})
			stored += checkin.ReportNumber(len(storedIn(t, out)))
			saved = max(saved, reply.Saved)
			if saved != stored {
				t.Fatalf("%s: %d reports are stored, and %d are said to be saved", name, stored, saved)
			}
		}
		if n := int(stored); n < c.least || n > c.most {
			t.Errorf("%s: %d reports were stored, want %d to %d", name, n, c.least, c.most)
		}
	}
}

func TestWrongClocksRefillNoQuota(t *testing.T) {
	w := newWorld(t, 1, static, 1)
	l, r := w.liar(0), w.regions[0]
	var saved checkin.ReportNumber
	fillQuota := func() (stored int) {
		for range 1000 {
			report := checkin.Report{Number: saved + 1, Power: make([]checkin.Breakpoint, 64)}
			reply, out := l.ask(checkin.Request{Reports: []checkin.Report{report}})
			saved = max(saved, reply.Saved)
			stored += len(storedIn(t, out))
		}
		return stored
	}
	if stored := fillQuota(); stored == 0 || stored == 1000 {
		t.Fatalf("%d of 1000 reports were stored at first", stored)
	}

	// The whole cluster restarts, so that nothing but its clocks says how long it was down.
	r.term++
	e := w.stamped(r, shard.Entry{})
	e.Stamp.Leader.Clock++
	e.Time = e.Time.Add(72 * time.Hour)
	r.index++
	r.Apply(r.index, r.term, &e, true)
	if stored := fillQuota(); stored > 0 {
		t.Errorf("%d more reports were stored, though no time has passed", stored)
	}
}

// A replica that is restored from a snapshot before every entry must stay the
// same as one that never is.
func TestLiesDoNotPartTheReplicas(t *testing.T) {
	t.Parallel()
	depth.SkipUnlessLongOrRace(t)
	for seed := range uint64(20) {
		w := newWorld(t, seed, droop(), 6)
		r := w.regions[0]
		for n := range uint32(500) {
			twin, err := shard.Restore(r.Snapshot())
			if err != nil {
				t.Fatal(err)
			}
			w.now += w.upTo(w.upTo(time.Minute))
			w.quiet = w.dice.IntN(4) > 0
			if w.dice.IntN(100) == 0 {
				r.assignment.Epoch++
			}
			var e shard.Entry
			for _, h := range r.homes {
				known, _ := r.Device(h.ID)
				q := w.babble(known)
				q.Number = checkin.NewNumber(n/100, n)
				e.CheckIns = e.CheckIns.Append(h.ID, q.Append(nil))
			}
			e = w.stamped(r, e)
			r.index++
			ours, theirs := r.Apply(r.index, r.term, &e, true), twin.Apply(r.index, r.term, &e, true)
			if !reflect.DeepEqual(ours, theirs) || !bytes.Equal(r.Snapshot(), twin.Snapshot()) || !reflect.DeepEqual(r.Summary(), twin.Summary()) {
				t.Fatalf("seed %d: the replicas part at entry %d", seed, r.index)
			}
		}
	}
}

// babble draws a request from what a device was granted, and from the edges of each field.
func (w *world) babble(d roster.Device) checkin.Request {
	oneIn := func(n int) bool { return w.dice.IntN(n) == 0 }
	plans := []plan.Plan{d.Sent, d.Sent, d.Held, {Version: 1000, Curve: plan.Curve{Watts: 1}}, {Version: 1<<53 - 1, Curve: plan.Curve{Watts: checkin.MaxWatts, Level: 1}}}
	q := claiming(plans[w.dice.IntN(len(plans))], unit.Watts(w.dice.IntN(8000)))
	q.AckOnly, q.Frozen, q.Unanswered = oneIn(4), oneIn(3), oneIn(3)
	q.Calm, q.HeldFor = w.upTo(4*plan.QuietAfter), w.upTo(time.Minute)
	if oneIn(2) {
		q.Holding = plans[w.dice.IntN(len(plans))].Curve
	}
	if oneIn(2) {
		q.Reports = []checkin.Report{{Number: 1 + checkin.ReportNumber(w.dice.IntN(30)), Duration: w.upTo(5 * time.Minute), Energy: 1 << 30}}
	}
	return q
}

// acceptLoss begins the epoch that answers a loss. If earlier is not nil the loss is this shard's, and puts it back to that state.
func (w *world) acceptLoss(r *region, earlier []byte) {
	if earlier == nil {
		r.assignment.Epoch++
	} else {
		lastRestore := r.assignment.LastRestore
		w.restore(r, earlier)
		r.assignment.LastRestore = lastRestore
		r.NoteLoss(1)
		r.assignment.Loss = 1
	}
	w.reorder(r, func(o *directive.Assignment) { o.Hold = true })
	w.run(time.Second)
	w.reorder(r, func(o *directive.Assignment) { o.Hold = false }) // there is no other region to wait for
}

func (r *region) relearnt() bool { return !r.Summary().Learning }

func TestTwoLiarsThatAreHeardFirstDoNotProlongAnAcceptedLoss(t *testing.T) {
	for name, earlier := range map[string]func(*region) []byte{
		"its own":         func(r *region) []byte { return r.Snapshot() },
		"another group's": func(*region) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := armed(t, 1, static, 100)
			r := w.regions[0]
			for _, h := range r.homes[:2] {
				h.horizon = checkin.MaxHorizon
			}
			darken(r.homes[2:], true)
			w.acceptLoss(r, earlier(r))
			w.run(static.Lease / 2)
			darken(r.homes, false)
			w.until("learning", 2*static.Lease, r.relearnt)
		})
	}
}

func TestALossWaitsOutTheLongestLeaseThoughNoHomeTellsOfIt(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	r.assignment.LongestLease = 10 * static.Lease
	darken(r.homes[2:], true)
	w.acceptLoss(r, r.Snapshot())
	said := r.Summary().LearningFor
	if took := w.until("learning", 12*static.Lease, r.relearnt); took < 9*static.Lease || (took-said).Abs() > said/20 {
		t.Errorf("it learnt for %v, and said %v", took, said)
	}
}

// The lost entries had a longer lease, which has been shortened again. The homes that hold it stay away.
func TestAnAcceptedLossAllowsForALeaseThatWasLengthenedAndShortenedAgain(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	earlier := r.Snapshot()
	darken(r.homes[70:], true)
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 20 * time.Minute })
	w.run(time.Minute)
	darken(r.homes, true)
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = static.Lease })
	w.run(time.Minute)
	w.acceptLoss(r, earlier)
	darken(r.homes[70:], false)
	w.staysWithinItsShare(r, 25*time.Minute)
}
