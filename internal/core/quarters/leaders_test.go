package quarters

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/measured"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A tracer is a home as its log sees it. It dates each second by the last reply, and checks in every 20 s.
type tracer struct {
	era     checkin.Era
	ahead   time.Duration
	first   checkin.Moment
	seconds []checkin.TraceSecond
}

// traced returns a rig in which 20 homes hold 1 kW each, and a way to let true time pass. In each true second they draw ten times its number.
func traced(t *testing.T) (r *rig, pass func(d time.Duration, led bool)) {
	homes := make([]tracer, 20)
	var ids []checkin.DeviceID
	for i := range homes {
		ids = append(ids, checkin.DeviceID(i+1))
	}
	r = newRig(t, 1, ids...)
	r.heard = []uint64{1, 2, 3}
	for i := range homes {
		r.hold(i, 1000)
		homes[i].era = r.log.Era()
	}
	return r, func(d time.Duration, led bool) {
		for range d / time.Second {
			if led {
				r.entry(time.Second)
			} else {
				r.now += time.Second
			}
			second := int((r.now + time.Hour) / time.Second)
			for i := range homes {
				h := &homes[i]
				if len(h.seconds) == 0 {
					h.first = checkin.Moment{Era: h.era, Time: noon.Add(r.now + h.ahead)}
				}
				h.seconds = append(h.seconds, checkin.TraceSecond{Draw: 10 * unit.Watts(second%100), Baseline: 100, Share: 1000})
				if led && second%len(homes) == i {
					trace, _ := checkin.NewTrace(h.first, slices.Values(h.seconds), checkin.MaxBody)
					r.take(i, checkin.Request{Trace: trace})
					r.take(i, checkin.Request{Trace: trace}) // the reply was lost
					*h = tracer{era: r.log.Era(), ahead: r.ahead}
				}
			}
		}
	}
}

// K3008.
func TestTheLogIsWholeThroughAChangeOfLeaderOrOfClock(t *testing.T) {
	for name, c := range map[string]struct {
		leaders    []uint64
		down, step time.Duration
		mostGaps   int
	}{
		"a hand-over":          {leaders: []uint64{2}},
		"a dead leader":        {leaders: []uint64{2}, down: 5 * time.Second},
		"two, ten seconds off": {leaders: []uint64{2, 3}, down: 3 * time.Second},
		"a clock put back":     {leaders: []uint64{1}, step: -10 * time.Minute},
		"a clock put on":       {leaders: []uint64{1}, step: 10 * time.Minute},
		"both at once":         {leaders: []uint64{2}, down: 3 * time.Second, step: -time.Hour, mostGaps: 5},
	} {
		t.Run(name, func(t *testing.T) {
			r, pass := traced(t)
			pass(2*time.Minute, true)
			for _, leader := range c.leaders {
				pass(c.down, false)
				r.leader, r.ahead = leader, r.ahead+c.step
				pass(10*time.Second, true)
			}
			for _, wait := range []time.Duration{2 * time.Minute, 2 * quarter} { // in the state, and then in the archive
				pass(wait, true)
				rows, gaps := make([]measured.Row, 150), 0
				r.logOf(0, 150*time.Second).AddTo(rows)
				for i, row := range rows {
					if want := (measured.Second{Draw: 200 * unit.Watts(i%100), Baseline: 2000, Covered: 20_000, Armed: 20_000}); row.Gap() {
						gaps++
					} else if row.Second != want {
						t.Fatalf("second %d is %+v, not %+v", i, row.Second, want)
					}
				}
				if gaps > c.mostGaps {
					t.Fatalf("it has %d s of gaps", gaps)
				}
			}
		})
	}
}

// Promise 8.
func TestALiarCannotGiveASecondOnceInEachEra(t *testing.T) {
	r := newRig(t, 1, 1)
	r.heard = []uint64{1, 2, 3}
	r.hold(0, 1000)
	var eras []checkin.Era
	for leader := range uint64(3) {
		r.leader = leader + 1
		r.runUntil(r.now + 30*time.Second)
		eras = append(eras, r.log.Era())
	}
	most := slices.Repeat([]checkin.TraceSecond{{Draw: -rating, Share: rating}}, checkin.MaxTraceSeconds)
	for _, era := range slices.Concat(eras, eras) {
		trace, _ := checkin.NewTrace(checkin.Moment{Era: era, Time: noon.Add(-time.Minute)}, slices.Values(most), checkin.MaxBody)
		r.take(0, checkin.Request{Trace: trace})
	}
	for i, s := range r.logOf(-50*time.Second, 80*time.Second).Seconds {
		if s.Delivered() != rating || s.Covered != rating {
			t.Fatalf("second %d is %+v", i, s)
		}
	}
}

func TestLeadersThatKeepChangingCostNoPayAndLittleRoom(t *testing.T) {
	r, pass := traced(t)
	for n := range uint64(100) {
		r.leader = n%3 + 1
		if pass(3*time.Second, true); len(r.book.log.Open) > 32 {
			t.Fatalf("%d minutes are open", len(r.book.log.Open))
		}
	}
	if got := r.logOf(0, quarter, noon, noon.Add(3*time.Minute)).Armed; got[0] != 180*20_000 {
		t.Errorf("%v watt-seconds were armed", got)
	}
}
