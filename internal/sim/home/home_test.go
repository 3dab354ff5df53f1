package home

import (
	"math"
	"testing"
	"time"

	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	lease   = 2 * time.Minute
	sustain = 15 * time.Minute
	sold    = 750 // watts a device
)

func fleet(n int, drift float64) []Home {
	f := scenario.Default().Fleet
	f.Drift = drift
	homes := make([]Home, n)
	for i := range homes {
		homes[i] = New(f, uint64(i), 0)
	}
	return homes
}

func (h *Home) pass(d, step time.Duration) {
	for end := h.at.Add(d); h.at < end; {
		h.Advance(h.at.Add(step))
	}
}

func (h *Home) offer() unit.Watts {
	e := h.Equipment(lease, sustain)
	return min(max(e.Draw-max(e.Least, e.Lasting), 0), h.Rating)
}

func offered(homes []Home) (total unit.Watts, byKind [3]unit.Watts) {
	for i := range homes {
		total += homes[i].offer()
		byKind[homes[i].Kind] += homes[i].offer()
	}
	return total, byKind
}

func TestAboutTwiceTheContractIsOfferedAllEvening(t *testing.T) {
	homes := fleet(10_000, 0.15)
	for hours := range 6 {
		total, byKind := offered(homes)
		times := float64(total) / float64(sold*len(homes))
		t.Logf("after %d h: %.2f times the contract, by kind %v W", hours, times, byKind)
		if times < 1.8 || times > 2.2 {
			t.Errorf("after %d h: want about twice", hours)
		}
		for i := range homes {
			homes[i].pass(time.Hour, time.Minute)
		}
	}
}

// The fleet is armed once, as the planner would: every battery gives the same
// part of its offer, and that part of the switched loads give all of theirs.
func TestDrift(t *testing.T) {
	for _, drift := range []float64{0, 0.05, 0.15, 0.3} {
		homes := fleet(30_000, drift)
		total, _ := offered(homes)
		percent := int(100 * sold * unit.Watts(len(homes)) / total)
		var armed, left unit.Watts
		for i := range homes {
			h := &homes[i]
			share := h.offer().Percent(percent)
			if h.Kind.Switched() {
				share = 0
				if i%100 < percent {
					share = h.offer()
				}
			}
			h.pass(10*time.Minute, 10*time.Second)
			armed, left = armed+share, left+min(share, h.Able(sustain))
		}
		stranded := 1 - float64(left)/float64(armed)
		t.Logf("drift %.2f strands %.3f", drift, stranded)
		if math.Abs(stranded-drift) > drift/10 {
			t.Errorf("drift %.2f: want that within a tenth", drift)
		}
	}
}

// With the household standing still, Able must be a promise that physics keeps.
func TestWhatIsAbleCanBeHeld(t *testing.T) {
	var able [3]int
	for _, h := range fleet(3000, 0) {
		w := h.Able(sustain)
		if h.offer() > w {
			t.Fatalf("a %v offers %d W and is able to hold %d", h.Kind, h.offer(), w)
		}
		if w == 0 {
			continue
		}
		able[h.Kind]++
		h.Ask(h.at, w)
		for h.pass(time.Second, time.Second); h.at < history.Time(sustain-time.Second); h.pass(time.Second, time.Second) {
			if h.Delivered() != w || h.Limits() != 0 {
				t.Fatalf("a %v able to hold %d W delivers %d after %v, under limits %b", h.Kind, w, h.Delivered(), time.Duration(h.at), h.Limits())
			}
		}
	}
	if min(able[0], able[1], able[2]) < 100 {
		t.Errorf("only %v of each kind were tried", able)
	}
}

func TestAnEndlessResponseMeetsTheOwnersLimit(t *testing.T) {
	limit := map[checkin.Kind]history.Limits{
		checkin.Battery: history.ReserveCharge, checkin.WaterHeater: history.MinTemperature, checkin.EVCharger: history.Departure,
	}
	for _, h := range fleet(300, 0) {
		if h.Able(sustain) == 0 {
			continue
		}
		h.Ask(h.at, h.Rating)
		for h.Limits() == 0 && h.at < history.Time(1000*time.Hour) {
			h.pass(time.Minute, time.Minute)
		}
		if h.Limits() != limit[h.Kind] || h.Able(sustain) != 0 || h.Equipment(lease, sustain).Least != device.OffLimits {
			t.Errorf("a %v ends under limits %b with %+v", h.Kind, h.Limits(), h.Equipment(lease, sustain))
		}
	}
}

func TestEquipmentObeysLate(t *testing.T) {
	a := actuator{lag: 100, resume: 1000}
	for _, step := range []struct {
		at       history.Time
		ask, got unit.Watts
	}{
		{0, 500, 0},
		{50, 700, 0},
		{100, 700, 500},
		{149, 700, 500},
		{150, 700, 700},
		{200, 0, 700},
		{900, 700, 700},
		{1300, 700, 700}, // asked again before it had resumed
		{1400, 0, 700},
		{2400, 0, 0},
	} {
		if step.ask != a.asked {
			a.ask(step.at, step.ask)
		}
		a.advance(step.at)
		if a.applied != step.got {
			t.Errorf("at %d: %d W, want %d", step.at, a.applied, step.got)
		}
	}
}

// A device can only measure against its baseline, so the truth must agree with that.
func TestWhatIsDeliveredIsWhatTheMeterShows(t *testing.T) {
	for i, h := range fleet(2000, 0.99) {
		baseline, able := h.draw(), h.Able(sustain)
		if able == 0 {
			continue
		}
		h.Ask(h.at, able)
		h.toSurprise = 0 // before the equipment has obeyed
		h.Advance(h.at.Add(time.Millisecond))
		if metered := max(baseline-h.draw(), 0); metered != h.Delivered() {
			t.Fatalf("home %d draws %d W less, but delivers %d W", i, metered, h.Delivered())
		}
	}
}
