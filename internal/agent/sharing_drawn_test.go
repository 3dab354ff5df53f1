package agent

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A battery in both fleets, behind both limits and a noisy meter, whose owner and house change their minds at random. Whatever
// share it is armed with at a crossing, the site's meter must show within a second, and its report must say (promises 1, 7 and 10).
func TestWhateverIsWishedAnArmedShareIsDelivered(t *testing.T) {
	var judged int
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 26, 34, 57, 73, 137, 220} { // the last six once passed a limit
		inBubble(t, fmt.Sprint(seed), func(t *testing.T) { judged += playWishes(t, rand.New(rand.NewPCG(seed, 0))) })
	}
	if judged < 40 {
		t.Errorf("only %d responses were judged", judged)
	}
}

func playWishes(t *testing.T, dice *rand.Rand) (judged int) {
	const mayExport, mayImport = 4500, 7000
	h, all := newSharedHome(t, 25+70*dice.Float64()), &household{}
	export, imports := &connection{limit: mayExport, solar: 4000}, &connection{limit: mayImport, solar: 6000, side: plan.High}
	h.down, h.member, h.tap, h.back = newHome(t), all.addMember(), export.addTap(rating), imports.addTap(rating)
	h.down.tap, h.down.back = h.back, h.tap
	h.plant.noise, h.plant.offset = rand.New(rand.NewPCG(dice.Uint64(), 0)), unit.Watts(dice.IntN(101)-50)
	site := newHouse(t, []func() unit.Watts{h.plant.draw}, all, export, imports)
	h.start()
	change := func() {
		if dice.IntN(3) > 0 {
			// It may end before the dip or in it, but not at the crossing, where no meter could tell its step from the response.
			h.wish(unit.Watts(dice.IntN(14_001)-7000), time.Duration([]int{2, 30, 62, 65, 200}[dice.IntN(5)])*time.Second)
		} else {
			h.request("DELETE", "/schedule", "")
		}
	}
	for range 8 {
		site.load.Store(int64(dice.IntN(5500) - 1500))
		h.grid(plan.Nominal, 10*time.Second)
		kept := func(s Status) unit.Watts { return min(s.Share, s.Offer/share*share) } // the new load may have taken it
		up, down := kept(h.status()), kept(h.down.status())
		change()
		if h.pass(time.Second); h.status().Share < up || h.down.status().Share < down {
			t.Fatalf("a new wish cost a share: %+v, %+v", h.status(), h.down.status())
		}
		h.pass(time.Duration(39_000+dice.IntN(20_000)) * ms)
		side := plan.Side(dice.IntN(2))
		answering := []*home{h.home, h.down}[side]
		armed, reports, before := answering.status().Mode == Armed, len(answering.now().reports), site.draw()
		h.grid(side.Frequency(dip), time.Second)
		for range 18 {
			gives := side.Draw(before - site.draw())
			if armed && gives != share || gives < 0 || site.draw() < -mayExport || site.draw() > mayImport || h.plant.percent() < 20 {
				t.Fatalf("it gives %d W to the %v side, and the site draws %d W: %+v, %+v", gives, side, site.draw(), answering.status(), h.status().Sharing)
			}
			change()
			h.pass(500 * ms)
		}
		h.grid(plan.Nominal, time.Minute)
		// From full power, 0.15 s after the crossing, until the release, a second after the dip.
		if r := answering.now().reports[reports:]; armed {
			if judged++; len(r) != 1 || math.Abs(r[0].Energy.Joules()/float64(share)/10.85-1) > 0.02 || answering.now().wasLate {
				t.Fatalf("it reported %+v", r)
			}
		}
		if reason := answering.now().last.Status.Reason; reason == checkin.Controlled || reason == checkin.EquipmentFault {
			t.Fatalf("it tells the cluster %v: %+v", reason, answering.status())
		}
	}
	return judged
}
