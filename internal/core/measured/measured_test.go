package measured

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

func moment(seconds int) checkin.Moment {
	return checkin.Moment{Era: 3, Time: 1_800_000_000_000 + unit.UTC(seconds)*1000}
}

type oneEra struct{}

func (oneEra) Carry(id checkin.Era) (timeline.Carry, bool) {
	return timeline.Carry{Lasted: timeline.Range{To: unit.LastUTC}}, id == moment(0).Era
}

func traceOf(first, seconds int, s checkin.TraceSecond) checkin.Trace {
	t, _ := checkin.NewTrace(moment(first), slices.Values(slices.Repeat([]checkin.TraceSecond{s}, seconds)), checkin.MaxBody)
	return t
}

func TestTheLogCountsEachSecondOnceAndMarksItsGaps(t *testing.T) {
	var l Log
	var a, b, liar Cursor
	honest := checkin.TraceSecond{Draw: -300, Baseline: 200, Share: 1000}
	l.NoteArmed(moment(-1).Time, moment(59), 2000)
	l.Add(moment(20), oneEra{}, &a, 3000, traceOf(0, 20, honest))
	l.Add(moment(40), oneEra{}, &a, 3000, traceOf(0, 40, honest)) // the first reply was lost
	l.Add(moment(200), oneEra{}, &b, 3000, traceOf(0, 30, honest))
	l.Add(moment(200), oneEra{}, &liar, 100, traceOf(50, 1, checkin.TraceSecond{Draw: -9000, Baseline: 9000, Share: 9000}))
	l.Add(moment(200), oneEra{}, &liar, 100, traceOf(900, 60, honest))
	l.Add(moment(359), oneEra{}, &b, 3000, traceOf(30, 20, honest)) // too late
	if early := l.Close(moment(359), oneEra{}); early != nil {
		t.Fatalf("%d minutes closed early", len(early))
	}
	closed := l.Close(moment(360), oneEra{})
	if len(closed) != 1 || len(l.Open) != 0 || closed[0].From != moment(0) {
		t.Fatalf("%d minutes closed, and %d are open", len(closed), len(l.Open))
	}
	for i, want := range map[int]Second{0: {-600, 400, 2000, 2000}, 29: {-600, 400, 2000, 2000}, 30: {-300, 200, 1000, 2000}, 40: {Armed: 2000}, 50: {-100, 0, 100, 2000}} {
		if got := closed[0].Seconds[i]; got != want || got.Gap() != (i >= 30) {
			t.Errorf("second %d is %+v, not %+v", i, got, want)
		}
	}
	if r := wire.NewReader(AppendMinutes(nil, closed)); !reflect.DeepEqual(ReadMinutes(&r), closed) || r.End() != nil {
		t.Error("it was not read as it was written")
	}
}

func TestTheLogGoesOnAfterItsClockHasGoneBack(t *testing.T) {
	var l Log
	var home Cursor
	s := checkin.TraceSecond{Baseline: 100, Share: 100}
	l.Add(moment(3620), oneEra{}, &home, 3000, traceOf(3600, 20, s))
	if closed := l.Close(moment(20), oneEra{}); len(closed) != 1 {
		t.Fatalf("%d minutes closed", len(closed))
	}
	if l.Add(moment(20), oneEra{}, &home, 3000, traceOf(0, 20, s)); len(l.Open) != 1 || l.Open[0].Seconds[19].Delivered() != 100 {
		t.Errorf("the log has %+v", l.Open)
	}
}

func TestAQuarterHourIsScoredAgainstTheLine(t *testing.T) {
	const sold = unit.Megawatt
	frequency := func(second int) unit.Millihertz {
		return plan.Nominal + unit.Millihertz(70*math.Sin(float64(second)/15))
	}
	for name, c := range map[string]struct {
		lag           time.Duration
		percent, gaps int
		known, strays bool
	}{
		"on the line":      {0, 100, 0, true, false},
		"two seconds late": {2 * time.Second, 100, 100, true, false},
		"ten seconds late": {10 * time.Second, 100, 0, true, true},
		"a fifth short":    {0, 80, 0, true, true},
		"a fifth over":     {0, 120, 0, true, true},
		"mostly unheard":   {0, 0, 500, false, false},
	} {
		rows := make([]Row, 910)
		for i := range rows {
			gives := plan.FCRN.At(sold, frequency(i-int(c.lag.Seconds()))).Percent(c.percent)
			rows[i] = Row{Second: Second{Draw: 5000 - gives, Baseline: 5000, Covered: sold, Armed: sold}, Frequency: frequency(i), Sold: sold, Unknown: i >= 5 && i < 5+c.gaps}
		}
		s := ScoreOf(plan.FCRN, rows, 5, 905)
		if _, known := s.ErrorPart(); known != c.known || s.Strays() != c.strays || s.Seconds != 900 || s.Held != 900 || s.Gaps != c.gaps {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func BenchmarkAddingATrace(b *testing.B) {
	var l Log
	l.NoteArmed(moment(-300).Time, moment(25), 1000)
	trace := traceOf(0, 25, checkin.TraceSecond{Draw: -300, Baseline: 200, Share: 1000})
	for b.Loop() {
		home := moment(-1)
		l.Add(moment(25), oneEra{}, &home, 3000, trace)
	}
}
