package fleet

import (
	"fmt"

	"prearm/internal/core/directive"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// MaxTestShare is the most that a region may have to deliver in a test. It is Sweden's limit.
const MaxTestShare = 70 * unit.Megawatt

// A Test is the last prequalification test that was ordered. There is one at a time.
// One that was stopped has no warrant, but keeps its end: a home that is cut off plays on until then (promise 5).
type Test struct {
	Signed     warrant.Signed
	Region     string
	Start, End unit.UTC
	// StoppedEnd is the latest end of the region's earlier tests, if one that was stopped would have outlasted this.
	StoppedEnd unit.UTC `json:",omitempty"`
}

// lastEnd returns when no home can be playing this test, or an earlier one.
func (t *Test) lastEnd() unit.UTC { return max(t.End, t.StoppedEnd) }

// Pending reports whether the test is being played, or is still to be, and was not stopped.
func (t *Test) Pending(now unit.UTC) bool { return t != nil && t.Signed != "" && now < t.End }

// Stopped reports whether the test that was to be played between two times is known to have been stopped: it is
// this one, and has no warrant, or this one has taken its place.
func (t *Test) Stopped(start, end unit.UTC) bool {
	return t != nil && (t.Start == start && t.Signed == "" || start < t.Start && t.Start < end)
}

// forRegion returns what a region's shards are told.
func (t *Test) forRegion(region string) directive.Test {
	if t == nil || t.Region != region {
		return directive.Test{}
	}
	return directive.Test{Signed: t.Signed, Start: t.Start, End: t.lastEnd()}
}

func (s *State) orderTest(signed warrant.Signed, name string) (string, *Refusal) {
	test, err := signed.Test(s.Config.Keys.Authority)
	if err != nil {
		return "", refuse(Invalid, "the test is refused: %v", err)
	}
	region, known := s.Config.Topology.Region(name)
	terms, share, last := s.Config.Rollout.Ordered.Terms, s.Config.Rollout.Limit[name], s.Config.Test
	for _, t := range append(s.Config.Schedule.Edges(s.Time, test.End()), s.Time) {
		share = max(share, s.Config.Schedule.At(t).Shares[name])
	}
	var continuous unit.Watts // which follows any test's signal
	for _, sale := range s.Config.Continuous.In(name) {
		if sale.From < test.End() && sale.To > s.Time {
			continuous = max(continuous, sale.Share)
		}
	}
	if share += continuous; test.Continuous {
		share = continuous
	}
	switch notice := test.Start.Sub(s.Time); {
	case last != nil && last.Signed == signed:
		return "", nil
	case !known:
		return "", refuse(Invalid, "unknown region %q: the regions are %q", name, s.Config.Regions())
	case last.Pending(s.Time):
		return "", refuse(Conflict, "%s is being tested until %v: wait, or run prearm prequalify stop", last.Region, last.End)
	case notice < terms.LongestInterval() || notice > warrant.MaxNotice:
		return "", refuse(Invalid, "it starts in %v: every home must first check in, so give %v to %v", notice, terms.LongestInterval(), warrant.MaxNotice)
	case share > MaxTestShare:
		return "", refuse(Conflict, "%s has a share of %g MW, and a test would disturb the grid: lower it to %g MW or less", region.Name, share.MW(), MaxTestShare.MW())
	case last != nil && last.Region != region.Name && s.Time <= last.lastEnd().Add(directive.TestMargin):
		return "", refuse(Conflict, "the homes in %s may be responding to their test until %v: wait until then", last.Region, last.lastEnd().Add(directive.TestMargin))
	}
	next := &Test{Signed: signed, Region: region.Name, Start: test.Start, End: test.End()}
	if last != nil && last.lastEnd() > next.End {
		next.StoppedEnd = last.lastEnd()
	}
	s.setTest(next)
	return fmt.Sprintf("ordered a test of %s, from %v to %v, with up to %d W from each home", region.Name, test.Start, test.End(), test.MostWatts), nil
}

func (s *State) stopTest() string {
	last := s.Config.Test
	if !last.Pending(s.Time) {
		return ""
	}
	s.setTest(&Test{Region: last.Region, Start: last.Start, End: last.lastEnd()})
	return fmt.Sprintf("stopped the test of %s that began, or was to begin, at %v", last.Region, last.Start)
}

func (s *State) setTest(test *Test) {
	s.Config = s.Config.next()
	s.Config.Test = test
	s.Config.Rollout.Revision++
}
