package check

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/sim/history"
)

// A fleet is every device judged and summed. What is left is to judge the sums.
type fleet struct {
	*world
	totals   *totals
	findings *findings
}

func round(x float64) float64 { return math.Round(x*1e4) / 1e4 }

func (f *fleet) summarise() *Summary {
	found := f.findings
	s := &Summary{
		Name: f.Name, ActMS: spread(found.acts), Events: len(f.books.Events), Storms: []Storm{},
		LapsedDevices: found.lapsed, UnleasedAtEnd: found.unleased, UnsavedAtEnd: found.unsaved,
		SwitchesMax: found.switchesMax, FalseTrips: found.falseTrips, Duty: map[string]Duty{},
	}
	f.checkEvents()
	f.checkCapacity()
	whole := true
	for i, region := range f.Regions {
		s.Devices += region.Devices
		r, kept := f.measureRegion(i)
		s.Regions, whole = append(s.Regions, r), whole && kept
	}
	f.checkOvershoot(s)
	s.Promises = found.Promises
	s.Counts = whole && s.Kept()
	for _, waits := range found.storms {
		if len(waits) > 0 {
			s.Storms = append(s.Storms, f.storm(waits))
		}
	}
	for i, name := range []string{"batteries", "switched"} {
		duty := found.duty[i]
		slices.Sort(duty)
		s.Duty[name] = Duty{len(duty), round(rank(duty, 100)), round(rank(duty, 500)), round(rank(duty, 900))}
	}
	for _, event := range f.books.Events {
		s.Records += len(event.Rows)
		for _, row := range event.Rows {
			s.MissingRecords += count(row.Outcome == history.Missing)
		}
	}
	for _, node := range f.Nodes {
		s.Nodes = append(s.Nodes, Node(node))
	}
	for _, host := range f.hosts {
		s.HostLagMSMax = max(s.HostLagMSMax, float64(millis(host.Lag)))
	}
	s.Dips, s.RestoreRateMax, s.Recoveries, s.Series = f.dips(), f.restoreRate(), f.recoveries(), f.series()
	return s
}

// checkCapacity judges promise 2.
func (f *fleet) checkCapacity() {
	promise := &f.findings.Capacity
	for c, call := range f.calls {
		for i, said := range call.regions {
			promise.Checked++
			if truth := f.totals.regions[i].acknowledged[c]; int64(said.Armed) > truth {
				promise.breaks(func() string {
					return fmt.Sprintf("asked from %s to %s, node %d reported %d W armed in %s, whose acknowledged, unexpired plans came to %d W",
						seconds(call.from), seconds(call.to), call.node, said.Armed, f.Regions[i].Name, truth)
				})
			}
		}
	}
}

// loans returns a region's published loans at each tick. Between two whole
// answers they may have been as either says.
func (f *fleet) loans(region int) []float64 {
	loans := make([]float64, f.totals.ticks)
	raise := func(s span, watts float64) {
		for t := f.totals.tick(s.from); t < min(f.totals.tick(s.to)+1, len(loans)) && watts > 0; t++ {
			loans[t] = max(loans[t], watts)
		}
	}
	since, last := f.totals.start, 0.0
	for _, call := range f.calls {
		said := call.regions[region]
		raise(span{since, call.to}, max(last, float64(said.Borrowed)))
		if last = max(last, float64(said.Borrowed)); !said.Partial {
			since, last = call.from, float64(said.Borrowed)
		}
	}
	raise(span{since, f.Duration}, last)
	return loans
}

// checkOvershoot judges promise 5, at every tick and every level of the curve.
// One unbroken stretch over a limit counts as one breach.
func (f *fleet) checkOvershoot(s *Summary) {
	first, levels := f.judgedLevels()
	loans, over := make([][]float64, len(f.Regions)), make([]bool, len(f.Regions)+1)
	var ratings float64
	for i := range loans {
		loans[i], ratings = f.loans(i), ratings+f.findings.regions[i].rating
	}
	judge := func(who int, name string, tick int, watts []float64, limit func(level int) float64) {
		f.findings.Overshoot.Checked++
		j := 0
		for j < levels && watts[j] <= limit(first+j) {
			j++
		}
		if j < levels && !over[who] {
			f.findings.Overshoot.breaks(func() string {
				return fmt.Sprintf("at %s the plans in force in %s came to %.0f W at %.2f Hz, where the limit is %.0f W",
					seconds(f.totals.time(tick)), name, watts[j], thresholdHz(first+j), limit(first+j))
			})
		}
		over[who] = j < levels
	}
	all, own := make([]float64, levels), make([]float64, levels)
	for tick := range f.totals.ticks {
		clear(all)
		for i, region := range f.Regions {
			var watts float64
			for j, step := range f.totals.regions[i].inForce {
				watts += float64(step[tick])
				own[j], all[j] = watts, all[j]+watts
			}
			judge(i, region.Name, tick, own, func(level int) float64 {
				return ceiling*(float64(region.Share)+loans[i][tick])*depth(level) + f.findings.regions[i].rating
			})
			s.Regions[i].InForceMax = max(s.Regions[i].InForceMax, part(watts, float64(region.Share)))
		}
		// The regions' allowances may bend the fleet's line, but not raise its end.
		judge(len(f.Regions), "the fleet", tick, all, func(level int) float64 {
			return min(ceiling*f.contract*depth(level)+ratings, ceiling*f.contract)
		})
		s.InForceMax = max(s.InForceMax, part(all[levels-1], f.contract))
	}
}

func part(watts, of float64) float64 {
	if of == 0 {
		return 0
	}
	return round(watts / of)
}

// excused returns the only times at which a region's deliverable power is not judged.
func (f *fleet) excused(region int) (spans []span) {
	wait := targetWait(&f.Run)
	for _, s := range f.trace.activations(0) {
		spans = append(spans, span{s.from, s.to + wait})
	}
	for _, fault := range f.Faults {
		if s := f.lasting(fault); fault.Region == "" || fault.Region == f.Regions[region].Name {
			switch fault.Do {
			case "cut_region":
				spans = append(spans, span{s.from, s.to + afterCut})
			case "reboot_devices":
				spans = append(spans, span{s.from, s.from + f.Lease})
			}
		}
	}
	return spans
}

// measureRegion also reports whether the region's deliverable power stayed high enough.
func (f *fleet) measureRegion(i int) (_ Region, kept bool) {
	share, rating, deliverable := float64(f.Regions[i].Share), f.findings.regions[i].rating, f.totals.regions[i].deliverable
	least, excused := math.Inf(1), f.excused(i)
	for tick := f.totals.tick(0); tick < f.totals.ticks; tick++ {
		if watts := float64(deliverable[tick]); watts < least && !anyHas(excused, f.totals.time(tick)) {
			least = watts
		}
	}
	end := float64(deliverable[f.totals.ticks-1])
	kept = least >= enough*share-rating
	if math.IsInf(least, 1) {
		least = end
	}
	r := Region{
		Name: f.Regions[i].Name, MW: share / 1e6, DeviceRating: part(rating, share),
		DeliverableMin: part(least, share), DeliverableEnd: part(end, share),
	}
	for j, call := range f.answers(span{0, f.Duration}) {
		reported := part(float64(call.regions[i].Armed), share)
		r.BorrowedMax = max(r.BorrowedMax, part(float64(call.regions[i].Borrowed), share))
		if j == 0 || reported < r.ReportedMin {
			r.ReportedMin = reported
		}
		// A cluster that has fallen silent reports nothing.
		if call.from > f.Duration-5*time.Second {
			r.ReportedEnd = reported
		}
	}
	return r, kept
}

// answers returns the answered calls that started during a span.
func (w *world) answers(s span) []call {
	from := func(t time.Duration) int {
		return sort.Search(len(w.calls), func(i int) bool { return w.calls[i].from >= t })
	}
	return w.calls[from(s.from):max(from(s.from), from(s.to))]
}
