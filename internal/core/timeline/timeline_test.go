package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	day    = 24 * time.Hour
	silent = time.Duration(-1) // as a meter's error
)

// A run feeds a timeline with an entry a second, by clocks with the given errors.
type run struct {
	Timeline
	truth unit.UTC
	index uint64
	down  bool
}

func newRun() *run { return &run{truth: 1_800_000_000_000} }

// play runs for a minute, and returns the era and the time told at its end.
func (r *run) play(clusterError, meterError time.Duration) checkin.Moment {
	for range 60 {
		r.index++
		r.truth = r.truth.Add(time.Second)
		reading := Reading{Index: r.index, Time: r.truth.Add(clusterError), Least: time.Second, Most: time.Second}
		if meterError != silent {
			reading.Meter = r.truth.Add(meterError - 80*time.Millisecond)
		}
		if r.down {
			reading.Least, reading.Most = 0, Unknown
			r.down = false
		}
		r.Advance(reading)
	}
	return checkin.Moment{Era: r.Era(), Time: r.Now}
}

func (r *run) outage() {
	r.truth = r.truth.Add(time.Minute)
	r.down = true
}

func TestWhichTimeIsBelieved(t *testing.T) {
	type stretch struct {
		outage         bool // before it
		cluster, meter time.Duration
	}
	const m = time.Minute
	for name, c := range map[string]struct {
		stretches []stretch
		// want holds the likely corrections, to the second, of each stretch.
		want [][]time.Duration
	}{
		"a jump and its return":        {[]stretch{{}, {cluster: day}, {}}, [][]time.Duration{{0}, {-day}, {0}}},
		"a jump that stays":            {[]stretch{{}, {cluster: -m}}, [][]time.Duration{{0}, {m}}},
		"a wrong start that is set":    {[]stretch{{cluster: day}, {}}, [][]time.Duration{{-day}, {0}}},
		"a wrong meter":                {[]stretch{{}, {meter: m}}, [][]time.Duration{{0}, {0}}},
		"both wrong alike for a while": {[]stretch{{}, {cluster: m, meter: m}, {}}, [][]time.Duration{{0}, {-m}, {0}}},
		"both wrong alike until now":   {[]stretch{{}, {cluster: m, meter: m}}, [][]time.Duration{{0, m}, {-m, 0}}},
		"they have never agreed":       {[]stretch{{cluster: m}}, [][]time.Duration{{0, -m}}},
		"no meter, and a return": {
			[]stretch{{meter: silent}, {cluster: -day, meter: silent}, {meter: silent}}, [][]time.Duration{{0}, {day}, {0}},
		},
		"no meter, and no return": {[]stretch{{meter: silent}, {cluster: m, meter: silent}}, [][]time.Duration{{0, m}, {-m, 0}}},
		"the outages round it leave room only for the meter's time": {
			[]stretch{{}, {outage: true, cluster: time.Hour}, {outage: true}}, [][]time.Duration{{0}, {-time.Hour}, {0}},
		},
		"both wrong alike from an outage on, which would put it before the last": {
			[]stretch{{}, {outage: true, cluster: -time.Hour, meter: -time.Hour}, {cluster: -time.Hour}}, [][]time.Duration{{0}, {0, time.Hour}, {0, time.Hour}},
		},
		"both wrong, and not alike, which says nothing against the era before": {
			[]stretch{{}, {meter: -time.Hour}, {outage: true, cluster: -day, meter: -time.Hour}, {outage: true}},
			[][]time.Duration{{0}, {0}, {day}, {0}},
		},
		"both wrong alike through two outages": {
			[]stretch{{}, {cluster: -5 * m, meter: -5 * m}, {true, -5 * m, -5 * m}, {true, -5 * m, -5 * m}, {}},
			[][]time.Duration{{0, -5 * m}, {5 * m, 0}, {5 * m, 0}, {0, 5 * m}, {-5 * m, 0}},
		},
		"both wrong alike through one outage, and set in the next": {
			[]stretch{{}, {cluster: -5 * m, meter: -5 * m}, {true, -5 * m, -5 * m}, {outage: true}},
			[][]time.Duration{{0, -5 * m}, {5 * m, 0}, {5 * m, 0}, {0}},
		},
		"both wrong alike from one outage on, and through the next": {
			[]stretch{{}, {true, 5 * m, 5 * m}, {true, 5 * m, 5 * m}, {}},
			[][]time.Duration{{0}, {0, -5 * m}, {0, -5 * m}, {5 * m, 0}},
		},
		"both wrong alike until an outage, which leaves no room for that error after it": {
			[]stretch{{}, {cluster: -5 * m, meter: -5 * m}, {outage: true}, {outage: true}},
			[][]time.Duration{{0, -5 * m}, {5 * m, 0}, {0}, {0}},
		},
		"an error that began in an outage does not reach back": {
			[]stretch{{}, {outage: true, cluster: day}, {}}, [][]time.Duration{{0}, {-day}, {0}},
		},
	} {
		r := newRun()
		var told []checkin.Moment
		var truths []unit.UTC
		for _, s := range c.stretches {
			if s.outage {
				r.outage()
			}
			told = append(told, r.play(s.cluster, s.meter))
			truths = append(truths, r.truth)
		}
		for i, moment := range told {
			var got []time.Duration
			for _, offset := range r.Corrections().Of(moment.Era).Likely {
				got = append(got, offset.Round(time.Second))
			}
			if !slices.Equal(got, c.want[i]) {
				t.Errorf("%s: stretch %d is corrected by %v, want %v", name, i+1, got, c.want[i])
			}
			found := false
			r.Told(truths[i]-1000, truths[i]+1000, 0, func(from, to unit.UTC) { found = found || from <= moment.Time && moment.Time <= to })
			if !found || r.LeastSince(truths[i]-1000) > moment.Time {
				t.Errorf("%s: a search for the true time of stretch %d would miss what was told then", name, i+1)
			}
		}
	}
}

func TestAnEraWithNoMeterLiesBetweenItsNeighbours(t *testing.T) {
	r := newRun()
	r.play(0, 0)
	r.outage()
	told := r.play(day, silent)
	truth := r.truth
	r.outage()
	r.play(0, 0)
	if c := r.Correction(told.Era); c.Sure() || !c.MayLie(told.Time, truth, truth) || c.MayLie(told.Time, r.truth, r.truth) {
		t.Errorf("the correction is %+v, and the truth %v", c, truth)
	}
}

func TestWhatWasKnownAtAnEntryNeverChanges(t *testing.T) {
	r := newRun()
	r.play(day, silent)
	index := r.index
	before := r.AsOf(index)
	r.play(day, 0)
	r.play(0, 0)

	var restored Timeline
	text, _ := r.MarshalText()
	if err := restored.UnmarshalText(text); err != nil {
		t.Fatal(err)
	}
	after := restored.AsOf(index)
	if diff := cmp.Diff(before.Append(nil), after.Append(nil)); diff != "" {
		t.Errorf("(-then +now)\n%s", diff)
	}
}

func TestAFlappingClockCannotGrowATimeline(t *testing.T) {
	var timeline Timeline
	for i := range uint64(2 * maxEras) {
		timeline.Advance(Reading{Index: i, Time: unit.UTC(1e12 + i%2*1e6), Least: time.Second, Most: time.Second})
	}
	if len(timeline.eras) != maxEras || timeline.Era() != 2*maxEras || !timeline.Correction(1).Sure() {
		t.Errorf("%d eras are kept, up to number %d", len(timeline.eras), timeline.Era())
	}
}

// An era can last for months, in which a meter with no battery for its clock restarts many times.
func TestAMeterThatHasOftenBeenWrongIsStillHeeded(t *testing.T) {
	r := newRun()
	for i := range time.Duration(2 * maxSightings) {
		r.play(0, -day-i*time.Minute)
	}
	for range 60 {
		r.play(0, 0)
	}
	told := r.play(0, time.Hour)

	c := r.Correction(told.Era)
	byMeter := told.Time.Add(time.Hour)
	if !c.MayLie(told.Time, byMeter.Add(-time.Second), byMeter.Add(time.Second)) || !c.Sure() || c.Best(told.Time) != told.Time {
		t.Errorf("the correction is %+v, want the cluster's time believed, and the meter's an hour later possible", c)
	}
	if r.Era() > 2 {
		t.Errorf("the meter began %d eras in 77 minutes", r.Era()-1)
	}
}
