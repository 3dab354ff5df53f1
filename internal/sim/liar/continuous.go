package liar

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// These are the lies about a continuous product. Only a home that offers one tells them, so no other's dice or packets change.

// A continuousGrant is the newest that a liar was sent.
type continuousGrant struct {
	plan.Continuous
	version checkin.Number
	at      unit.UTC
}

// continuousLies go with the strategies of these names.
var continuousLies = map[string]func(*Liar, *checkin.Request){
	"invent_plan":       (*Liar).inventContinuous,
	"inflate_grant":     (*Liar).inflateContinuous,
	"never_acknowledge": (*Liar).disownContinuous,
	"flap_offer":        (*Liar).flapContinuous,
	"report_giants":     (*Liar).traceGiants,
	"fill_disks":        (*Liar).floodTallies,
	"stay_in_bounds":    (*Liar).tallyPerfectly,
}

// forgeContinuous acknowledges the newest grant, and then lies as a strategy does.
func (l *Liar) forgeContinuous(strategy string, q *checkin.Request) {
	s, g := &q.Continuous, &l.continuous
	if s.Product == 0 {
		return
	}
	s.Version, s.Watts, s.Left = 0, 0, 0
	if left := g.Lease - l.now.Sub(g.at); left > 0 {
		s.Version, s.Watts, s.Left = g.version, g.Watts, left
	}
	if lie := continuousLies[strategy]; lie != nil {
		lie(l, q)
	}
}

// inventContinuous names a plan that was never granted.
func (l *Liar) inventContinuous(q *checkin.Request) {
	s := &q.Continuous
	s.Version, s.Watts, s.Left = max(q.Number-1, 1), pick(l, l.config.Rating, checkin.MaxWatts), plan.LongestContinuousLease
	s.Offer = s.Watts
}

// inflateContinuous names a true plan with more watts and for longer, and offers more than it has.
func (l *Liar) inflateContinuous(q *checkin.Request) {
	s := &q.Continuous
	if s.Offer, s.Reach = checkin.MaxWatts, checkin.MaxWatts; s.Version != 0 {
		s.Watts, s.Left = l.config.Rating, plan.LongestContinuousLease
	}
}

// disownContinuous takes every plan, and names none.
func (l *Liar) disownContinuous(q *checkin.Request) {
	q.Continuous = checkin.ContinuousState{Product: q.Continuous.Product, Offer: l.config.Rating, Reach: l.config.Rating}
}

// flapContinuous makes the shard move shares to and fro.
func (l *Liar) flapContinuous(q *checkin.Request) {
	s := &q.Continuous
	if s.Offer, s.Reach = 0, 0; s.Watts == 0 {
		s.Offer, s.Reach = l.config.Rating, l.config.Rating
	}
}

// traceGiants sends the same seconds again and again, with megawatts in them.
func (l *Liar) traceGiants(q *checkin.Request) {
	second := checkin.TraceSecond{Draw: pick(l, checkin.MaxWatts, -checkin.MaxWatts), Share: pick(l, l.config.Rating, checkin.MaxWatts)}
	from := checkin.Moment{Era: l.era, Time: max(l.now.Add(-20*time.Second), 0) / 1000 * 1000}
	q.Trace, _ = checkin.NewTrace(from, slices.Values(slices.Repeat([]checkin.TraceSecond{second}, 20)), 100)
}

// floodTallies sends new tallies of the last quarter-hour in each request, in the hope of being paid for every one.
func (l *Liar) floodTallies(q *checkin.Request) {
	from := checkin.Moment{Era: l.era, Time: max(plan.QuarterOf(l.now).Add(-plan.Quarter), 0)}
	l.tally++
	q.Tallies = []checkin.Tally{{Number: l.tally, From: from, Length: plan.Quarter, Means: checkin.Means{Offered: l.config.Rating, Held: l.config.Rating}}}
}

// tallyPerfectly offers its whole rating, and says that it gave just what the line asked for.
func (l *Liar) tallyPerfectly(q *checkin.Request) {
	q.Continuous.Offer, q.Continuous.Reach, q.Tallies = l.config.Rating, l.config.Rating, slices.Clone(q.Tallies)
	for i := range q.Tallies {
		t := &q.Tallies[i]
		t.Offered, t.Up, t.Down, t.Error = l.config.Rating, t.OwedUp, t.OwedDown, 0
	}
}
