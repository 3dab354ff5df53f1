package shard

import (
	"slices"

	"prearm/internal/core/directive"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Calm in one band says nothing of responses that end higher up. So a shard takes evidence only of the highest band in which
// any of its homes may be responding (promise 5), and asks its homes about no higher one, where calm is rarer.

// A watch is a band in which a response may begin until a moment on the slow clock.
type watch struct {
	band  plan.Band
	until unit.Instant
}

// band returns the band of which the shard needs evidence.
func (s *Shard) band() plan.Band {
	band := s.assignment.Terms.Product.Rules.Band()
	if s.ledger.Learning() || s.ledger.Hidden > 0 { // plans that it never saw may be of any product
		band = max(band, s.assignment.Band)
	}
	for _, w := range s.calm.watches {
		band = max(band, w.band)
	}
	return band
}

// watchUntil keeps the shard to a band, at the least, until every response is over that began by a moment.
func (s *Shard) watchUntil(band plan.Band, until unit.Instant) {
	for i := range s.calm.watches {
		if w := &s.calm.watches[i]; w.band == band {
			w.until = max(w.until, until)
			return
		}
	}
	s.calm.watches = append(s.calm.watches, watch{band, until})
}

// watchPlans is watchUntil the end of any plan that is valid now.
func (s *Shard) watchPlans(band plan.Band) {
	s.watchUntil(band, s.ledger.Now.Slow.Add(s.ledger.LongestLease()))
}

// watchDevice allows for all that a device may do with the plan that it has just been sent.
func (s *Shard) watchDevice(q *checkin.Request, sent plan.Curve) {
	switch o := &s.assignment; {
	case sent.Watts > 0 && sent.Rules.Band() > o.Terms.Product.Rules.Band():
		s.watchPlans(o.Band) // not the curve's own: after a restore a device can name any, and so lengthen the list
	case !q.OwnRelease && !q.Telemetry.Given && !q.AckOnly: // it has the basic protocol
		s.watchPlans(plan.UsualBand)
	}
}

// endWatches drops those whose responses are over.
func (s *Shard) endWatches() {
	s.calm.watches = slices.DeleteFunc(s.calm.watches, func(w watch) bool { return s.ledger.Over(w.until) })
}

// turnWatches comes before a new assignment is taken.
func (s *Shard) turnWatches(next *directive.Assignment) {
	if old := &s.assignment; old.Revision != 0 && old.Terms.Product.Rules.Band() > next.Terms.Product.Rules.Band() {
		s.watchPlans(old.Terms.Product.Rules.Band())
	}
	if old := &s.assignment.Test; old.Start != next.Test.Start {
		s.calm.earlierTestsEnd = max(s.calm.earlierTestsEnd, old.End)
	}
	if next.Band < s.assignment.Band { // as after an upgrade, when the fleet's band was not known
		for i := range s.calm.watches {
			s.calm.watches[i].band = min(s.calm.watches[i].band, next.Band)
		}
	}
}

// calmBand returns the highest band in which a device that says that the grid is calm, or at rest, has surely looked.
func (s *Shard) calmBand(q *checkin.Request, stated plan.Band) (band plan.Band, ok bool) {
	switch {
	case q.Telemetry.Side != s.assignment.Terms.Product.Side:
		return 0, false
	case q.OwnRelease:
		return stated, true
	case !q.Telemetry.Given:
		return plan.UsualBand, true
	case s.lacksWidening(q):
		return s.assignment.FirstBand, true
	default:
		return s.assignment.Band, true
	}
}

// askToWatch adds to a reply the band that the device is to watch, unless that is the fleet's.
func (s *Shard) askToWatch(reply *checkin.Reply) {
	if band := s.band(); s.request.OwnRelease && band < s.assignment.Band {
		reply.Watch = band.Trigger()
	}
}

func appendWatch(b []byte, w watch) []byte { return wire.Int(appendBand(b, w.band), w.until) }

func readWatch(r *wire.Reader) watch { return watch{readBand(r), unit.Instant(r.Int())} }

func appendBand(b []byte, band plan.Band) []byte { return wire.Int(b, int(band)) }

func readBand(r *wire.Reader) plan.Band { return plan.Band(r.Int()) }
