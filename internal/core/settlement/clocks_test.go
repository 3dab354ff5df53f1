package settlement

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// trip is a reading, at so many seconds on the trace, of a clock that booted at another time.
func trip(clock uint64, booted, seconds float64) timeline.Tie {
	reading := timeline.Millis(at(seconds) - at(booted))
	return timeline.Tie{Clock: clock, From: reading, To: reading, Zero: timeline.Range{From: at(booted) - 5, To: at(booted) + 5}}
}

func boot(n uint64) timeline.RunID { return timeline.RunID{Boot: n} }

func calmFrom(from, to float64) Trace { return corners(from, 50, to, 50).sampled(time.Second) }

func TestARunNeverRepeatsATime(t *testing.T) {
	withDip := corners(90, 50, 92, 49.6, 95, 50, 130, 50).sampled(Tick)
	for name, c := range map[string]struct {
		samples Trace
		begins  unit.UTC // zero if they are refused
	}{
		"it begins after the last one":     {calmFrom(110, 130), at(110)},
		"its first seconds of calm repeat": {calmFrom(90, 130), at(101)},
		"all of it repeats":                {calmFrom(80, 100), 0},
		"a dip repeats":                    {withDip, 0},
	} {
		var m Meter
		_ = m.AddLive(boot(1), calmFrom(0, 100), nil, LastTime)
		err := m.AddLive(boot(2), c.samples, []timeline.Tie{trip(7, 0, 95), trip(7, 0, 125)}, LastTime)
		switch {
		case c.begins == 0 && (!errors.Is(err, ErrRepeats) || len(m.Runs) != 1 || len(m.Events)+len(m.Ties) > 0):
			t.Errorf("%s: got %v, and the runs %v", name, err, m.Runs)
		case c.begins != 0 && (err != nil || m.Runs[1].From != c.begins || len(m.Evidence().Ties) != 1):
			t.Errorf("%s: got %v, the runs %v and the ties %v", name, err, m.Runs, m.Ties)
		}
	}
}

func TestAFastRunIsForgottenOnceItIsErased(t *testing.T) {
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(0, 100), []timeline.Tie{trip(7, 0, 50)}, LastTime)
	_ = m.AddLive(boot(2), calmFrom(140, 160), []timeline.Tie{trip(7, 40, 150)}, LastTime)
	if err := m.AddLive(boot(1), calmFrom(121, 130), nil, LastTime); !errors.Is(err, ErrRepeats) {
		t.Fatalf("the true clock's samples got %v", err)
	}
	m.Replace(Span{at(140), at(150)}, nil)
	m.Replace(Span{at(150), at(160)}, nil)
	if err := m.AddLive(boot(1), calmFrom(121, 130), nil, LastTime); err != nil {
		t.Fatal(err)
	}
	isFast := func(tie timeline.Tie) bool {
		return !Span(tie.Zero).Holds(at(0)) || Span(tie.Zero).length() > timeline.Sharp
	}
	if evidence := m.Evidence(); len(evidence.Breaks) > 0 || len(evidence.Ties) == 0 || slices.ContainsFunc(evidence.Ties, isFast) {
		t.Errorf("the evidence is %+v, want ties only by the first run's clock", evidence)
	}
}

// In each case the meter's wall clock is wrong from 110 s to 140 s, which is the only time that it reads clock 7.
func TestTripsOutliveTheSamplesOfAWrongWallClock(t *testing.T) {
	const day = 86_400
	first := boot(2)
	for name, play := range map[string]func(m *Meter){
		"it boots a day fast, so its samples are refused, and is then set": func(m *Meter) {
			_ = m.AddLive(boot(1), calmFrom(0, 100), nil, LastTime)
			_ = m.AddLive(first, nil, tripsFrom(110, 140, day), LastTime)
			_ = m.AddLive(timeline.RunID{Boot: 2, Stepped: -1000 * day}, calmFrom(141, 200), nil, LastTime)
		},
		"it boots 20 s fast, is set, and its samples are erased": func(m *Meter) {
			_ = m.AddLive(boot(1), calmFrom(0, 100), nil, LastTime)
			_ = m.AddLive(first, calmFrom(130, 160), tripsFrom(110, 140, 20), LastTime)
			m.Replace(Span{at(130), at(160)}, nil)
			_ = m.AddLive(timeline.RunID{Boot: 2, Stepped: -20_000}, calmFrom(141, 200), nil, LastTime)
		},
		"it is a day fast for a whole boot, in which it reads a clock that it read before": func(m *Meter) {
			_ = m.AddLive(boot(1), calmFrom(0, 100), []timeline.Tie{trip(8, 0, 99)}, LastTime)
			_ = m.AddLive(first, nil, append(tripsFrom(110, 140, day), trip(8, day, day+105)), LastTime)
			_ = m.AddLive(boot(3), calmFrom(170, 200), nil, LastTime)
		},
		"it goes a day slow, and reboots": func(m *Meter) {
			_ = m.AddLive(first, calmFrom(0, 109), nil, LastTime)
			_ = m.AddLive(timeline.RunID{Boot: 2, Stepped: -1000 * day}, nil, tripsFrom(110, 140, -day), LastTime)
			_ = m.AddLive(boot(3), calmFrom(170, 200), nil, LastTime)
		},
	} {
		var m Meter
		play(&m)
		var line timeline.Timeline
		line.Advance(timeline.Reading{Clock: 7, At: unit.Instant(125 * time.Second), Time: at(5000)})
		evidence := m.Evidence()
		date := line.Map(evidence).Locate(checkin.Moment{Era: line.Era(), Time: line.Now})
		if Span(date.Range).length() > timeline.Sharp || !Span(date.Range).Holds(at(125)) {
			t.Errorf("%s: 125 s has the date %v", name, date)
		}
		if len(evidence.Breaks) != 1 || evidence.Breaks[0].Meets(timeline.Range{From: at(111), To: at(139)}) {
			t.Errorf("%s: the breaks are %v, want one that lies outside the trips", name, evidence.Breaks)
		}
	}
}

// tripsFrom reads clock 7, which booted at zero, once a second. The meter's clock is so many seconds ahead.
func tripsFrom(from, to, ahead float64) (trips []timeline.Tie) {
	for now := from; now <= to; now++ {
		trips = append(trips, trip(7, ahead, now+ahead))
	}
	return trips
}

// A meter whose every trip disagrees with the last, on ever new clocks, is as bad as one can be.
func TestTiesAreBoundedAndARevisionKeepsFew(t *testing.T) {
	var m Meter
	for hour := range 2 * maxTies / 500 {
		from := 3600 * float64(hour)
		var trips []timeline.Tie
		for i := range 500 {
			trips = append(trips, trip(uint64(hour), float64(i%2), from+float64(7*i)))
		}
		_ = m.AddLive(boot(1), corners(from, 50, from+1, 50), trips, LastTime)
	}
	if n := len(m.Ties); n > maxTies || n < maxTies/4 {
		t.Errorf("the meter has %d ties", n)
	}
	middle := Span{at(200_000), at(200_010)}
	if n := len(m.Surroundings(middle).Clocks.Ties); n == 0 || n > 220 {
		t.Errorf("a revision would keep %d ties", n)
	}
}

// A deadDay is a day and two hours of a shard whose wall clocks are right. The meter is dead for the
// middle day, comes back with a new clock, and the operator then imports the day's recording.
type deadDay struct {
	random *rand.Rand
	nodes  []nodeClock
	leader int
	meter  Meter
	extract.Extract
	// happenedAt is when each report's dip began.
	happenedAt []float64
}

type nodeClock struct {
	id           uint64
	booted, rate float64
}

func (c nodeClock) read(seconds float64) timeline.Millis {
	return timeline.Millis((seconds - c.booted) * c.rate * 1000)
}

const deadFrom, deadUntil, deadDayEnds = 3600, 90_000, 93_600

// playDeadDay has a dip of one shape every five minutes, and a new leader every hour or so.
// Single nodes reboot every few hours, and at noon all are without power for a minute.
func playDeadDay(seed uint64, homes int) *deadDay {
	d := &deadDay{random: rand.New(rand.NewPCG(seed, 1)), nodes: make([]nodeClock, 5)}
	d.reboot(0, 0, 1, 2, 3, 4)
	for id := range checkin.DeviceID(homes) {
		d.Members = append(d.Members, roster.Member{Applicant: roster.Applicant{ID: id + 1}, Enrolled: at(0)})
	}
	var recording Trace
	for now := 0.0; now < deadDayEnds; now += 300 {
		only := square{now + 150, 6, 49.6}
		d.pass(now, only)
		trace := corners(now, 50, only.at-0.05, 50, only.at+0.05, only.hz, only.at+5.95, only.hz, only.at+6.05, 50, now+299.8, 50).sampled(grain)
		if now >= deadFrom && now < deadUntil {
			recording = append(recording, trace...)
		} else {
			d.post(now, trace)
		}
	}
	d.meter.Add(recording)
	return d
}

func (d *deadDay) reboot(now float64, nodes ...int) {
	for _, i := range nodes {
		d.nodes[i] = nodeClock{d.random.Uint64(), now, 1 + (2*d.random.Float64()-1)*50e-6}
	}
}

// pass commits five minutes of entries, in which each home reports the dip by the last reply that it had.
func (d *deadDay) pass(from float64, dip square) {
	quiet := 0.0
	switch {
	case from == 45_000:
		quiet = 60
		d.reboot(from+quiet, 0, 1, 2, 3, 4)
	case d.random.IntN(36) == 0:
		d.reboot(from, d.random.IntN(5))
	case d.random.IntN(12) == 0:
		d.leader = d.random.IntN(5)
	}
	for now := from + quiet + 2; now < from+300; now += 2 {
		leader := d.nodes[d.leader]
		d.Timeline.Advance(timeline.Reading{Clock: leader.id, At: unit.Instant(leader.read(now)) * unit.Instant(time.Millisecond), Time: at(now)})
		if now == dip.at {
			d.report(dip)
		}
	}
}

func (d *deadDay) report(dip square) {
	for _, m := range d.Members {
		r := dip.seen()
		r.Number = checkin.ReportNumber(len(d.Reports) + 1)
		r.Dating = checkin.Dating{Era: d.Timeline.Era(), Uncertainty: time.Duration(2+d.random.IntN(45)) * checkin.UncertaintyStep}
		r.Crossing = d.Timeline.Now.Add(time.Duration((2*d.random.Float64() - 1) * float64(r.Dating.Uncertainty)))
		if d.random.IntN(50) == 0 { // it loses power in the dip
			r.Duration -= plan.ReleaseDwell + time.Duration(d.random.IntN(5))*time.Second
			r.EarlyEnd = true
		}
		d.Reports = append(d.Reports, filing.Filed{Device: m.ID, Report: r})
		d.happenedAt = append(d.happenedAt, dip.at)
	}
}

// post gives the cluster five minutes of the live meter's samples and trips.
func (d *deadDay) post(from float64, trace Trace) {
	var trips []timeline.Tie
	for now := from + 1; now < from+300; now += 4 {
		for _, node := range d.nodes {
			reading := node.read(now)
			zero := at(now) - unit.UTC(reading)
			trips = append(trips, timeline.Tie{Clock: node.id, From: reading, To: reading, Zero: timeline.Range{From: zero - 20, To: zero + 20}})
		}
	}
	run := uint64(1)
	if from >= deadUntil {
		run = 2
	}
	_ = d.meter.AddLive(boot(run), trace, trips, LastTime)
}

// Believing no wall clock must not cost the ordinary case.
func TestReportsArePlacedThoughTheMeterWasDeadForADay(t *testing.T) {
	for seed := range uint64(3) {
		d := playDeadDay(seed, 20)
		placed := 0
		for _, e := range d.meter.Events {
			around := d.meter.Surroundings(e.Shown())
			x := d.Extract
			x.Reports = nil
			for i, f := range d.Reports {
				if e.Reports().widened(10 * time.Minute).Holds(at(d.happenedAt[i])) {
					x.Reports = append(x.Reports, f)
				}
			}
			records := (&Revision{Event: e, Around: around}).Fold(&x).Records
			for _, record := range records {
				own := func(r *checkin.Report) bool { return e.Shown().Holds(at(d.happenedAt[r.Number-1])) }
				if record.Status() == Missing || len(record.Reports) > 1 || len(record.Reports) == 1 && !slices.ContainsFunc(record.Reports, own) {
					t.Fatalf("seed %d: event %d has the record %+v", seed, e.ID, record)
				}
				placed += len(record.Reports)
			}
		}
		if len(d.meter.Events) != deadDayEnds/300 || 1000*placed < 999*len(d.Reports) {
			t.Errorf("seed %d: %d of %d reports are placed, in %d events", seed, placed, len(d.Reports), len(d.meter.Events))
		}
		t.Logf("seed %d: %d of %d reports are placed", seed, placed, len(d.Reports))
	}
}

// Two live meters post in turn through a dip of ten minutes, so that all of their runs are near an event.
func TestTwoMetersInALongDipLeaveAnEarlierEventMeasured(t *testing.T) {
	var m Meter
	post := func(boot uint64, samples Trace) {
		if err := m.AddLive(timeline.RunID{Boot: boot}, samples, nil, LastTime); err != nil {
			t.Fatal(err)
		}
	}
	post(1, corners(0, 50, 10, 50, 10.1, 49.6, 20, 49.6, 20.1, 50, 100, 50).sampled(Tick))
	for i := range maxRuns + 200 {
		post(uint64(2+i%2), Trace{{at(1000 + float64(i)/2), 49_700}})
	}
	if basis := m.Basis(m.Events[0]); basis != Measured {
		t.Errorf("the first event's clock is now %v", basis)
	}
}

// A faulty meter reads low, and restarts every ten seconds for three hours.
func TestAMeterThatKeepsRestartingInADipLeavesAnEarlierEventMeasured(t *testing.T) {
	var m Meter
	post := func(boot uint64, samples Trace) {
		if err := m.AddLive(timeline.RunID{Boot: boot}, samples, nil, LastTime); err != nil {
			t.Fatal(err)
		}
	}
	post(1, corners(0, 50, 10, 50, 10.1, 49.6, 20, 49.6, 20.1, 50, 100, 50).sampled(Tick))
	for i := range maxRuns + 10 {
		from := 1000 + 10*float64(i)
		post(uint64(2+i), corners(from, 49.7, from+6, 49.7))
	}
	if basis := m.Basis(m.Events[0]); basis != Measured || len(m.Runs) > maxRuns {
		t.Errorf("with %d runs, the first event's clock is %v", len(m.Runs), basis)
	}
}

// A stolen token posts readings of more clocks than the books hold, and the operator then has those forgotten.
func TestAFloodOfForgedTiesLeavesThoseOfAnOpenEvent(t *testing.T) {
	var m Meter
	run, theft := timeline.RunID{Boot: 1}, at(1000)
	tie := func(clock uint64, seconds float64, posted unit.UTC) timeline.Tie {
		return timeline.Tie{Clock: clock, Zero: timeline.Range{From: at(seconds), To: at(seconds)}, Posted: posted}
	}
	if err := m.AddLive(run, corners(0, 50, 10, 50, 10.1, 49.6, 20, 49.6, 20.1, 50, 100, 50).sampled(Tick), []timeline.Tie{tie(1, 10, at(10))}, LastTime); err != nil {
		t.Fatal(err)
	}
	var forged []timeline.Tie
	for i := range uint64(maxTies) {
		forged = append(forged, tie(2+i, 15, theft))
	}
	if err := m.AddLive(run, nil, forged, LastTime); err != nil || len(m.Ties) > maxTies {
		t.Fatalf("%d ties are kept; error: %v", len(m.Ties), err)
	}
	if m.ForgetTies(Span{theft, theft}); len(m.Ties) != 1 {
		t.Errorf("the ties that are left are %+v", m.Ties)
	}
}

// Boot 1 falls silent at 100 s. Boots 2 and 3 post from 200 s and from 300 s.
func TestWhatNoOtherRunMeasuredIsTakenLate(t *testing.T) {
	dip := func(until float64) Trace {
		return corners(101, 50, 150, 50, 150.1, 49.6, 160, 49.6, 160.1, 50, until, 50).sampled(Tick)
	}
	for name, c := range map[string]struct {
		run     timeline.RunID
		samples Trace
		trips   []timeline.Tie
		stated  float64 // zero if it is refused
	}{
		"the run that fell silent":       {boot(1), dip(170), nil, 150},
		"it goes on beside the others":   {boot(1), dip(350), nil, 150},
		"it goes on after them":          {boot(1), dip(450), nil, 150},
		"a boot that reached no node":    {boot(4), dip(170).shifted(at(120) - at(0)).during(Span{at(260), at(290)}), nil, 270},
		"such a boot, in an older hole":  {boot(4), dip(170), nil, 0},
		"a later boot that is 5 min out": {boot(4), dip(170), []timeline.Tie{trip(7, -300, 160)}, 450},
		"the last boot, set back":        {timeline.RunID{Boot: 3, Stepped: -300_000}, dip(170), nil, 450},
	} {
		var m Meter
		_ = m.AddLive(boot(1), calmFrom(0, 100), tripsFrom(0, 100, 0), LastTime)
		_ = m.AddLive(boot(2), calmFrom(200, 250), tripsFrom(200, 250, 0), LastTime)
		_ = m.AddLive(boot(3), calmFrom(300, 400), tripsFrom(300, 400, 0), LastTime)
		for try := range 2 { // the first answer is lost
			err := m.AddLive(c.run, c.samples, c.trips, LastTime)
			taken := c.stated != 0
			if (err == nil) != taken || (len(m.Events) == 1) != taken || taken && (m.Basis(m.Events[0]) != Measured || m.Events[0].Start.Sub(at(c.stated)).Abs() > grain) {
				t.Errorf("%s, try %d: got %v, and the events %+v", name, try, err, m.Events)
			}
			for i, r := range m.Runs[1:] {
				if r.From <= m.Runs[i].To {
					t.Errorf("%s, try %d: the runs are %+v", name, try, m.Runs)
				}
			}
		}
	}
}

func TestAnEventIsMeasuredThoughTheMeterRestartedInIt(t *testing.T) {
	dip := corners(0, 50, 10, 50, 10.1, 49.6, 20, 49.6, 20.1, 50, 100, 50).sampled(Tick)
	for _, down := range []Span{{at(9), at(12)}, {at(14), at(16)}, {at(18), at(22)}} {
		var m Meter
		_ = m.AddLive(boot(1), dip.during(Span{0, down.From}), nil, LastTime)
		_ = m.AddLive(boot(2), dip.during(Span{down.To, LastTime}), nil, LastTime)
		if basis := m.Basis(m.Events[0]); basis != Measured {
			t.Errorf("the meter is down for %v, and the clock is %v", down, basis)
		}
		m.Add(dip)
		if basis := m.Basis(m.Events[0]); basis != Recording {
			t.Errorf("%v is imported, and the clock is %v", down, basis)
		}
	}
}

// Promise 10. The fast clock posted nothing from 150 to 154 s, and the operator erases just what it did post.
func TestAFastRunIsForgottenThoughItHadASilence(t *testing.T) {
	for _, resumes := range []float64{151, 154} {
		var m Meter
		fast := timeline.RunID{Boot: 1, Stepped: 40_000}
		err := errors.Join(m.AddLive(boot(1), calmFrom(0, 100), tripsFrom(0, 120, 0), LastTime),
			m.AddLive(fast, calmFrom(141, 150), nil, LastTime), m.AddLive(fast, calmFrom(resumes, 160), nil, LastTime))
		m.Replace(Span{at(141), at(150)}, nil)
		m.Replace(Span{at(resumes), at(160)}, nil)
		if holes := m.Holes(); len(holes) != 1 {
			t.Errorf("the holes are %v", holes)
		}
		if err = errors.Join(err, m.AddLive(boot(1), calmFrom(121, 130), nil, LastTime)); err != nil || len(m.Evidence().Breaks) > 0 {
			t.Errorf("the true clock's samples got %v, and the runs are %+v", err, m.Runs)
		}
	}
}

// Promise 10. The meter's clock goes 40 s fast at 100 s, and is put right at 115 s, in a dip from 110 to 120 s.
func TestErasingAWrongClocksSamplesMovesBackWhatElseItDated(t *testing.T) {
	var m Meter
	truth := corners(0, 50, 110, 50, 110.05, 49.6, 120, 49.6, 120.05, 50, 128, 50).sampled(Tick)
	wrong := truth.during(Span{at(100) + 1, at(115)})
	fast := wrong.shifted(40_000)
	err := errors.Join(m.AddLive(boot(1), truth.during(Span{0, at(100)}), nil, LastTime),
		m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, fast[:20], nil, LastTime),
		m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, fast[20:], nil, LastTime),
		m.AddLive(boot(1), truth.during(Span{at(115) + 1, LastTime}), nil, LastTime))
	statedAt := func(seconds float64) bool {
		return len(m.Events) == 1 && lastsTenSeconds(m.Events[0]) && m.Events[0].Start.Sub(at(seconds)).Abs() < grain
	}
	if err != nil || !statedAt(150) {
		t.Fatalf("got %v, and the events %+v", err, m.Events)
	}
	if reach := m.Reach(fast.span()); !reach.covers(Span{at(116), at(168)}) {
		t.Errorf("erasing is said to reach only %v", reach)
	}
	m.Replace(wrong.span(), wrong)
	m.Replace(fast.span(), nil)
	if !statedAt(110) || !slices.Equal(m.Known, []Span{truth.span()}) || len(m.Silences)+len(m.Evidence().Breaks) > 0 {
		t.Errorf("the events are %+v, and the runs %+v", m.Events, m.Runs)
	}
}

// Promise 10. The meter's clock goes 40 s fast at 100 s, and an hour slow at 115 s, in a dip from 110 to 120 s. The operator's recording
// covers the fast clock's own samples, but not the later ones that it dated.
func TestSamplesOfTwoWrongClocksLeaveNoSecondDip(t *testing.T) {
	var m Meter
	truth := corners(0, 50, 110, 50, 110.05, 49.6, 120, 49.6, 120.05, 50, 156, 50).sampled(Tick)
	fast := truth.during(Span{at(100) + 1, at(115)}).shifted(40_000)
	err := errors.Join(m.AddLive(boot(1), truth.during(Span{0, at(100)}), nil, LastTime),
		m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, fast[:20], nil, LastTime),
		m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, fast[20:], nil, LastTime),
		m.AddLive(timeline.RunID{Boot: 1, Stepped: -3_600_000}, truth.during(Span{at(115) + 1, at(128)}).shifted(-3_600_000), nil, LastTime))
	m.Replace(Span{at(100) + 1, at(156)}, truth.during(Span{at(100) + 1, LastTime}))
	if err != nil || len(m.Events) != 1 || !lastsTenSeconds(m.Events[0]) || len(m.Evidence().Breaks) > 0 {
		t.Errorf("got %v, the events %+v, and the runs %+v", err, m.Events, m.Runs)
	}
}

// Promise 10. The meter's clock goes 40 s fast at 100 s. The operator imports a true recording of the next seconds, but leaves the fast run.
func TestARecordingInTheGapOfAStepMayHaveTheOldClock(t *testing.T) {
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(0, 100), tripsFrom(0, 130, 0), LastTime)
	_ = m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, calmFrom(141, 170), nil, LastTime)
	m.Replace(Span{at(101), at(115)}, calmFrom(101, 115))
	var line timeline.Timeline
	line.Advance(timeline.Reading{Clock: 7, Time: at(0)})
	if date := line.Map(m.Evidence()).Locate(checkin.Moment{Era: line.Era(), Time: at(105)}); !Span(date.Range).covers(Span{at(105), at(145)}) {
		t.Errorf("105 s has the date %v, by %+v", date, m.Evidence())
	}
}

// Promise 10. The meter is 40 s slow. The operator replaces the end of its trace up to the present, and sets its clock just before a dip.
func TestADipJustAfterARecordingIsNotMovedUnderIt(t *testing.T) {
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(0, 100), nil, LastTime)
	m.Replace(Span{at(50), at(140)}, calmFrom(90, 140))
	dip := corners(141, 50, 150, 50, 150.05, 49.6, 160, 49.6, 160.05, 50, 170, 50).sampled(Tick)
	if err := m.AddLive(timeline.RunID{Boot: 1, Stepped: 40_000}, dip, nil, LastTime); err != nil || len(m.Events) != 1 || m.Events[0].Start.Sub(at(150)).Abs() > grain {
		t.Errorf("got %v, and the events %+v", err, m.Events)
	}
}

func (s Span) covers(other Span) bool { return s.From <= other.From && other.To <= s.To }

// Promise 10. The meter was 20 s fast, and a true recording has replaced its trace until 77.45 s. The home crossed at 77.2 s,
// and each of its two dates allows that.
func TestTwoSoundDatesNearARecordingsEndStillAllowTheTrueTime(t *testing.T) {
	var x extract.Extract
	x.Timeline.Advance(timeline.Reading{Clock: 7, Time: at(0)})
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(20, 150), []timeline.Tie{trip(7, 20, 30), trip(7, 20, 140)}, LastTime)
	around := Surroundings{Clocks: m.Evidence()}
	around.Clocks.Redated = []timeline.Break{{Range: timeline.Range{From: at(0), To: at(77.45)}, Slow: 20_000}}
	r := square{77.2, 4, 49.6}.dated(77.2, 0.3)
	r.Dating.Era = x.Timeline.Era()
	r.Dating.Others = []checkin.Date{{Moment: checkin.Moment{Era: r.Dating.Era, Time: at(78.4)}, Uncertainty: 1600 * time.Millisecond}}
	if d := NewPlacer(around, &x).dateOf(&r); !d.Holds(at(77.2)) {
		t.Errorf("the report is dated from %v to %v", d.From.Sub(zero), d.To.Sub(zero))
	}
}

// Promise 10. At 50 s the meter restarts, 20 s fast. The home crossed at 51 s, and a slow round trip made that 48.5 s.
func TestADateThatMayLieBeyondAChangeOfTheMetersClockAllowsTheTrueTime(t *testing.T) {
	var x extract.Extract
	x.Timeline.Advance(timeline.Reading{Clock: 7, Time: at(0)})
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(1, 50), []timeline.Tie{trip(7, 0, 2), trip(7, 0, 49)}, LastTime)
	_ = m.AddLive(boot(2), calmFrom(70.5, 150), []timeline.Tie{trip(7, 20, 70.6), trip(7, 20, 140)}, LastTime)
	r := square{71, 4, 49.6}.dated(48.5, 3)
	r.Dating.Era = x.Timeline.Era()
	if d := NewPlacer(Surroundings{Clocks: m.Evidence()}, &x).dateOf(&r); !d.Holds(at(71)) {
		t.Errorf("the report is dated from %v to %v", d.From.Sub(zero), d.To.Sub(zero))
	}
}
