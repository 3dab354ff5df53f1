package home

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	sharing "prearm/battery"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// playDip plays one dip in a copy of a home, with a stand-in for its device. The home is read as often as a host reads it.
func playDip(h Home, seed uint64) (credited, gave, allowed float64) {
	const tick = 50 * time.Millisecond
	cells := *h.appliance.(*solarBattery)
	h.appliance, h.steward = &cells, &steward{cells: &cells.battery, continuous: true}
	h.optedOut, h.toChoice, h.toSurprise = false, hour, hour
	d := rand.New(rand.NewPCG(seed, 1))
	upTo := func(w int) unit.Watts { return unit.Watts(d.IntN(w)) }
	h.actuator.lag = time.Duration(100+d.IntN(470)) * time.Millisecond
	held := sharing.Holding{Lent: h.Rating, Event: sharing.Slice{Watts: 20 + upTo(1500), Terms: sharing.TermsOf(plan.Curve{}, 15*time.Minute)}}
	c := &held.Continuous
	c.Product, c.Watts = plan.FCRN, upTo(1500)*upTo(2)
	c.Reserved = c.Watts
	falls := 8*time.Second + time.Duration(d.IntN(1000))*time.Millisecond
	depth, rest := 105+d.Float64()*400, d.Float64()*110-50
	var wake, resumes history.Time
	var credit, truth, steps float64
	for at := time.Duration(0); at < falls+8500*time.Millisecond; at += tick {
		now, since := history.Time(0).Add(at), (at - falls).Seconds()
		under := rest + (depth-rest)*max(min(since, 1, (7.4-since)/0.4), 0) + d.NormFloat64()*3
		f := plan.Nominal - unit.Millihertz(under)
		if d.IntN(200) == 0 {
			cells.load += upTo(1<<(4+d.IntN(8))) * (2*upTo(2) - 1)
		}
		if d.IntN(60) == 0 {
			c.Watts = min(max(c.Watts+upTo(1<<(3+d.IntN(8)))*(2*upTo(2)-1), 0), 1500)
			c.Reserved, c.Coming = c.Watts, c.Watts+upTo(2)*upTo(500)
			wake = now
		}
		c.Asked = c.Product.At(c.Watts, f)
		asked := held.Event.Watts * unit.Watts(min(max(plan.Nominal-100-f, 0), 400)) / 400
		if asked == 0 && held.Asked > 0 {
			resumes = now.Add(2 * time.Second)
		}
		held.Busy = asked > 0 || now < resumes
		if math.Abs(float64(asked-held.Asked)) > float64(held.Event.Watts)/20 || asked == 0 != (held.Asked == 0) {
			held.Asked = asked
			h.Share(now, unit.Instant(at), held, f)
		}
		if lands, moving := h.Obeys(); now >= wake || moving && now >= lands.Add(-2*tick) {
			h.Advance(now)
			h.Share(now, unit.Instant(at), held, f)
			e, was := h.Equipment(0, 0), truth
			credit, truth, wake = float64(max(e.Baseline-e.Draw, 0)), float64(h.Delivered()), now.Add(time.Second)
			if !held.Busy || !h.Stewarded() {
				credit = 0
			}
			steps += math.Abs(truth - was)
		}
		credited, gave = credited+credit*tick.Seconds(), gave+truth*tick.Seconds()
	}
	return credited, gave, steps*tick.Seconds() + gave/1000 + 1
}

// One battery's share, wish, lag and dip are drawn. Its response must be credited as it was truly given, give or take what the checker
// allows (promise 10).
func TestEveryDrawnResponseIsCreditedRightlyBesideALine(t *testing.T) {
	const dips = 10_000
	h := NewMeasured(scenario.Fleet{Mix: scenario.Mix{Battery: 1}, Start: "13:00", Managed: &scenario.Managed{SelfConsumption: 1}}, 1, 1, 0)
	b := h.cells()
	h.Unfit, h.FullWithin, b.charge, b.load = false, 0, 0.6*b.capacity, 0
	var wrong []string
	var all float64
	for seed := range uint64(dips) {
		credited, gave, allowed := playDip(h, seed)
		if all += gave; math.Abs(credited-gave) > allowed {
			wrong = append(wrong, fmt.Sprintf("seed %d: %.0f J of %.0f", seed, credited, gave))
		}
	}
	if len(wrong) > 0 || all < 1000*dips {
		t.Errorf("they gave %.0f J, and these were credited wrongly: %q", all, wrong)
	}
}
