package settlement

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// watchingFor returns a meter for a product, which has been given some traces.
func watchingFor(p contract.Product, traces ...Trace) *Meter {
	m := metered()
	m.Watches = Watches{WatchOf(0, contract.Contract{Terms: contract.Terms{Product: p}, Shares: map[string]unit.Watts{"north": 1}}, 0)}
	for _, trace := range traces {
		m.Add(trace)
	}
	return m
}

// timedEnergy returns what is settled of a response to nordic-ffr, of 3 kW for 30 s from the given second.
func timedEnergy(trace Trace, crossing float64) (settled, given unit.Millijoules) {
	m := watchingFor(contract.NordicFFR, trace)
	report := step(1, 7, 3000, crossing, 200*time.Millisecond)
	report.Curve.Rules = contract.NordicFFR.Rules
	report.Duration, report.Depth, report.Energy = 31*time.Second, 102, unit.Watts(3000).For(30*time.Second)
	var x someHomes
	x.device("honest", report).Rating = 3000
	e := m.Events[0]
	spell := m.Spell(e)
	r := Revision{Event: e, Around: m.Surroundings(Span{0, endOfTime}), Since: spell.Since, Until: spell.Until, Next: spell.Next, Longest: spell.Longest(0)}
	r.Terms = asOne(sale(contract.NordicFFR, 0, 3000, 0, 0))
	records := r.Fold(&x.Extract).Records
	r.Limit(records)
	return Total(records).Energy, report.Energy
}

// Promise 10. The home's sensor reads 4 mHz low.
func TestATimedResponseIsSettledWholeThoughTheMeterJustMissedItsTrigger(t *testing.T) {
	trace := corners(0, 50, 20, 50, 21, 49.8, 21.5, 49.703, 25, 49.703, 26, 50, 120, 50).sampled(Tick)
	if settled, given := timedEnergy(trace, 21); settled != given {
		t.Errorf("%v J were given, and %v J are settled", given.Joules(), settled.Joules())
	}
}

// Promise 10. The meter sees the whole dip, and is then down for 35 s.
func TestATimedResponseIsSettledWholeThoughTheMeterPausedAfterTheDip(t *testing.T) {
	trace := corners(0, 50, 20, 50, 21, 49.8, 21.5, 49.698, 25, 49.698, 26, 50, 120, 50).sampled(Tick)
	if settled, given := timedEnergy(trace.silenced(31, 66), 21); settled != given {
		t.Errorf("%v J were given, and %v J are settled", given.Joules(), settled.Joules())
	}
}

// Promise 10. The meter is silent for the 3 s in which frequency is under the product's trigger.
func TestATimedResponseIsSettledWholeThoughTheMeterMissedTheNadir(t *testing.T) {
	trace := corners(0, 50, 20, 50, 21, 49.79, 22, 49.79, 23, 49.6, 24, 49.79, 26, 49.79, 27, 50, 120, 50).sampled(Tick)
	if settled, given := timedEnergy(trace.silenced(21.5, 24.5), 21); settled != given {
		t.Errorf("%v J were given, and %v J are settled", given.Joules(), settled.Joules())
	}
}

// Promises 8 and 10. Two shallow dips come in the half hour, and a third after it.
func TestANearMissOfALongResponseIsFollowedToItsEndAndNoFurther(t *testing.T) {
	trace := corners(0, 50, 20, 50, 21, 49.703, 25, 49.703, 26, 50)
	for _, s := range []float64{300, 600, 2400} {
		trace = append(trace, corners(s, 50, s+1, 49.76, s+4, 49.76, s+5, 50)...)
	}
	trace = append(trace, corners(4000, 50)...).sampled(Tick)
	for _, chunk := range []int{50, 2000, len(trace)} {
		m := watchingFor(contract.GBStaticFFR, slices.Collect(slices.Chunk(trace, chunk))...)
		first, third, last := m.Spell(m.Events[0]), m.Spell(m.Events[2]), m.Spell(m.Events[3])
		if first.Open || first.To.Sub(at(1827)).Abs() > time.Second || third.Since != first.From {
			t.Errorf("posted %d at a time, the first spell is %+v, and the third %+v", chunk, first, third)
		}
		if last.Since != 0 || last.Longest(0) > 7*time.Second {
			t.Errorf("posted %d at a time, the last spell is %+v", chunk, last)
		}
		if ends := m.Surroundings(first.Span).Dips[0].Ends; !ends.Holds(at(1821)) {
			t.Errorf("posted %d at a time, a report with no date fits only if it ends in %v", chunk, ends)
		}
	}
}

// Promise 10. The way back from a response to the near miss may run into the next event, and ends there.
func TestEventsAreNeighboursIfATimedResponsesWayBackCanJoinThem(t *testing.T) {
	m := watchingFor(contract.NordicFFR, corners(0, 50, 5, 50, 7, 49.703, 11, 49.703, 13, 50, 110, 50, 111, 49.6, 116, 50, 200, 50).sampled(Tick))
	around, first, second := m.Surroundings(Span{0, endOfTime}), m.Events[0], m.Events[1]
	if a, b := around.Neighbours(first), around.Neighbours(second); !a.Holds(second.Crossing) || !b.Holds(first.Crossing) {
		t.Errorf("their neighbours are in %v and %v", a, b)
	}
}

// Promise 8. Six near misses come 15 s apart, so each one's spell lasts until 30 s after the last. A liar reports each of them eight times.
func TestOverlappingReportsEarnNoTimeTwice(t *testing.T) {
	const rating, each = 3000, 8 * time.Second
	trace := corners(0, 50)
	var reports []checkin.Report
	for s := 20.0; s < 100; s += 15 {
		trace = append(trace, corners(s, 50, s+1, 49.722, s+7, 49.722, s+8, 50)...)
		for range 8 {
			r := step(checkin.ReportNumber(len(reports)+1), 7, rating, s+0.7, 0)
			r.Duration, r.Depth, r.Energy = each, 78, unit.Watts(rating).For(each)
			reports = append(reports, r)
		}
	}
	m := watchingFor(contract.NordicFFR, append(trace, corners(300, 50)...).sampled(Tick))
	var settled unit.Millijoules
	for _, e := range m.Events {
		var x someHomes
		x.device("liar", reports...).Rating = rating
		spell := m.Spell(e)
		r := Revision{Event: e, Around: m.Surroundings(Span{0, endOfTime}), Since: spell.Since, Until: spell.Until, Next: spell.Next, Longest: spell.Longest(0)}
		records := r.Fold(&x.Extract).Records
		r.Limit(records)
		settled += Total(records).Energy
	}
	if most := unit.Watts(rating).For(m.Spell(m.Events[0]).Longest(0)); settled == 0 || settled > most {
		t.Errorf("%v J are settled, and its rating could give %v J", settled.Joules(), most.Joules())
	}
}
