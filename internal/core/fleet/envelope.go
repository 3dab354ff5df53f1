package fleet

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A Widening is one of the homes' envelopes, and the warrant that says so.
type Widening struct {
	warrant.Widening
	Signed warrant.Signed
	// Earlier are the last few before it, the oldest first. Each allows all that those before it do.
	Earlier []warrant.Widening `json:",omitempty"`
}

const keptWidenings = 8

func (w *Widening) withEarlier() []warrant.Widening {
	if w == nil {
		return nil
	}
	all := append(slices.Clone(w.Earlier), w.Widening)
	return all[max(0, len(all)-keptWidenings):]
}

// Widest returns the envelope of a home that has taken the latest widening.
func (c *Config) Widest() plan.Envelope {
	if c.Widening == nil {
		return c.Envelope
	}
	return c.Widening.Apply(c.Envelope)
}

// Band returns the band of such a home, by which events are found.
func (c *Config) Band() plan.Band { return plan.BandOf(c.Widest().Trigger) }

func (c *Config) wideningFor(terms contract.Terms) directive.Widening {
	if c.Widening == nil {
		return directive.Widening{}
	}
	w := directive.Widening{Signed: c.Widening.Signed, Issued: c.Widening.Issued, Needed: terms.Widen(c.Envelope) != c.Envelope}
	for _, earlier := range slices.Backward(c.Widening.Earlier) {
		if e := earlier.Apply(c.Envelope); terms.Widen(e) == e {
			w.Enough = earlier.Issued
		}
	}
	if nearest := min(max(terms.Sustain, c.Envelope.LeastSustain), c.Envelope.LongestSustain()); nearest != terms.Sustain {
		w.Sustain = nearest
	}
	return w
}

func (s *State) widen(signed warrant.Signed) (string, *Refusal) {
	w, err := signed.Widening(s.Config.Keys.Authority)
	e, last := w.Apply(s.Config.Envelope), s.Config.Widening
	switch nominal := s.Config.Band().Nominal(); {
	case err != nil:
		return "", refuse(Invalid, "the widening is refused: %v", err)
	case last != nil && last.Signed == signed:
		return "", nil
	case w.Issued.Sub(s.Time).Abs() > time.Hour || last != nil && w.Issued <= last.Issued:
		return "", refuse(Conflict, "it is dated %v, which is far from now, or before the last widening: set this machine's clock, and try again", w.Issued)
	case last != nil && last.Continuous != 0 && w.Continuous != 0 && w.Continuous != last.Continuous:
		return "", refuse(Conflict, "%v was allowed at %v, and a fleet sells one continuous product: leave %v out", last.Continuous, last.Issued, w.Continuous)
	case last != nil && last.Apply(e) != e:
		return "", refuse(Conflict, "it leaves out what was allowed at %v, and homes cannot be narrowed: name those products too", last.Issued)
	case e.Band().Release() >= nominal:
		return "", refuse(Invalid, "a trigger of %v is no dip on this fleet's %g Hz grid", e.Trigger, nominal.Hz())
	}
	if w.Continuous != 0 {
		if err := contract.CheckContinuous(w.Continuous, e); err != nil {
			return "", refuse(Invalid, "%v", err)
		}
	}
	s.Config = s.Config.next()
	s.Config.Widening = &Widening{w, signed, last.withEarlier()}
	s.Config.Rollout.Revision++
	s.watch(s.Time)
	action := fmt.Sprintf("widened the homes' envelope to a trigger of %v, sustain times of %v to %v, and timed responses of %v", e.Side.Frequency(e.Trigger), e.LeastSustain, e.LongestSustain(), e.Timed)
	if e.Continuous != 0 {
		action += fmt.Sprintf(", and allowed %v", e.Continuous)
	}
	return action, nil
}

// watch tells the books how to find events from a time on, by the envelope and the schedule.
func (s *State) watch(since unit.UTC) {
	since = max(since, s.Meter.PostedUntil()) // that is past, whatever the nodes' clocks say
	var watches settlement.Watches
	for _, from := range append([]unit.UTC{since}, s.Config.Schedule.Edges(since, unit.LastUTC)...) {
		watches = append(watches, settlement.WatchOf(s.Config.Band(), s.Config.Schedule.AsSold().At(from), from))
	}
	if s.Founded == 0 && len(s.Sales.Ledger.Entries) <= 1 {
		watches[0].From = 0 // a recording may be older than the cluster
	}
	s.WatchesUndated = s.Config.Widest().Timed > 0
	s.setWatches(s.Meter.Watches.Then(watches), since)
}

// setWatches takes watches that differ from a time on. A recording may be up to a minute ahead of that, and its events are then
// found again. One that is further ahead shows that the time is wrong.
func (b *Books) setWatches(watches settlement.Watches, since unit.UTC) {
	if trace := b.Meter.Trace; len(trace) > 0 {
		if end := trace[len(trace)-1].At; since < end && end <= since.Add(settlement.MaxAhead) {
			excluding := b.excluding()
			b.Meter.Rewatch(watches, settlement.Span{From: since, To: end}, nil)
			b.carryExclusions(excluding)
		}
	}
	b.Meter.Watches = watches
}

// watchesBy returns the watches, with those from a time on worked out again from the sales, as the evidence dates them.
func (b *Books) watchesBy(clocks timeline.Evidence, since unit.UTC) settlement.Watches {
	if len(b.Sales.Ledger.Entries) == 0 {
		return b.Meter.Watches
	}
	var gaps []contract.Period
	for _, gap := range b.Availability.Gaps {
		gaps = append(gaps, contract.Period{From: gap.From, To: gap.To})
	}
	return b.Meter.Watches.Under(b.Sales.history(clocks).Planned(since, gaps))
}

// dateWatches comes before a live post is taken. Once the meter has read the leader's clock, no wall clock dates the last sales.
func (b *Books) dateWatches(x *Measure) {
	if !b.WatchesUndated || len(x.Trips) == 0 {
		return
	}
	clocks, line := b.Meter.EvidenceWith(x.Run, x.Samples, x.Trips), &b.Sales.Timeline
	if now := line.Map(clocks).Locate(checkin.Moment{Era: line.Era(), Time: line.Now}); now.To <= now.From.Add(2*unit.StepTolerance) {
		b.Meter.Watches, b.WatchesUndated = b.watchesBy(clocks, b.Meter.PostedUntil()), false
	}
}
