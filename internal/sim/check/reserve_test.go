package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
)

func TestTheFleetsReserveLeavesNoTimeOut(t *testing.T) {
	s := faultless()
	s.run.Faults = []history.Fault{{Do: "cut_region", Region: "north", From: at(70), Until: at(75)}}
	for _, h := range s.homes[:10] {
		h.facts["weak"], h.facts["strong"] = able(72, 0), able(72.02, 2000)
	}
	summary := s.judge(t)
	expect(t, "the region's least, which leaves out a cut,", summary.Regions[0].DeliverableMin, 1)
	expect(t, "the fleet's least", summary.Fleet.DeliverableMin, 0.9)
	expect(t, "the time of that", summary.Fleet.DeliverableMinAtS, 72)
}

func TestFreshPowerWaitsForLoadToComeBack(t *testing.T) {
	// The release is at 19.25 s, and the 97th home restores its load at 58.4 s.
	fleet := faultless().judge(t).Fleet
	expect(t, "the time to fresh power", fleet.FreshSMax, 39.15)
	expect(t, "the releases that never got there", fleet.FreshUnfinished, 0)

	s := faultless()
	s.run.Duration = 50 * time.Second
	for _, h := range s.homes {
		h.forget(50, 80)
	}
	fleet = s.judge(t).Fleet
	expect(t, "the time watched in a shorter run", fleet.FreshSMax, 30.75)
	expect(t, "the releases that never got there", fleet.FreshUnfinished, 1)
}

func TestCutOffHomesAreCountedApartAndInTheWhole(t *testing.T) {
	devices := func(s *story) map[string]int {
		storm := s.judge(t).Storms[0]
		found := map[string]int{"all": storm.Devices}
		for _, g := range storm.Groups {
			found[g.Name] = g.Devices
		}
		return found
	}
	s := faultless()
	s.homes[0].move("recorded", 22)
	s.run.Faults = []history.Fault{{Do: "cut_region", Region: "north", From: at(20), Until: at(21)}}
	found := devices(s)
	expect(t, "the homes in all, connected and cut off", [3]int{found["all"], found["connected"], found["cut_off"]}, [3]int{100, 99, 1})
}

func TestTwoReleasesAreTwoStormsHoweverCloseTheDips(t *testing.T) {
	// Between the dips the frequency is clear of 49.85 Hz, but not by 6σ.
	var points []history.Point
	for _, p := range [][2]float64{{0, 50}, {10, 49.7}, {20, 49.87}, {40, 49.87}, {50, 49.7}, {60, 50}} {
		points = append(points, history.Point{At: after(p[0]), Hz: p[1]})
	}
	w := world{trace: newTrace(points), triggerHz: 49.8, releaseHz: 49.85}
	w.storms = w.trace.activations(w.triggerHz, 0.031)
	w.findReleases()
	expect(t, "the activations that noise could explain", len(w.storms), 1)
	expect(t, "the storm of a release at 21 s", w.releaseNearest(w.storms[0], after(21)), 0)
	expect(t, "the storm of a release at 56 s", w.releaseNearest(w.storms[0], after(56)), 1)
}

func TestTheIdealsWaitsAreMeasuredAsAnyOthers(t *testing.T) {
	s := faultless()
	s.homes[0].move("recorded", 22)
	ideal, err := MeasureIdeal(s.write(t))
	if err != nil {
		t.Fatal(err)
	}
	expect(t, "the wait", ideal.Storms[0].WaitMS, s.judge(t).Storms[0].WaitMS)
}

func TestAFallIsMeasuredOverOneSecondAfterTheRelease(t *testing.T) {
	s := faultless()
	ramp := s.judge(t).FallMax
	for _, h := range s.homes {
		h.move("restored", 30)
	}
	if atOnce := s.judge(t).FallMax; ramp > 0.04 || atOnce < 0.99 {
		t.Errorf("a ramp falls by %v of the contract in a second, and all homes at once by %v", ramp, atOnce)
	}
}

func TestAFallIsMeasuredWhileFrequencyMovesAboveTheReleaseLevel(t *testing.T) {
	s := faultless()
	s.run.Frequency = append(s.run.Frequency, history.Point{At: after(25), Hz: 50}, history.Point{At: after(35), Hz: 49.9})
	for _, h := range s.homes {
		h.move("restored", 30)
	}
	if fall := s.judge(t).FallMax; fall < 0.99 {
		t.Errorf("all homes at once fall by %v of the contract in a second", fall)
	}
}
