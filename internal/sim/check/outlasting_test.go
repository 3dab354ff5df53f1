package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// halvedInADip halves the share at 12 s, in mid-dip, and a change has a lease of 5 s. Loads are restored one
// by one from 20 s to 59.6 s. The fifty homes that are restored first get no share at the release.
func halvedInADip(s *story, _ *home) {
	endPlansInMidDip(s)
	s.run.Lease = 5 * time.Second
	s.run.Changes = []history.Change{{At: after(12), Shares: []unit.Watts{50_000}}}
	raise(s, 50, plan.Curve{})
	for _, call := range s.calls {
		call.Regions[0].Armed = 0
	}
}

// endPlansInMidDip gives every home a first plan whose lease ends at 16 s.
func endPlansInMidDip(s *story) {
	for _, h := range s.homes {
		h.arm(kilowatt, 21)
	}
}

// movedSouth is halvedInADip with sixty idle homes in the south, whose share rises from nothing by the given
// watts. So many of them are given a kilowatt at 18 s. They read no dip, since their sensors are stuck.
func movedSouth(s *story, share unit.Watts, armed int) {
	halvedInADip(s, nil)
	s.run.Regions = append(s.run.Regions, history.Region{Name: "south", Devices: 60})
	s.run.Changes[0].Shares = append(s.run.Changes[0].Shares, share)
	for i := range 60 {
		h := &home{Device: s.homes[0].Device, facts: map[string]fact{"able": able(-6, 2000)}}
		h.ID, h.Region = h.ID+100+checkin.DeviceID(i), 1
		h.facts["fails"] = fact{1, func(l *history.Lane, at history.Time, i int) {
			l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 50_000})
		}}
		if i < armed {
			h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(17.8, 1, 0), got(17.9, granting(1, 10, kilowatt, 120)), holds(18, 10, kilowatt)
		}
		s.homes = append(s.homes, h)
		s.books.Events[0].Rows = append(s.books.Events[0].Rows, history.Row{Device: uint64(h.ID)})
	}
}

// borrowedUntil is halvedInADip with a loan of 20 kW, which only the old cover allows, in every answer up to a second.
func borrowedUntil(s *story, second int) {
	halvedInADip(s, nil)
	for _, call := range s.calls[:second+1] {
		call.Regions[0].Borrowed = 20_000
	}
}

// shortBesideALiar is movedSouth with a liar in the south, which gets no plans until a time. A node is slow from 20 s to 21 s.
func shortBesideALiar(s *story, share unit.Watts, until float64) {
	movedSouth(s, share, 0)
	armSouth(s, 51, until)
	s.homes[159].liar = true
	s.run.Faults = []history.Fault{{Do: "starve", Nodes: []int{1}, From: at(20), Until: at(21)}}
	for i, call := range s.calls {
		call.Regions[0].Partial = true
		s.calls[i].Regions = append(call.Regions, history.Capacity{Region: "south"})
	}
}

// armSouth gives so many of the south's homes a kilowatt at a time.
func armSouth(s *story, homes int, when float64) {
	for _, h := range s.homes[100 : 100+homes] {
		h.facts["asks"], h.facts["grant"] = sent(when-0.2, 1, 0), got(when-0.1, granting(1, 10, kilowatt, 120))
		h.facts["takes"] = holds(when, 10, kilowatt)
	}
}

// turnedInADip turns the product to droop in the dip, with a lease of 5 s and one liar. At the release the batteries
// go on the line. The last static load is restored at 59.6 s.
func turnedInADip(s *story, h *home) {
	endPlansInMidDip(s)
	s.run.Lease = 5 * time.Second
	s.run.Changes = []history.Change{{At: after(12), Shares: []unit.Watts{100_000}, Droop: true}}
	raise(s, 100, plan.Curve{Watts: 1000, Shape: plan.Line})
	lie(s, h)
	for _, call := range s.calls[15:20] {
		call.Regions[0].Armed = 0
	}
}

// handedSouth turns the north to droop in the dip, and sells 50 kW of its static product in the south, which has a liar.
// One of the south's homes is armed 4 s after each of the north's loads is back, or so many seconds later.
func handedSouth(s *story, late float64) {
	shortBesideALiar(s, 50_000, 43)
	s.run.Faults = nil
	south := s.homes[100:]
	s.homes = s.homes[:100]
	raise(s, 100, plan.Curve{Watts: 1000, Shape: plan.Line})
	s.homes = append(s.homes, south...)
	s.run.Changes[0].Shares[0] = 100_000
	s.run.Changes[0].Products = []history.Product{{Trigger: 49.8, Full: 49.5, Release: 49.85, Manner: "follow"}, {Trigger: 49.8, Release: 49.85, Manner: "latch"}}
	for i, h := range south[:51] {
		when := 24 + late + 0.4*float64(i)
		h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(when-0.2, 1, 0), got(when-0.1, granting(1, 10, kilowatt, 120)), holds(when, 10, kilowatt)
	}
}

// heatersStillOff is turnedInADip, but the fifty homes that are restored first are heaters, and get no share. A battery
// takes each one's kilowatt 1.5 s after it is back, or so many seconds later.
func heatersStillOff(s *story, h *home, batteriesOnly bool, late float64) {
	turnedInADip(s, h)
	raise(s, 50, plan.Curve{})
	s.run.Changes[0].Products = []history.Product{{Trigger: 49.8, Full: 49.5, Release: 49.85, Manner: "follow", BatteriesOnly: batteriesOnly}}
	double := plan.Curve{Watts: 2000, Shape: plan.Line}
	for i, battery := range s.homes[50:] {
		heats(s.homes[i], 1000)
		when := 21.5 + late + 0.4*float64(i)
		battery.facts["asks again"], battery.facts["is raised"] = sent(when-0.2, 9, 20), got(when-0.1, granting(9, 30, double, 120))
		battery.facts["takes more"] = holds(when, 30, double)
	}
	for _, call := range s.calls {
		call.Regions[0].Armed, call.Regions[0].Partial = 0, true
	}
}

// changedInCalm has no dip. The first change comes at 12 s, and each other one a second later. So many homes then take a curve at 19.45 s.
func changedInCalm(s *story, homes int, c plan.Curve, changes ...history.Change) {
	s.run.Frequency, s.books.Events, s.disks = s.run.Frequency[:1], nil, [5][]history.ReportID{}
	for i, change := range changes {
		change.At = after(float64(12 + i))
		s.run.Changes = append(s.run.Changes, change)
	}
	for i, h := range s.homes {
		h.forget(0, 80)
		if i < homes {
			h.Rating = 10_000
			h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(19.3, 3, 10), got(19.45, granting(3, 20, c, 120)), holds(19.451, 20, c)
		}
	}
	for _, call := range s.calls {
		call.Regions[0].Armed = 0
	}
}

func toStatic(share unit.Watts) history.Change { return history.Change{Shares: []unit.Watts{share}} }

func toDroop(share unit.Watts) history.Change {
	return history.Change{Shares: []unit.Watts{share}, Droop: true}
}

// besideIdleHomes is halvedInADip, but so many homes read no dip, and keep their plans.
func besideIdleHomes(n int) func(*story, *home) {
	return func(s *story, h *home) {
		halvedInADip(s, h)
		for _, idle := range s.homes[:n] {
			idle.arm(kilowatt, 120)
			idle.forget(11, 80)
			idle.facts["sticks"] = fact{1, func(l *history.Lane, at history.Time, i int) {
				l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 50_000})
			}}
			s.books.Events[0].Rows[idle.ID-1] = history.Row{Device: uint64(idle.ID)}
		}
	}
}

var changesInADip = []doctoring{
	{"responses outlast a smaller contract", "", "", halvedInADip},
	{"or the old plans outlast the last of them", "overshoot", "at 19.460 s the valid plans in north", func(s *story, h *home) {
		halvedInADip(s, h)
		raise(s, 50, kilowatt)
	}},
	{"even if a response lingers in another region", "overshoot", "at 19.460 s the valid plans in north", func(s *story, _ *home) {
		movedSouth(s, 50_000, 0)
		raise(s, 50, kilowatt)
		h := s.homes[100]
		h.arm(kilowatt, 120)
		h.facts["hello"], h.facts["full"] = sent(-5, 1, 0), power(11.3, 1000)
		h.facts["fails"] = fact{15, func(l *history.Lane, at history.Time, i int) {
			l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 49_600})
		}}
	}},
	{"or one response lingers, and the old plans with it", "overshoot", "the valid plans in north came to 99000 W", func(s *story, h *home) {
		halvedInADip(s, h)
		raise(s, 50, kilowatt)
		h.forget(19, 80)
		h.facts["sticks"] = fact{15, func(l *history.Lane, at history.Time, i int) {
			l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 49_600})
		}}
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
	{"or homes that do not respond keep their shares beside them", "overshoot", "at 17.000 s the plans in force in north", besideIdleHomes(3)},
	{"or keep more than the new share", "overshoot", "at 17.000 s the valid plans in the fleet came to 53000 W", besideIdleHomes(53)},
	{"or the responses began over a lease after the change", "overshoot", "in north came to 100000 W at 49.50 Hz, where the limit is 54500 W", func(s *story, h *home) {
		halvedInADip(s, h)
		s.run.Changes[0].At = after(6)
	}},
	{"or they are over the old limit too", "overshoot", "at 14.110 s the plans in force in north", func(s *story, h *home) {
		halvedInADip(s, h)
		s.run.Regions[0].Share = 93_000
		takesInMidDip(h, 120)
		s.run.Regions = append(s.run.Regions, history.Region{Name: "south", Share: 50_000})
		s.run.Changes[0].Shares = append(s.run.Changes[0].Shares, 50_000)
		s.run.Duration = 30 * time.Second
	}},
	{"a loan under the old cover is kept until a lease after the restoring", "", "", func(s *story, _ *home) { borrowedUntil(s, 70) }},
	{"or longer", "overshoot", "at 71.000 s north was published as covering", func(s *story, _ *home) { borrowedUntil(s, 71) }},
	{"unless the node cannot hear the north", "", "", func(s *story, _ *home) {
		borrowedUntil(s, 71)
		s.calls[71].Regions[0].Partial = true
	}},
	{"which does not let it raise the figure", "overshoot", "at 71.000 s north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 71)
		s.calls[71].Regions[0].Partial = true
		s.calls[71].Regions[0].Borrowed++
	}},
	{"the north's first answer after that may still show the loan", "", "", func(s *story, _ *home) {
		borrowedUntil(s, 72)
		s.calls[71].Regions[0].Partial = true
	}},
	{"and only once, though a cut-off node answers in between", "overshoot", "north was published as covering", func(s *story, _ *home) {
		n := len(s.calls) - 1
		borrowedUntil(s, n)
		s.calls[69].Node = 3
		for i := 71; i <= n; i += 2 {
			s.calls[i].Node, s.calls[i].Regions[0].Partial = 3, true
		}
	}},
	{"and not after it was shown to be repaid", "overshoot", "north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 70)
		s.calls[69].Node, s.calls[75].Node = 3, 3
		s.calls[74].Regions[0].Partial = true
		s.calls[75].Regions[0].Borrowed = s.calls[69].Regions[0].Borrowed
	}},
	{"a call that began earlier, and ended later, does not stop those that overlap the first", "", "", func(s *story, _ *home) { overtaken(s, 75.5) }},
	{"nor excuse one that began after it", "overshoot", "at 75.000 s north was published as covering", func(s *story, _ *home) { overtaken(s, 74.5) }},
	{"but not a larger one", "overshoot", "at 72.000 s north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 72)
		s.calls[71].Regions[0].Partial = true
		s.calls[72].Regions[0].Borrowed++
	}},
	{"and its second answer may not", "overshoot", "at 73.000 s north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 73)
		s.calls[71].Regions[0].Partial = true
	}},
	{"and a repeated figure excuses no plan beyond the new cover", "overshoot", "the plans in force in north came to 200000 W", func(s *story, _ *home) {
		overOnLoan(s, 100*unit.Kilowatt, 100*unit.Kilowatt)
		raise(s, 100, plan.Curve{Watts: 2000})
		s.run.Regions[0].Cover, s.run.Regions[1].Share = new(100), 200_000
		s.run.Lease = 5 * time.Second
		s.run.Changes = []history.Change{{At: after(70), Shares: []unit.Watts{92_000, 200_000}}}
		for _, call := range s.calls[70:] {
			call.Regions[0].Partial = true
		}
	}},
	{"or it is raised after the change's lease", "overshoot", "at 30.000 s north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 70)
		s.calls[30].Regions[0].Borrowed++
	}},
	{"or the dip came over a lease after the change", "overshoot", "north was published as covering", func(s *story, _ *home) {
		borrowedUntil(s, 70)
		s.run.Changes[0].At = after(5)
	}},
	{"the south grows as far as the larger contract has room", "", "", func(s *story, _ *home) { movedSouth(s, 50_000, 5) }},
	{"or further", "overshoot", "at 18.000 s the plans in force in the fleet", func(s *story, _ *home) { movedSouth(s, 50_000, 6) }},
	{"a liar is not blamed for the north's excess", "", "", func(s *story, _ *home) { shortBesideALiar(s, 53_000, 43) }},
	{"even if no node has had a fault", "", "", func(s *story, _ *home) {
		shortBesideALiar(s, 53_000, 43)
		s.run.Faults = nil
	}},
	{"which excuses no more", "contained", "the honest homes of south", func(s *story, _ *home) {
		shortBesideALiar(s, 53_200, 43)
		s.run.Faults = nil
	}},
	{"but is for more than that", "contained", "the honest homes of south", func(s *story, _ *home) { shortBesideALiar(s, 53_200, 43) }},
	{"or over a lease after it", "contained", "the honest homes of south", func(s *story, _ *home) { shortBesideALiar(s, 53_000, 45.5) }},
	{"a liar is not blamed for the room that the north's responses take in the south's product", "", "", func(s *story, _ *home) { handedSouth(s, 0) }},
	{"but is if the south takes up that room late", "contained", "the honest homes of south", func(s *story, _ *home) { handedSouth(s, 2) }},
	{"or leaves the larger contract's room unused", "contained", "the honest homes of south", func(s *story, _ *home) { handedSouth(s, 15) }},
	{"or if a third region is short by the same watts", "contained", "the honest homes of south", func(s *story, _ *home) {
		handedSouth(s, 0)
		s.run.Regions[1].Devices = 53
		s.run.Regions = append(s.run.Regions, history.Region{Name: "east", Devices: 7, Share: 10_000})
		c := &s.run.Changes[0]
		c.Shares, c.Products = append(c.Shares, 10_000), append(c.Products, c.Products[1])
		for _, h := range s.homes[152:159] {
			h.Region = 2
		}
		for i, call := range s.calls {
			s.calls[i].Regions = append(call.Regions, history.Capacity{Region: "east"})
		}
	}},
	{"a liar is not blamed for the room that heaters take from a product for batteries", "", "", func(s *story, h *home) { heatersStillOff(s, h, true, 0) }},
	{"but is if the batteries take it up late", "contained", "the honest homes of north", func(s *story, h *home) { heatersStillOff(s, h, true, 2) }},
	{"or if heaters could serve that product", "contained", "the honest homes of north", func(s *story, h *home) { heatersStillOff(s, h, false, 0) }},
	{"static responses outlast their product", "", "", turnedInADip},
	{"or their plans do too", "overshoot", "at 17.000 s the valid plans in north", func(s *story, h *home) {
		turnedInADip(s, h)
		for _, h := range s.homes[90:] {
			h.arm(kilowatt, 120)
		}
	}},
	{"or batteries are left out of the report beside them", "contained", "69000 W were reported", func(s *story, h *home) {
		turnedInADip(s, h)
		raise(s, 31, plan.Curve{Watts: 1000, Level: plan.Deepest})
		s.answer(40, 40.1, 69_000)
	}},
	{"droop plans fill a larger contract beside static ones", "", "", func(s *story, _ *home) {
		changedInCalm(s, 15, plan.Curve{Watts: 8000, Shape: plan.Line}, toDroop(200_000))
	}},
	{"or pass its megawatts", "overshoot", "the plans in force in the fleet came to 212000 W at 49.50 Hz", func(s *story, _ *home) {
		changedInCalm(s, 16, plan.Curve{Watts: 8000, Shape: plan.Line}, toDroop(200_000))
	}},
	{"or pass their own line, though not the static contract", "overshoot", "the droop plans in force in the fleet came to 104000 W at 49.79 Hz", func(s *story, _ *home) {
		changedInCalm(s, 13, plan.Curve{Watts: 8000, Level: 1}, toDroop(200_000))
	}},
	{"static plans fill their contract again after a larger droop one", "", "", func(s *story, _ *home) {
		changedInCalm(s, 5, plan.Curve{Watts: 2000}, toDroop(200_000), toStatic(100_000))
	}},
	{"or pass it, by less than a published loan", "overshoot", "the static plans in force in the fleet came to 106000 W", func(s *story, _ *home) {
		changedInCalm(s, 6, plan.Curve{Watts: 2000}, toDroop(180_000), toStatic(80_000))
		s.run.Regions[0].Share = 80_000
		s.run.Regions = append(s.run.Regions, history.Region{Name: "south", Share: 20_000})
		for i := range s.run.Changes {
			s.run.Changes[i].Shares = append(s.run.Changes[i].Shares, 20_000)
		}
		for i, call := range s.calls {
			call.Regions[0].Borrowed = 20_000
			s.calls[i].Regions = append(call.Regions, history.Capacity{Region: "south", Lent: 20_000})
		}
	}},
}

func TestOnlyAResponseThatBeganWithinALeaseOfAChangeIsOld(t *testing.T) {
	w := world{contracts: []contract{{}, {from: after(12), binds: after(17)}}}
	expect(t, "from when an early response is old", w.oldFrom(after(16.9)), after(12))
	expect(t, "from when a later one is", w.oldFrom(after(17)), forever)
}

// The north's responses are 47.5 kW over its new limit, until 39 s. The south owes 97% of its share, less 2 kW.
func TestARegionMayBeShortByAnothersExcess(t *testing.T) {
	for name, c := range map[string]struct {
		share  unit.Watts
		until  float64
		counts bool
	}{
		"by the excess":             {51_000, 43, true},
		"by more":                   {51_100, 43, false},
		"for over a lease after it": {51_000, 44.1, false},
	} {
		s := faultless()
		movedSouth(s, c.share, 0)
		armSouth(s, 51, c.until)
		summary := s.judge(t)
		expect(t, "with the south short "+name+", that the promises are kept", summary.Kept(), true)
		expect(t, "with the south short "+name+", whether waits count", summary.Counts, c.counts)
	}
}

// The north's static responses are far above the top of the new droop line. But its share is the same, so
// they take nothing from the south, which has no plans until 30 s.
func TestAChangeOfProductAloneExcusesNoShortfall(t *testing.T) {
	s := faultless()
	movedSouth(s, 5000, 0)
	s.run.Changes[0].Shares[0], s.run.Changes[0].Droop = 100_000, true
	line := plan.Curve{Watts: 1000, Shape: plan.Line}
	raise(s, 100, line)
	for _, h := range s.homes[100:105] {
		h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(29.8, 1, 0), got(29.9, granting(1, 10, line, 120)), holds(30, 10, line)
	}
	summary := s.judge(t)
	expect(t, "that the promises are kept", summary.Kept(), true)
	expect(t, "whether waits count", summary.Counts, false)
}

// Ten homes that the north needs for its new share have none from the release until 30 s.
func TestARegionsOwnExcessExcusesNoShortfall(t *testing.T) {
	s := faultless()
	halvedInADip(s, nil)
	raise(s, 60, plan.Curve{})
	for _, h := range s.homes[50:60] {
		h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(29.8, 5, 20), got(29.9, granting(5, 30, kilowatt, 120)), holds(30, 30, kilowatt)
	}
	summary := s.judge(t)
	expect(t, "that the promises are kept", summary.Kept(), true)
	expect(t, "whether waits count", summary.Counts, false)
}

// aBlockPassesInACall has a block of 120 kW from 61 s to 66 s, and an answer with a loan that was asked for at 60 s.
func aBlockPassesInACall(answered float64, loan unit.Watts) *story {
	s := faultless()
	s.run.Lease = 5 * time.Second
	s.run.Changes = []history.Change{{At: after(61), Shares: []unit.Watts{120_000}}, {At: after(66), Shares: []unit.Watts{100_000}}}
	s.answer(60, answered, 99_000)
	s.calls[len(s.calls)-1].Regions[0].Borrowed = loan
	return s
}

func TestAnAnswerMayShowTheLoanOfABlockThatPassedDuringItsCall(t *testing.T) {
	if summary := aBlockPassesInACall(67, 30_000).judge(t); !summary.Kept() {
		t.Errorf("a loan within the block's cover was called a breach: %+v", summary.Promises.Overshoot)
	}
	expect(t, "with a watt more, that the promises are kept", aBlockPassesInACall(67, 30_001).judge(t).Kept(), false)
	expect(t, "with an answer before the block, that they are kept", aBlockPassesInACall(60.9, 25_001).judge(t).Kept(), false)
}

// Each has an answer that was asked for at 60 s and came at 75 s. The standing cover is 25 kW.
func TestALongCallExcusesOnlyTheCoversThatAppliedDuringIt(t *testing.T) {
	block := func(from, to float64, share unit.Watts) []history.Change {
		return []history.Change{{At: after(from), Shares: []unit.Watts{share}}, {At: after(to), Shares: []unit.Watts{100_000}}}
	}
	for name, c := range map[string]struct {
		changes []history.Change
		most    unit.Watts
	}{
		"a block whose last lease ended before the call": {block(49, 54.9, 120_000), 25_000},
		"a block whose last lease ended in the call":     {block(50, 55.1, 120_000), 30_000},
		"a block that began after the answer":            {block(75.1, 79, 120_000), 25_000},
		"a smaller block":                                {block(61, 66, 99_000), 25_000},
		"a block in the call, and a larger one after":    {append(block(61, 66, 120_000), block(75.1, 79, 200_000)...), 30_000},
		"a block in the call, and a larger one before":   {append(block(49, 54.9, 200_000), block(61, 66, 120_000)...), 30_000},
	} {
		for _, loan := range []unit.Watts{c.most, c.most + 1} {
			s := aBlockPassesInACall(75, loan)
			s.run.Changes = c.changes
			if kept := s.judge(t).Kept(); kept != (loan == c.most) {
				t.Errorf("%s: with a loan of %d W, that the promises are kept is %v", name, loan, kept)
			}
		}
	}
}

// overtaken has the north's first answer come at a time. A call of 73 s is answered last, and shows the loan within the new cover. One of 75 s shows it whole.
func overtaken(s *story, first float64) {
	borrowedUntil(s, 75)
	s.calls[71].Regions[0].Partial, s.calls[74].Regions[0].Partial = true, true
	s.calls[72].End = at(first)
	s.calls[73].End, s.calls[73].Node, s.calls[73].Regions[0].Borrowed = at(75.9), 3, 1000
}
