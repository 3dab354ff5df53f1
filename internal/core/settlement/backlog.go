package settlement

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file sees that each dip which a meter kept, while another posted, is stated once and with its length (promise 10).

const (
	// dipMargin is how much calm goes with a dip that is fitted in. It is enough to show that the event is over.
	dipMargin = mergeGap + maxStep
	// maxFitted bounds the dips that are fitted in for one post, and maxCompared the events that it is compared with.
	maxFitted, maxCompared = 32, 1024
)

// A backlog is a post that holds whole dips, from a meter that another took over from. Its clock never jumped,
// so it is the measure of what truly came when, however many clocks have dated the trace meanwhile.
type backlog struct {
	run     timeline.RunID
	samples Trace
	trips   []timeline.Tie
	now     unit.UTC

	// dips includes one that is not over. That is not fitted in, since later posts would go on by another clock.
	dips []Event
	// Another sound meter must have been in a stay during sure, and can have been in one only during possible.
	sure, possible []Span
	// since is the earliest time on the trace that can have to do with it.
	since unit.UTC
	// ahead says how far its clock is ahead of each that has dated the trace since then.
	ahead map[timeline.RunID]unit.UTC
}

// backlogOf reports whether a post is a backlog. It is none if the nodes' clocks do not connect it to all of the trace round it.
func (m *Meter) backlogOf(run timeline.RunID, samples Trace, trips []timeline.Tie, now unit.UTC) (backlog, bool) {
	b := backlog{run: run, samples: samples, trips: trips, now: now, ahead: map[timeline.RunID]unit.UTC{run: 0}}
	for _, part := range samples.runs() {
		b.dips = append(b.dips, slices.DeleteFunc(stays(part), func(e Event) bool { return e.Crossing == 0 })...)
	}
	if !slices.ContainsFunc(b.dips, func(e Event) bool { return e.Over }) || !m.hasTaken(run.Boot) {
		return b, false
	}
	b.since = samples[0].At.Add(-2 * maxAhead)
	takenOver := false
	for _, r := range m.Runs {
		if r.To < b.since {
			continue
		}
		if _, known := b.ahead[r.ID]; !known {
			if b.ahead[r.ID], known = m.ahead(run, r.ID, trips); !known {
				return b, false
			}
		}
		takenOver = takenOver || r.ID.Boot != run.Boot && r.To+b.ahead[r.ID] > samples[0].At
	}
	tame := samples.tamed()
	b.sure = union(tame.below(plan.Release-levelMargin), mergeGap-timeMargin)
	b.possible = union(tame.below(plan.Release+levelMargin), mergeGap+timeMargin)
	_, live := m.trueEvents(b)
	return b, takenOver && live && !anyMeets(m.Replaced, Span{b.since, LastTime})
}

// hasTaken reports whether a boot has posted before. Only such a meter sets aside a dip that stays refused, and goes on.
func (m *Meter) hasTaken(boot uint64) bool {
	return slices.ContainsFunc(m.Runs, func(r Run) bool { return r.ID.Boot == boot }) ||
		slices.ContainsFunc(m.Ties, func(t timeline.Tie) bool { return t.Boot == boot })
}

// addBacklog takes a backlog as it was posted, if each of its dips is then stated rightly. Otherwise it fits in those that
// are not. If an event is over maxStep out either way, it returns ErrRepeats and changes nothing, so the meter keeps its recording.
func (m *Meter) addBacklog(b backlog) error {
	posted := m.clone()
	taken := posted.addAsPosted(b.run, b.samples, b.trips, b.now) == nil
	if taken && len(posted.misstated(b, alike)) == 0 {
		*m = posted
		return nil
	}
	fitted := m.clone()
	err := fitted.addFitted(b)
	switch {
	case err == nil:
		*m = fitted
	case taken && len(posted.misstated(b, maxStep)) == 0:
		*m = posted
	default:
		return err
	}
	return nil
}

// addFitted fits in a backlog's dips, and then takes the rest as it was posted. After an error m is of no use.
func (m *Meter) addFitted(b backlog) error {
	// Dips that are events already go first, since they cannot move.
	seen, _ := m.trueEvents(b)
	var begun, missing []Event
	for _, dip := range m.misstated(b, alike) {
		switch {
		case !dip.Over:
		case slices.ContainsFunc(seen, func(s trueEvent) bool { return s.of(dip) }):
			begun = append(begun, dip)
		default:
			missing = append(missing, dip)
		}
	}
	wrong := slices.Concat(begun, missing)
	wrong = wrong[:min(len(wrong), maxFitted)]
	for _, dip := range wrong {
		if s, found := m.disputed(b, dip); found {
			return fmt.Errorf("%w, or a sensor is faulty: its %.3f Hz at %v contradicts what was posted of the same moment", ErrRepeats, s.Frequency.Hz(), s.At)
		}
	}
	for _, dip := range wrong {
		m.fit(b, dip)
	}
	rest := b.withoutDips()
	if err := m.addAsPosted(b.run, rest, b.trips, b.now); err != nil {
		if slices.ContainsFunc(rest, func(s Sample) bool { return s.Frequency <= plan.Trigger }) {
			return err
		}
		m.addTrips(b.run, b.trips)
	}
	if wrong := m.misstated(b, maxStep); len(wrong) > 0 {
		return fmt.Errorf("%w, or another meter's was wrong, and left no room to state the dip at %v once and with its length", ErrRepeats, wrong[0].Crossing)
	}
	return nil
}

// disputed returns a sample of a dip that is far from all that the trace has within maxStep of the same true moment.
// One of the two sensors is then faulty, and only the operator can say which.
func (m *Meter) disputed(b backlog, dip Event) (Sample, bool) {
	samples := b.samples.during(dip.stay().widened(maxStep)).tamed().during(dip.stay())
	for _, r := range m.Runs {
		ahead, known := b.ahead[r.ID]
		if !known || r.To < b.since {
			continue
		}
		for _, s := range samples.during(Span{r.From + ahead, r.To + ahead}) {
			round := Span{s.At - ahead, s.At - ahead}.widened(maxStep)
			if r.covers(round) && !anyMeets(m.Silences, round) && s.farFrom(m.Trace.Around(round)) {
				return s, true
			}
		}
	}
	return Sample{}, false
}

// farFrom reports whether no sound meter could have read a sample where another posted those of round.
// If none of those was kept, frequency was above plan.Trigger.
func (s Sample) farFrom(round Trace) bool {
	if len(round) == 0 {
		return s.Frequency < plan.Trigger-depthMargin
	}
	return !slices.ContainsFunc(round, func(other Sample) bool { return other.Frequency <= s.Frequency+maxDisagreement }) ||
		!slices.ContainsFunc(round, func(other Sample) bool { return other.Frequency >= s.Frequency-maxDisagreement })
}

// withoutDips returns the samples that are in no dip which is over.
func (b backlog) withoutDips() Trace {
	return slices.DeleteFunc(slices.Clone(b.samples), func(s Sample) bool {
		in := meeting(b.dips, s.span())
		return len(in) > 0 && in[0].Over
	})
}

// clone returns a copy that can take in live samples, and leave m as it is.
func (m *Meter) clone() Meter {
	c := *m
	c.Trace, c.Runs, c.Ties = slices.Clone(m.Trace), slices.Clone(m.Runs), slices.Clone(m.Ties)
	c.Known, c.Silences = slices.Clone(m.Known), slices.Clone(m.Silences)
	c.Events, c.NearMisses = slices.Clone(m.Events), slices.Clone(m.NearMisses)
	return c
}

// A trueEvent is an event as a backlog's clock would have dated it.
type trueEvent struct {
	Event
	// lows reaches from its first sample to its last on the trace, and truly does so by the backlog's clock.
	lows, truly Span
	// clock dated the first.
	clock timeline.RunID
}

// trueEvents returns those of the events that a backlog may show. It reports whether live meters posted them all, and they are few enough.
func (m *Meter) trueEvents(b backlog) (seen []trueEvent, live bool) {
	events := m.EventsMeeting(Span{b.since, LastTime})
	if len(events) > maxCompared {
		return nil, false
	}
	for _, e := range events {
		lows := m.Trace.during(e.stay()).withoutCalmEnds()
		if len(lows) == 0 {
			return nil, false
		}
		s := trueEvent{Event: e, lows: lows.span()}
		s.clock = m.clockAt(s.lows.From)
		first, began := b.ahead[s.clock]
		last, ended := b.ahead[m.clockAt(s.lows.To)]
		if !began || !ended {
			return nil, false
		}
		s.truly = Span{s.lows.From + first, s.lows.To + last}
		seen = append(seen, s)
	}
	return seen, true
}

func (tr Trace) withoutCalmEnds() Trace {
	for len(tr) > 0 && !tr[0].low() {
		tr = tr[1:]
	}
	for len(tr) > 0 && !tr[len(tr)-1].low() {
		tr = tr[:len(tr)-1]
	}
	return tr
}

// clockAt returns the ID of the run that holds a time, or zero.
func (m *Meter) clockAt(t unit.UTC) timeline.RunID {
	if from, to := bounds(m.Runs, Span{t, t}, func(r Run) Span { return r.Span }); from < to {
		return m.Runs[from].ID
	}
	return timeline.RunID{}
}

// of reports whether the event has some of a dip.
func (s trueEvent) of(dip Event) bool { return s.truly.meets(dip.stay().widened(alike)) }

// misstated returns the backlog's dips that are no event, or several, or one that is out by more than slack.
func (m *Meter) misstated(b backlog, slack time.Duration) []Event {
	seen, live := m.trueEvents(b)
	return slices.DeleteFunc(slices.Clone(b.dips), func(dip Event) bool { return live && b.isStated(dip, seen, slack) })
}

func (b backlog) isStated(dip Event, seen []trueEvent, slack time.Duration) bool {
	var stated []Span
	for _, s := range seen {
		if !s.of(dip) {
			continue
		}
		// An end that lies in a silence is stated beyond the samples.
		whole := Span{s.truly.From - (s.lows.From - s.Start), s.truly.To + (s.End - s.lows.To)}
		if (s.lows.length()-s.truly.length()).Abs() > slack || !b.allowed(s, dip).widened(slack).covers(whole) {
			return false
		}
		stated = append(stated, s.truly)
	}
	for _, sure := range spansMeeting(b.sure, dip.stay()) {
		showing := slices.DeleteFunc(slices.Clone(stated), func(s Span) bool { return !s.widened(alike).meets(sure) })
		if len(showing) > 1 || len(showing) == 1 && !showing[0].widened(slack).covers(sure) || len(showing) == 0 && sure.Holds(dip.Crossing) {
			return false
		}
	}
	return len(stated) > 0
}

// allowed returns the times that an event of a dip may truly take. It may go on from an earlier post, or past this one.
func (b backlog) allowed(s trueEvent, dip Event) Span {
	round := dip.stay()
	for _, s := range spansMeeting(b.possible, round) {
		round = round.Hull(s)
	}
	if b.lacksStartOf(s) && round.From.Sub(b.samples[0].At) <= mergeGap {
		round.From = 0
	}
	if !dip.Over {
		round.To = LastTime
	}
	return round
}

func (b backlog) lacksStartOf(s trueEvent) bool { return s.truly.From < b.samples[0].At }

// fit puts the whole of a dip on the trace, by the first clock that has room for it. It tries that of
// the part which is there already, then the backlog's own, and then those that differ least from it.
func (m *Meter) fit(b backlog, dip Event) {
	seen, _ := m.trueEvents(b)
	clocks := slices.SortedFunc(maps.Keys(b.ahead), b.nearerClock)
	if i := slices.IndexFunc(seen, func(s trueEvent) bool { return s.of(dip) }); i >= 0 {
		clocks = slices.Insert(clocks, 0, seen[i].clock)
	}
	for _, clock := range clocks {
		if room, found := m.roomFor(b, dip, b.ahead[clock], seen); found {
			m.overwrite(clock, b.samples.during(Span{room.From + b.ahead[clock], room.To + b.ahead[clock]}).shifted(-b.ahead[clock]))
			return
		}
	}
}

// nearerClock puts the backlog's own clock first. No two compare as equal, since every node must choose the same.
func (b backlog) nearerClock(x, y timeline.RunID) int {
	rank := func(id timeline.RunID) []int64 {
		differs := int64(max(b.ahead[id], -b.ahead[id]))
		if id == b.run {
			differs = -1
		}
		return []int64{differs, int64(id.Boot), int64(id.Stepped)}
	}
	return slices.Compare(rank(x), rank(y))
}

// roomFor returns the span that a dip and the calm round it would take, by a clock that the backlog's is ahead of.
// Only calm and that dip's own samples give way, so no event moves, and the runs stay in their true order round it.
func (m *Meter) roomFor(b backlog, dip Event, ahead unit.UTC, seen []trueEvent) (room Span, found bool) {
	stay := Span{dip.Start - ahead, dip.End - ahead}
	room = stay.widened(dipMargin)
	keepClear := func(other Span) {
		if other.To < stay.From {
			room.From = max(room.From, other.To.Add(maxStep))
		} else {
			room.To = min(room.To, other.From.Add(-maxStep))
		}
	}
	for _, s := range b.samples.during(dip.stay().widened(dipMargin + maxStep)).tamed() {
		if s.low() && !dip.stay().Holds(s.At) {
			keepClear(Span{s.At - ahead, s.At - ahead})
		}
	}
	for _, s := range seen {
		switch {
		case s.of(dip):
			moves := !s.lows.meets(stay.widened(alike)) || b.lacksStartOf(s) && ahead != b.ahead[s.clock]
			if moves || !b.allowed(s, dip).widened(maxStep).covers(s.truly) {
				return room, false
			}
		case s.lows.meets(stay.widened(mergeGap)):
			return room, false
		default:
			keepClear(s.lows)
		}
	}
	outOfOrder := func(r Run) bool {
		lead := b.ahead[r.ID]
		late := r.From < room.From && min(r.To, room.From)+lead > dip.Start.Add(alike)
		early := r.To > room.To && max(r.From, room.To)+lead < dip.End.Add(-alike)
		return r.To >= b.since && r.ID != b.run && (late || early)
	}
	if slices.ContainsFunc(m.Runs, outOfOrder) {
		return room, false
	}
	closed := slices.ContainsFunc(m.Near(room), func(e Event) bool { return e.Closed })
	return room, !closed && room.covers(stay) && Span{b.since, b.now.Add(maxAhead)}.covers(room)
}

// overwrite puts samples that one clock dated in the place of all that the trace has of their time.
func (m *Meter) overwrite(clock timeline.RunID, samples Trace) {
	m.vacate(samples.span())
	m.fill(clock, samples)
	m.dropSpareRun()
}

// vacate takes a span out of the trace and the runs. The caller must review the events there.
func (m *Meter) vacate(over Span) {
	from, to := m.Trace.within(over)
	m.Trace = slices.Delete(m.Trace, from, to)
	var runs []Run
	for _, r := range m.Runs {
		for _, part := range without([]Span{r.Span}, over) {
			left := r.Left.overlap(part)
			if left.From > left.To {
				left = Span{}
			}
			runs = append(runs, Run{r.ID, part, left})
		}
	}
	m.Runs = runs
}

// dropSpareRun keeps to maxRuns, after one was cut in two.
func (m *Meter) dropSpareRun() {
	if len(m.Runs) > maxRuns {
		i := m.leastNeededRun()
		m.Runs = slices.Delete(m.Runs, i, i+1)
	}
}
