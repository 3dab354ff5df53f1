package device

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// wobble rides a frequency that turns every 2 s, and returns what the equipment gave at each reading.
func (h *served) wobble(d time.Duration) (gave []unit.Watts) {
	for t := time.Duration(0); t < d; t += SamplePeriod {
		h.live(SamplePeriod, unit.FromHz(49.76+0.015*math.Sin(t.Seconds()*math.Pi/2)))
		gave = append(gave, h.obeyed)
	}
	return gave
}

// joined returns the last report that was stored, as settlement reads it.
func (h *served) joined() checkin.Report {
	x := extract.Extract{Reports: []filing.Filed{{Report: h.stored[len(h.stored)-1]}}}
	for _, part := range h.parts {
		x.Parts = append(x.Parts, filing.Filed{Report: part})
	}
	x.JoinParts()
	return x.Reports[0].Report
}

// expectTrue checks that each reading's power is within 2% of what the last report shows within 100 ms of it.
func (h *served) expectTrue(gave []unit.Watts) {
	h.t.Helper()
	power := h.joined().Power
	for i := 20; i < len(gave)-5; i++ {
		at := time.Duration(i) * SamplePeriod
		next, _ := slices.BinarySearchFunc(power, at, func(p checkin.Breakpoint, at time.Duration) int { return int(p.After - at) })
		if next == 0 || next == len(power) {
			h.t.Fatalf("none of the report's %d points lies on one side of %v", len(power), at)
		}
		a, b := power[next-1], power[next]
		shown := float64(a.Watts) + slope(a, b, 0)*float64(at-a.After)
		if near := gave[i-2 : i+3]; shown < 0.98*float64(slices.Min(near)) || shown > 1.02*float64(slices.Max(near)) {
			h.t.Fatalf("at %v the report shows %.0f W, and the equipment gave %v", at, shown, near)
		}
	}
}

func (h *served) storedBytes() (size int) {
	for _, r := range slices.Concat(h.stored, h.parts) {
		size += len(r.Append(nil))
	}
	return size
}

func TestALongWobbleIsReportedAsItHappened(t *testing.T) {
	const long = 14 * time.Minute
	t.Run("in one request after the release", func(t *testing.T) {
		h := newServed(t)
		h.live(10*time.Second, plan.Nominal)
		gave := h.wobble(long)
		for h.Activated() {
			h.run(SamplePeriod, plan.Nominal)
		}
		h.live(SamplePeriod, plan.Nominal)
		if h.Backlog() > 0 {
			t.Error("the first request after the release did not save the report")
		}
		h.live(time.Minute, plan.Nominal)
		h.expect(1)
		h.expectTrue(gave)
		t.Logf("%d points in %d parts and %d bytes", len(h.joined().Power), len(h.parts), h.storedBytes())
	})
	t.Run("by a home that was cut off and then lost power", func(t *testing.T) {
		h := newServed(t)
		h.live(10*time.Second, plan.Nominal)
		gave := h.wobble(long / 2)
		h.offline = true
		gave = append(gave, h.wobble(long/2)...)
		h.live(5*time.Second, plan.Nominal)
		h.bootFrom(h.disk)
		h.offline = false
		h.live(10*time.Second, plan.Nominal)
		h.expect(1)
		h.expectTrue(gave)
	})
}

func TestAReportWhosePartsAreLostKeepsItsEnergy(t *testing.T) {
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.wobble(3 * time.Minute)
	h.live(5*time.Second, plan.Nominal)
	h.parts = slices.Delete(h.parts, 1, 2)
	r := h.joined()
	if drawn := r.Power[0].Watts.For(r.Duration); len(r.Power) != 1 || math.Abs(drawn.Joules()/r.Energy.Joules()-1) > 0.01 {
		t.Errorf("a report of %v J has the points %v", r.Energy, r.Power)
	}
}

func TestAPartCostsQuotaOnceHoweverOftenItIsResent(t *testing.T) {
	h := newServed(t)
	part := checkin.Report{Nonce: 1, Number: 1, Partial: true, Duration: time.Minute, Power: make([]checkin.Breakpoint, 400)}
	for sequence := uint32(1); ; sequence++ {
		part.Skipped = int(sequence)
		q := checkin.Request{Number: checkin.NewNumber(1, sequence), Part: &part}
		h.ask(q)
		if reply, _ := h.ask(q); !reply.PartSaved {
			break
		}
		if size := h.storedBytes(); len(h.parts) != int(sequence) || size > filing.QuotaBurst {
			t.Fatalf("%d parts were stored as %d, in %d bytes", sequence, len(h.parts), size)
		}
	}
	if size := h.storedBytes(); size < filing.QuotaBurst*9/10 {
		t.Errorf("a part was refused after only %d bytes", size)
	}
}

func TestANoisyPowerMeterCannotOutgrowAReport(t *testing.T) {
	var o polyline
	random := rand.New(rand.NewPCG(1, 1))
	for at := time.Duration(0); at < time.Hour; at += SamplePeriod {
		o.add(checkin.Breakpoint{After: at, Watts: 2000 + unit.Watts(random.IntN(200))}, 20)
		if most := min(int(at/stretchTime+1)*stretchPoints, checkin.MaxPoints); len(o.points) > most {
			t.Fatalf("%d points after %v, want %d at most", len(o.points), at, most)
		}
	}
}

// Frequency turns every 4 s, by 120 mHz, which makes nearly 64 points in 10 s.
func TestAWobbleKeepsItsShapeToTheEndOfALongSustainTime(t *testing.T) {
	for _, sustain := range []time.Duration{30 * time.Minute, time.Hour, 4 * time.Hour} {
		r := newRig(1)
		r.config.Sustain, r.config.Fallback = sustain, plan.Curve{Watts: 2000, Shape: plan.Line}
		r.boot()
		r.run(2*time.Second, plan.Nominal)
		var gave []checkin.Breakpoint
		for step := range int(sustain / SamplePeriod) {
			swing := unit.Millihertz(step%160) * 3 / 2
			r.run(SamplePeriod, 49_780-min(swing, 240-swing))
			gave = append(gave, checkin.Breakpoint{After: r.activation.age(r.now), Watts: r.obeyed})
		}
		points := r.activation.power.points
		var off float64
		lastMinute := gave[len(gave)-int(time.Minute/SamplePeriod):]
		for _, g := range lastMinute {
			for len(points) > 2 && points[1].After < g.After {
				points = points[1:]
			}
			stated := float64(points[0].Watts) + slope(points[0], points[1], 0)*float64(g.After-points[0].After)
			off += math.Abs(stated-float64(g.Watts)) / float64(len(lastMinute))
		}
		// The battery moves in steps of 8 mHz, which is 53 W, and a straight line may cut across those.
		if off > 53.0/2 {
			t.Errorf("with a sustain time of %v, the last minute is out by %.0f W on average", sustain, off)
		}
	}
}
