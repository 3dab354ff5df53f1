package virtual

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sim/thief"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// mostFall is the part of the contract by which delivery may fall in a second, whatever a thief grants.
const mostFall = 0.1

// demandNoLettingGo allows the drills' small fleets two homes more than a tenth, since one home is a step.
func (o outcome) demandNoLettingGo(t *testing.T) {
	t.Helper()
	o.demand(t, o.FallMax <= mostFall+2*o.LargestRating(), "delivery fell by %v of the contract in a second", o.FallMax)
}

// greatestFallFrom returns the most megawatts by which delivery fell in a second, whatever frequency did.
func (o outcome) greatestFallFrom(from time.Duration) (greatest float64) {
	delivered, second := o.Series.Fleet.Delivered, int(math.Ceil(1/o.Series.StepS))
	for i := int(from.Seconds() / o.Series.StepS); i+second < len(delivered); i++ {
		greatest = max(greatest, delivered[i]-delivered[i+second])
	}
	return greatest
}

// The thief silences the true gateways, and so has every home before the dip.
const commandeered = `
name: let-go-%s
duration: %v
contract: {product: %s, lease: 120s, longest_lease: 1h, sustain: %v}
regions: [{name: north, devices: %d, mw: %g}]
frequency: {points: [[45s, 50], [46s, 49.6], [%v, 49.6], [%v, 50]]}`

// An attempt is a thief's way to make the fleet let go at once, in a dip of some length.
type attempt struct {
	product string
	sustain time.Duration // the contract's, which is also the least that homes accept
	dip     time.Duration
	tactic  thief.Tactic
}

// secondDip ends the names of the attempts in which frequency falls again, while most load is still off.
const secondDip = "-in-a-second-dip"

func atRating(change func(checkin.DeviceID, *checkin.Request, *plan.Plan)) thief.Tactic {
	return func(id checkin.DeviceID, rating unit.Watts, q *checkin.Request) plan.Plan {
		p := plan.Plan{Curve: plan.Curve{Watts: rating}, Lease: 2 * time.Minute, Sustain: 15 * time.Minute}
		change(id, q, &p)
		return p
	}
}

// crowdedSlot puts every device that it can into the ten slots that begin at from.
func crowdedSlot(id checkin.DeviceID, from plan.Slot) plan.Slot {
	first, second := id.RestoreSlots()
	if from <= second && second < from+10 {
		return second
	}
	return first
}

var attempts = map[string]attempt{
	// Under such terms no home could hold its share again.
	"one-slot-and-long-terms": {"static", 15 * time.Minute, 5 * time.Second, atRating(func(_ checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Lease, p.Sustain = time.Hour, 4*time.Hour
	})},
	"crowded-slots": {"static", 15 * time.Minute, 5 * time.Second, atRating(func(id checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Restore = crowdedSlot(id, 60)
	})},
	"crowded-slots-as-the-sustain-time-ends": {"static", 20 * time.Second, 20 * time.Second, atRating(func(id checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Restore, p.Sustain = crowdedSlot(id, 5), 20*time.Second
	})},
	"a-short-sustain-time": {"static", 15 * time.Minute, 10 * time.Second, atRating(func(_ checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Sustain = 4 * time.Second
	})},
	"the-least-sustain-time": {"droop", 20 * time.Second, 70 * time.Second, atRating(func(_ checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Sustain = 20 * time.Second
	})},
	"other-curves-and-no-lease-in-the-dip": {"droop", 15 * time.Minute, 30 * time.Second, atRating(func(id checkin.DeviceID, q *checkin.Request, p *plan.Plan) {
		if q.Frozen {
			p.Curve = []plan.Curve{{}, {Watts: 1}, q.Holding}[id%3]
			p.Lease = time.Millisecond
		}
	})},
	"plans-of-one-watt" + secondDip: {"static", 15 * time.Minute, 5 * time.Second, atRating(func(_ checkin.DeviceID, q *checkin.Request, p *plan.Plan) {
		if len(q.Reports) > 0 || q.Holding.Watts > 0 && !q.Frozen {
			p.Curve = plan.Curve{Watts: 1}
		}
	})},
	"plans-of-no-watts" + secondDip: {"static", 15 * time.Minute, 5 * time.Second, atRating(func(_ checkin.DeviceID, q *checkin.Request, p *plan.Plan) {
		if len(q.Reports) > 0 || q.Holding.Watts > 0 && !q.Frozen {
			p.Curve = plan.Curve{}
		}
	})},
	"fallbacks-that-take-over" + secondDip: {"static", 15 * time.Minute, 5 * time.Second, atRating(func(_ checkin.DeviceID, q *checkin.Request, p *plan.Plan) {
		if q.Unanswered {
			p.Curve, p.Lease = plan.Curve{}, time.Millisecond
		} else if len(q.Reports) > 0 || q.Holding.Watts > 0 && !q.Frozen {
			p.Curve, p.Lease = plan.Curve{}, 12*time.Second
		}
	})},
	"no-watts": {"static", 15 * time.Minute, 5 * time.Second, atRating(func(_ checkin.DeviceID, _ *checkin.Request, p *plan.Plan) {
		p.Curve = plan.Curve{}
	})},
}

func TestAStolenNodeCannotMakeTheFleetLetGoAtOnce(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, a := range attempts {
		if name != "one-slot-and-long-terms" && !depth.Long() {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// One home is a step, so chance alone can pass a tenth in a small fleet: see journal/restoring.md.
			homes := 2000
			if strings.HasPrefix(name, "crowded-slots") {
				homes = 12_000
			}
			ends := 46*time.Second + a.dip
			restored := ends + 50*time.Second
			s := parsed(t, fmt.Sprintf(commandeered, name, restored+10*time.Second, a.product, a.sustain, homes, 0.00075*float64(homes), ends, ends+time.Second/2))
			if strings.HasSuffix(name, secondDip) {
				for after, hz := range []float64{50, 49.6, 49.6, 50} {
					at := ends + []time.Duration{3, 4, 15, 16}[after]*time.Second
					s.Frequency.Points = append(s.Frequency.Points, scenario.Point{At: at, Hz: hz})
				}
			}
			th := new(thieves)
			o := play(t, s, crash, at(2*time.Second), th.stealNode, th.use(a.tactic), th.impersonate, at(4*time.Second), th.impersonate, at(restored), th.shutOutNode)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
			o.demand(t, th.node.Swallowed.Load() > int64(homes)*8/10, "the thief had only %d homes", th.node.Swallowed.Load())
			o.demand(t, o.FallMax <= mostFall, "delivery fell by %v of the contract in a second", o.FallMax)
			if strings.HasSuffix(name, secondDip) {
				// FallMax leaves out the second crossing, since frequency is moving then.
				fall := o.greatestFallFrom(ends) / s.Share().MW()
				o.demand(t, fall <= mostFall, "delivery fell by %v of the contract in a second, across the second dip", fall)
				t.Logf("across the second dip it fell by up to %.1f%%", 100*fall)
			}
			t.Logf("the fleet gave up to %.0f%% of the contract, and fell by up to %.1f%% in a second", 100*slices.Max(o.Series.Fleet.Delivered)/s.Share().MW(), 100*o.FallMax)
		})
	}
}

func TestTheFleetKeepsToItsContractWhileANodeIsStolen(t *testing.T) {
	for _, name := range []string{"one-slot-and-long-terms", "no-watts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if known.Bug(t, "S13", "the fleet gave") {
				return
			}
			s := parsed(t, fmt.Sprintf(commandeered, name, time.Minute, "static", 15*time.Minute, 100, 0.075, 51*time.Second, 52*time.Second))
			th := new(thieves)
			o := play(t, s, crash, at(2*time.Second), th.stealNode, th.use(attempts[name].tactic), th.impersonate,
				at(4*time.Second), th.impersonate, at(55*time.Second), th.shutOutNode)
			if gave := slices.Max(o.Series.Fleet.Delivered) / s.Share().MW(); gave < 0.9 || gave > 1.1 {
				t.Errorf("the fleet gave %.0f%% of the contract", 100*gave)
			}
		})
	}
}
