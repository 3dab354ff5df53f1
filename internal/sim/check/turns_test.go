package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"prearm/internal/sim/history"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Beside FCR-D, an activation lasts while frequency rests at 49.9 Hz. One home's own product releases it, and it then
// answers none of the dips that come every 30 s.
func TestLaterDipsDoNotKeepLoadOffPastItsSustainTime(t *testing.T) {
	for name, c := range map[string]struct {
		manner         plan.Manner
		released, back float64
		late           bool
	}{
		"a timed load is back 75 s after its time": {plan.Timed, 41.2, 116, false},
		"or 78 s":              {plan.Timed, 41.2, 119, true},
		"so is a latched one":  {plan.Follow, 19.5, 116, false},
		"or it is as late too": {plan.Follow, 19.5, 119, true},
	} {
		s := faultless()
		s.run.Duration = after(130)
		s.run.Frequency[4].Hz = 49.9
		for _, dip := range []float64{45, 75, 105} {
			for i, hz := range []float64{49.9, 49.6, 49.9} {
				s.run.Frequency = append(s.run.Frequency, history.Point{At: after(dip + float64(i)/2), Hz: hz})
			}
		}
		s.run.Products = []history.Product{
			{Trigger: 49.8, Release: 49.85, Manner: map[plan.Manner]string{plan.Timed: "timed", plan.Follow: "latch"}[c.manner], Endurance: 30},
			{Trigger: 49.9, Full: 49.5, Release: 49.95, Manner: "follow"},
		}
		s.run.Regions = append(s.run.Regions, history.Region{Name: "south"})
		for i := range s.calls {
			s.calls[i].Regions = append(s.calls[i].Regions, history.Capacity{Region: "south"})
		}
		h, curve := s.homes[0], kilowatt
		curve.Rules, _ = plan.NewRules(49_800, 49_500, 49_850, c.manner)
		h.arm(curve, 120)
		h.facts["ended"], h.facts["restored"] = fact{c.released, (*history.Lane).Released}, power(c.back, 0)
		if got := s.judge(t).Promises.Owner; (got.Broken > 0) != c.late {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// A response of 6 s is released by its own product, a little before its activation ends. Its load is still off in the next dip.
func TestLoadThatStaysOffThroughSeveralTurnsIsDueAtItsOwnMoment(t *testing.T) {
	for name, c := range map[string]struct {
		between  bool
		restored float64
		late     bool
	}{
		"it is back 75 s after its time": {false, 93, false},
		"or 77 s":                        {false, 94.2, true},
		"it had been back in between":    {true, 93, true},
		"and was then back within 45 s":  {true, 80, false},
	} {
		s := faultless()
		s.run.Duration, s.run.Sustain = after(100), after(6)
		secondDipSoon(s, 3)
		h := s.homes[0]
		h.facts["released"] = fact{19.2, (*history.Lane).Released}
		if !c.between {
			delete(h.facts, "restored")
			delete(h.facts, "full 2")
		}
		h.move("restored 2", c.restored)
		got := s.judge(t).Promises.Owner
		if late := slices.ContainsFunc(got.Examples, func(e string) bool { return strings.Contains(e, "had not been handed back") }); late != c.late {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// One home's response is of a product that lasts for 3 s or 30 s. After 5 s of the dip it says that this is over, and begins another.
func TestOnlyAResponseThatHasServedItsTimeIsFollowedUnderALongerPlan(t *testing.T) {
	for name, c := range map[string]struct {
		endurance float64
		longer    bool
		broken    bool
	}{"it has, and holds one": {3, true, false}, "it has not": {30, true, true}, "it holds none": {3, false, true}} {
		s := faultless()
		s.run.Products = []history.Product{{Trigger: 49.8, Release: 49.85, Manner: "timed", Endurance: c.endurance}}
		h, timed := s.homes[0], kilowatt
		timed.Rules, _ = plan.NewRules(49_800, 49_500, 49_850, plan.Timed)
		h.arm(timed, 120)
		if c.longer {
			s.run.Changes = []history.Change{{At: after(12), Shares: []unit.Watts{100_000}}}
			h.facts["asks"], h.facts["longer grant"], h.facts["longer plan"] = sent(13, 9, 10), got(13.1, granting(9, 11, kilowatt, 120)), holds(13.101, 11, kilowatt)
		}
		h.facts["released"] = fact{16.1, (*history.Lane).Released}
		if got := s.judge(t).Promises.Act; strings.Contains(fmt.Sprint(got), "released") != c.broken {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// One home's response must last for 30 s. It reads its release after 8 s, and records that before its setpoint of the same reading.
func TestOnlyALimitOfTheSameReadingLetsARunningTimedResponseBeReleased(t *testing.T) {
	for name, c := range map[string]struct {
		limited float64
		broken  bool
	}{"its owner opts out with that reading": {19.25, false}, "50 ms before": {19.2, true}, "50 ms after": {19.3, true}} {
		s := faultless()
		s.run.Products = []history.Product{{Trigger: 49.8, Release: 49.85, Manner: "timed", Endurance: 30}}
		h, timed := s.homes[0], kilowatt
		timed.Rules, _ = plan.NewRules(49_800, 49_500, 49_850, plan.Timed)
		h.arm(timed, 120)
		reading := []fact{{19.25, (*history.Lane).Released}, power(19.25, 0)}
		if optOut := limited(c.limited, history.OptOut); optOut.at == 19.25 {
			reading = slices.Insert(reading, 0, optOut)
		} else {
			h.facts["opts out"] = optOut
		}
		h.facts["ended"] = fact{19.25, func(l *history.Lane, at history.Time, i int) {
			for _, f := range reading {
				f.write(l, at, i)
			}
		}}
		if got := s.judge(t).Promises.Act; strings.Contains(fmt.Sprint(got), "before its time") != c.broken {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
