package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const tick = 100 * time.Millisecond

var static = contract.Terms{Lease: 120 * time.Second, CheckIn: 20 * time.Second, Sustain: 15 * time.Minute, Fallback: 10}

// A world is some regions of one shard each, with homes that keep to the
// protocol in the plainest way. After every tick it holds each ledger against
// what the homes truly have.
type world struct {
	t       testing.TB
	dice    *rand.Rand
	now     time.Duration
	regions []*region
	// These are of each packet.
	delay           time.Duration
	loss, duplicate float64
	// These are the chances a tick that a home's offer changes, and that it reboots.
	drift, reboot float64
	quiet         bool
	drained       bool // see [world.drain]
	post          []packet
}

type region struct {
	deafTo *region // whose news does not reach it
	apart  bool    // nothing passes between it and the other shards, or the fleet group
	*shard.Shard
	id         shard.ID
	assignment directive.Assignment
	homes      []*home
	cut        bool
	inbox      []packet
	// shrinking excuses a ceiling that is over a new, smaller assignment until it has shrunk.
	shrinking bool

	index, term uint64
	leader      int
	// clocks are the five nodes', each with its own start and rate.
	clocks [5]nodeClock
	// leaderless is when the election under way will end.
	leaderless time.Duration
}

type nodeClock struct {
	process uint64
	offset  time.Duration
	ppm     int64
}

func (c nodeClock) read(now time.Duration) ledger.Reading {
	return ledger.Reading{Clock: c.process, At: unit.Instant(c.offset + now + now/1_000_000*time.Duration(c.ppm))}
}

type home struct {
	roster.Member
	offer          unit.Watts
	plan           plan.Plan
	acked          plan.Version
	horizon        time.Duration
	taken, expires time.Duration
	boot, sequence uint32
	ppm            int64 // how fast its clock runs
	// A void plan was lost in a reboot, but promise 2 goes by its lease. A dark home has no power.
	void, dark     bool
	deaf           bool // no reply reaches it
	lying          bool
	stuck          plan.Curve             // the response that its stuck sensor keeps going
	speaks         func(*checkin.Request) // unless nil, completes each request
	open           []byte
	opened, next   time.Duration
	confirm        bool
	armed, offered float64
}

type packet struct {
	at   time.Duration
	to   *region // nil for a reply
	home *home
	body []byte
}

func newWorld(t testing.TB, seed uint64, terms contract.Terms, sizes ...int) *world {
	w := &world{t: t, dice: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, quiet: true}
	for n, size := range sizes {
		id := shard.ID(n + 1)
		r := &region{Shard: shard.New(id), id: id, term: 1}
		r.assignment = directive.Assignment{Revision: 1, Terms: terms, Share: 750 * unit.Watts(size), Cover: contract.DefaultCover, Devices: size}
		for i := range r.clocks {
			r.clocks[i] = w.newClock()
		}
		applicants := make([]roster.Applicant, size)
		for i := range applicants {
			kind, name := []checkin.Kind{0, 0, 1, 1, 2}[i%5], fmt.Sprint("home-", i)
			applicants[i] = roster.Applicant{ID: checkin.Place(name, []shard.ID{id}), Name: name, Kind: kind, Rating: []unit.Watts{5000, 3000, 7000}[kind]}
			if admission.Judge(terms.Product, admission.Typical(kind)) == admission.Slow {
				applicants[i].Kind = checkin.WaterHeater // so that a line has large steps too
			}
		}
		for _, m := range w.commit(r, shard.Entry{Order: &directive.Order{Enroll: applicants}}).Enrolled {
			h := &home{Member: m, next: w.now + w.upTo(time.Second), ppm: w.newClock().ppm}
			w.redraw(h)
			r.homes = append(r.homes, h)
		}
		w.regions = append(w.regions, r)
	}
	return w
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.dice.Int64N(int64(d) + 1))
}

func (w *world) newClock() nodeClock {
	return nodeClock{process: w.dice.Uint64(), offset: w.upTo(1000 * time.Hour), ppm: w.dice.Int64N(2*plan.DriftPPM) - plan.DriftPPM}
}

// drain halves the batteries' offers for good. Loads must then hold half of each share, even under droop.
func (w *world) drain() *world {
	w.drained = true
	for _, r := range w.regions {
		for _, h := range r.homes {
			if !h.Kind.Switched() {
				h.offer /= 2
			}
		}
	}
	return w
}

func (w *world) redraw(h *home) {
	h.offer = 0
	switch {
	case !h.Kind.Switched():
		if h.offer = unit.Watts(w.dice.IntN(4000)); w.drained {
			h.offer /= 2
		}
	case w.dice.IntN(4) == 0:
		h.offer = h.Rating
	}
}

// failover leaves a region without a leader for a while. A successor that has
// just restarted has no bound on how long that was.
func (w *world) failover(r *region, gap time.Duration, restarted bool) {
	r.term, r.leader, r.leaderless = r.term+1, w.dice.IntN(5), w.now+gap
	if restarted {
		r.clocks[r.leader] = w.newClock()
	}
}

func (w *world) commit(r *region, e shard.Entry) shard.Outcome {
	e = w.stamped(r, e)
	r.index++
	return r.Apply(r.index, r.term, &e, true)
}

// stamped completes an entry, and returns it as a replica would get it: through its bytes.
func (w *world) stamped(r *region, e shard.Entry) shard.Entry {
	e.Stamp = ledger.Stamp{Term: r.term, Leader: r.clocks[r.leader].read(w.now)}
	for _, c := range r.clocks {
		e.Stamp.Heard = append(e.Stamp.Heard, c.read(w.now-w.upTo(200*time.Millisecond)))
	}
	e.Time, e.Assignment = unit.UTC(1_800_000_000_000).Add(w.now), r.assignment
	if w.quiet {
		e.Calm = ledger.Calm{Age: 2 * time.Second, For: plan.QuietAfter}
	}
	decoded, err := shard.DecodeEntry(e.Append(nil))
	if err != nil {
		w.t.Fatal(err)
	}
	return decoded
}

func (w *world) run(d time.Duration, each ...func()) {
	w.t.Helper()
	for end := w.now + d; w.now < end; {
		w.now += tick
		for _, r := range w.regions {
			for _, h := range r.homes {
				w.live(r, h)
			}
		}
		w.deliver()
		for _, r := range w.regions {
			if w.now >= r.leaderless {
				w.serve(r)
				w.audit(r)
			}
		}
		w.auditFleet()
		for _, f := range each {
			f()
		}
	}
}

func (h *home) leased(now time.Duration) plan.Curve {
	if now >= h.expires {
		return plan.Curve{}
	}
	return h.plan.Curve
}

func (h *home) curve(now time.Duration) plan.Curve {
	if h.void {
		return plan.Curve{}
	}
	return h.leased(now)
}

// left is what remains of the lease, by the home's own clock.
func (h *home) left(now time.Duration) time.Duration {
	if h.void {
		return 0
	}
	d := max(h.expires-now, 0)
	return d + d/1_000_000*time.Duration(h.ppm)
}

func (h *home) number() checkin.Number { return checkin.NewNumber(h.boot, h.sequence) }

func (w *world) live(r *region, h *home) {
	h.armed, h.offered = h.armed+float64(h.curve(w.now).Watts), h.offered+float64(h.offer)
	if w.drift > 0 && w.dice.Float64() < w.drift {
		w.redraw(h)
		if h.offer < h.curve(w.now).Watts {
			h.open, h.confirm, h.next = nil, false, w.now
		}
	}
	if w.reboot > 0 && w.dice.Float64() < w.reboot {
		h.boot, h.sequence, h.void, h.open, h.next = h.boot+1, 0, true, nil, w.now+w.upTo(5*time.Second)
	}
	if w.now < h.next || h.dark {
		return
	}
	if h.open == nil || w.now-h.opened >= plan.RequestLife {
		h.sequence++
		q := checkin.Request{
			Number: h.number(), AckOnly: h.confirm && h.left(w.now) > 0, Offer: h.offer,
			Version: h.plan.Version, Curve: h.curve(w.now), Left: h.left(w.now), Horizon: h.horizon,
		}
		if w.quiet {
			q.Calm, q.HeldFor = plan.QuietAfter, w.now-h.taken
		}
		if h.stuck.Watts > 0 {
			q.Frozen, q.Holding, q.Calm = true, h.stuck, 0
		}
		if h.speaks != nil {
			h.speaks(&q)
		}
		h.open, h.opened, h.acked, h.confirm = q.Append(nil), w.now, h.plan.Version, false
	}
	h.next = w.now + time.Second + w.upTo(time.Second)
	if !r.cut {
		w.send(packet{to: r, home: h, body: h.open})
	}
}

func (w *world) send(p packet) {
	if w.dice.Float64() >= w.loss {
		p.at = w.now + w.upTo(w.upTo(w.delay))
		w.post = append(w.post, p)
	}
	if w.duplicate > 0 && w.dice.Float64() < w.duplicate {
		w.send(p)
	}
}

func (w *world) deliver() {
	w.post = slices.DeleteFunc(w.post, func(p packet) bool {
		switch {
		case p.at > w.now:
			return false
		case p.to != nil:
			p.to.inbox = append(p.to.inbox, p)
		default:
			w.receive(p.home, p.body)
		}
		return true
	})
}

func (w *world) receive(h *home, body []byte) {
	var a checkin.Reply
	if err := a.Decode(body); err != nil {
		w.t.Fatal(err)
	}
	if h.deaf || h.open == nil || a.Number != h.number() {
		return
	}
	h.open, h.next = nil, w.now+a.Next
	if a.Plan.Version == 0 {
		return
	}
	if a.Plan.Version <= h.plan.Version {
		w.t.Fatalf("%s holds version %d and was sent %d", h.Name, h.plan.Version, a.Plan.Version)
	}
	lease := a.Plan.Lease - plan.Drift(a.Plan.Lease)
	h.plan, h.expires, h.void = a.Plan, h.opened+lease-lease/1_000_000*time.Duration(h.ppm), false
	h.taken = w.now
	h.confirm = a.Confirm
	if h.confirm {
		h.next = w.now
	}
}

func (w *world) serve(r *region) {
	var e shard.Entry
	for _, p := range r.inbox {
		e.CheckIns = e.CheckIns.Append(p.home.ID, p.body)
	}
	for _, other := range w.regions {
		if r.apart || other.apart {
			continue
		}
		if other == r.deafTo {
			e.Neighbours = append(e.Neighbours, shard.Neighbour{Shard: other.id, Epoch: other.assignment.Epoch, Unheard: true, ShareNow: other.assignment.Share})
		} else if other != r && w.now%(5*tick) == 0 && w.dice.Float64() >= w.loss {
			summary := other.Summary()
			e.Neighbours = append(e.Neighbours, summary.NewsFor(r.id))
		}
	}
	answers := w.commit(r, e).Answers
	for _, p := range r.inbox {
		verdict, body, rest := answers.Next()
		answers = rest
		if verdict <= shard.Repeated && !r.cut {
			w.send(packet{home: p.home, body: body})
		}
	}
	r.inbox = nil
}

// inForce sums the plans that are valid now, at one frequency.
func (w *world) inForce(r *region, f unit.Millihertz) (sum unit.Watts) {
	for _, h := range r.homes {
		sum += h.curve(w.now).At(f)
	}
	return sum
}

// deliverable is the percentage of the region's share that a dip would get now.
func (w *world) deliverable(r *region) float64 {
	var sum unit.Watts
	for _, h := range r.homes {
		sum += min(h.curve(w.now).Watts, h.offer)
	}
	return 100 * float64(sum) / float64(r.assignment.Share)
}

func (w *world) audit(r *region) {
	w.t.Helper()
	s := r.Summary()
	for _, suspect := range s.NamedSuspects {
		if h := r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return h.ID == suspect.ID })]; !h.lying {
			w.t.Fatalf("%v: an honest home is a suspect: %+v", w.now, suspect)
		}
	}
	r.shrinking = r.shrinking && !s.Shrunk
	level := plan.Deepest
	if w.dice.IntN(2) == 0 {
		level = plan.Level(w.dice.IntN(int(plan.Deepest)))
	}
	// The ledger rounds the droop line once, and the homes each round their own.
	truth, rounding := w.inForce(r, level.Frequency()), unit.Watts(len(r.homes))
	if level == plan.Deepest {
		rounding = 0
	}
	var leased unit.Watts
	for _, h := range r.homes {
		leased += h.leased(w.now).At(level.Frequency())
		if h.lying {
			leased += h.Rating // promise 8
		}
	}
	if s.Floor[level] > leased+rounding || truth > s.Ceiling[level]+rounding && !s.Learning {
		w.t.Fatalf("%v, region %d, level %d: floor %d, leased %d, in force %d, ceiling %d", w.now, r.id, level, s.Floor[level], leased, truth, s.Ceiling[level])
	}
	limit := plan.Curve{Watts: (r.assignment.Share - s.Lent + s.Borrowed).Percent(contract.CeilingPercent)}
	if r.assignment.Terms.Product == contract.Droop {
		limit.Shape = plan.Line
	}
	if most := limit.At(level.Frequency()); truth > most+rounding && !r.shrinking {
		w.t.Fatalf("%v, region %d, level %d: %d W in force, over the limit of %d W", w.now, r.id, level, truth, most)
	}
}

func (w *world) auditFleet() {
	var inForce, sold unit.Watts
	for _, r := range w.regions {
		if r.shrinking {
			return
		}
		inForce, sold = inForce+w.inForce(r, plan.Full), sold+r.assignment.Share
	}
	if inForce > sold.Percent(contract.CeilingPercent) {
		w.t.Fatalf("%v: %d W in force against a contract of %d W", w.now, inForce, sold)
	}
}

// reorder gives a region a new assignment, which its plans may take a while to fit.
func (w *world) reorder(r *region, change func(*directive.Assignment)) {
	change(&r.assignment)
	r.assignment.LongestLease = max(r.assignment.LongestLease, r.assignment.Terms.Lease) // the narrowest envelope that allows it
	r.assignment.Revision++
	r.shrinking = true
}

// until runs until done, and returns how long that took.
func (w *world) until(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !done() {
		w.run(tick)
		if w.now-start > limit {
			w.t.Fatalf("%s: not within %v", what, limit)
		}
	}
	return w.now - start
}

func (r *region) floor() float64 {
	return 100 * float64(r.Summary().Floor[plan.Deepest]) / float64(r.assignment.Share)
}
