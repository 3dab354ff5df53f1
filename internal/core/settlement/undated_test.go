package settlement

import (
	"errors"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
)

// datedBy returns how far the homes' reports move a recording, in a trace that has a hole from 10 s to 1,000 s.
func datedBy(recording Trace, timed bool, homes [][]checkin.Report) (time.Duration, error) {
	sought := Span{at(0), at(1100)}
	around := metered(slices.Concat(calmFrom(0, 10), calmFrom(1000, 1100))).Surroundings(sought)
	u, err := NewUndated(recording, 0, timed, around, sought)
	if err != nil {
		return 0, err
	}
	var x someHomes
	for _, reports := range homes {
		reports = slices.Clone(reports)
		for i := range reports {
			reports[i].Number = checkin.ReportNumber(i + 1)
		}
		u.Hear(x.device("home", reports...).ID, sought.To)
	}
	for _, reports := range ByDevice(&x.Extract) {
		for _, p := range NewPlacer(around, &x.Extract).Place(reports) {
			u.Note(&p, u.Gaps[0])
		}
	}
	dated, err := u.Dated(len(homes))
	if err != nil {
		return 0, err
	}
	return dated[0].At.Sub(recording[0].At), nil
}

// Promise 10. Frequency crosses at 102 s, stays within a sensor's error of the trigger, and passes the release at 114 s.
func TestAShallowDipIsDatedByItsCrossing(t *testing.T) {
	recording := corners(90, 50, 100, 50, 102.2, 49.78, 105, 49.78, 114, 49.85, 124, 49.88, 127, 50, 135, 50).sampled(Tick)
	if by, err := datedBy(recording, false, alikeHomes(3, square{102, 12, 49.78}.dated(102.1, 0.02))); err != nil || by.Abs() > edgeError {
		t.Errorf("it is out by %v (%v)", by, err)
	}
}

// Promise 8.
func TestOneHomesManyReportsDoNotMoveAnUndatedDip(t *testing.T) {
	recording, dip := briefRecording(), square{100, 4, 49.6}
	liar := slices.Repeat([]checkin.Report{dip.dated(101.9, 0.02)}, maxVotes)
	if by, err := datedBy(recording, false, append(alikeHomes(20, dip.dated(100.1, 0.02)), liar)); err != nil || by.Abs() > edgeError {
		t.Errorf("it is out by %v (%v)", by, err)
	}
}

// Promise 10. Otherwise the homes' dip is only like the recording's first, and its second would be a false event.
func TestTheHomesMustHaveSeenEveryDipOfAnUndatedRecording(t *testing.T) {
	first := square{100, 4, 49.6}.dated(100.1, 0.02)
	for name, c := range map[string]struct {
		hz      float64
		reports []checkin.Report
		want    error
	}{
		"they saw both":                   {49.5, []checkin.Report{first, square{120, 8, 49.5}.dated(120.1, 0.02)}, nil},
		"they saw the first":              {49.5, []checkin.Report{first}, ErrNoDate},
		"a sound one can miss the second": {49.79, []checkin.Report{first}, nil},
	} {
		recording := corners(90, 50, 99.95, 50, 100.05, 49.6, 103.95, 49.6, 104.05, 50, 119.95, 50, 120.05, c.hz, 127.95, c.hz, 128.05, 50, 140, 50)
		if _, err := datedBy(recording.sampled(Tick), false, alikeHomes(3, c.reports...)); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func briefRecording() Trace {
	return corners(90, 50, 99.95, 50, 100.05, 49.6, 103.95, 49.6, 104.05, 50, 115, 50).sampled(Tick)
}

func TestTimedResponsesDateADipThatTheyOutlast(t *testing.T) {
	for _, timed := range []bool{false, true} {
		if by, err := datedBy(briefRecording(), timed, alikeHomes(3, square{100, 30, 49.6}.dated(100.1, 0.02))); (err == nil) != timed || by.Abs() > edgeError {
			t.Errorf("with timed plans %v, it is out by %v (%v)", timed, by, err)
		}
	}
}
