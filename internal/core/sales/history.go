package sales

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A History is a ledger in true time.
type History struct {
	ledger *Ledger
	// Dates are those of the ledger's entries, in order.
	Dates     []unit.UTC
	declared  []Stretch
	forgotten []contract.Period
	// coversSince is the time before which the rows' covers are assumed.
	coversSince unit.UTC
	// lanes numbers each kind by its region and lot, in order of those.
	lanes     []int
	laneCount int
}

// History dates the entries, and keeps them in the order of the log. In a forgotten period, the rows are only assumed.
func (l *Ledger) History(date func(checkin.Moment) unit.UTC, forgotten []contract.Period) History {
	h := History{ledger: l, Dates: make([]unit.UTC, len(l.Entries)), declared: l.Declared, forgotten: forgotten}
	h.lanes, h.laneCount = lanesOf(l.Kinds)
	latest := unit.LastUTC
	for i, e := range slices.Backward(l.Entries) {
		latest = min(latest, date(e.Moment))
		h.Dates[i] = latest
	}
	return h
}

func lanesOf(kinds []Sale) (lanes []int, count int) {
	lanes, sorted := make([]int, len(kinds)), make([]*Sale, len(kinds))
	for i := range kinds {
		sorted[i] = &kinds[i]
	}
	slices.SortFunc(sorted, (*Sale).compare)
	sorted = slices.CompactFunc(sorted, func(a, b *Sale) bool { return a.compare(b) == 0 })
	for i := range kinds {
		lanes[i], _ = slices.BinarySearchFunc(sorted, &kinds[i], (*Sale).compare)
	}
	return lanes, len(sorted)
}

// Logged returns the history without its declarations. That is what homes were told.
func (h History) Logged() History {
	h.declared = nil
	return h
}

// CoversSince returns the history in which no cover was recorded before a time.
func (h History) CoversSince(t unit.UTC) History {
	h.coversSince = t
	return h
}

// Forgot reports whether the log may lack a change that bears on t.
func (h History) Forgot(t unit.UTC) bool { return slices.ContainsFunc(h.forgotten, holding(t)) }

func holding(t unit.UTC) func(contract.Period) bool {
	return func(p contract.Period) bool { return p.From <= t && t < p.To }
}

// At returns what was sold at t.
func (h History) At(t unit.UTC) Stretch { return slices.Collect(h.Between(t, t+1))[0] }

// Between returns the stretches from one time until just before another, in order.
func (h History) Between(from, to unit.UTC) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		h.stretches(from, to)(func(logged Stretch) bool { return yield(h.overruled(logged)) })
	}
}

// stretches is Between, as the log has them.
func (h History) stretches(from, to unit.UTC) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		waiting, edges := h.runsBetween(from, to)
		var running []run
		for i, t := range edges[:len(edges)-1] {
			for ; len(waiting) > 0 && waiting[0].From <= t; waiting = waiting[1:] {
				running = append(running, waiting[0])
			}
			running = slices.DeleteFunc(running, func(r run) bool { return r.To <= t })
			slices.SortFunc(running, func(a, b run) int { return cmp.Compare(a.rank, b.rank) })
			if !yield(h.logged(contract.Period{From: t, To: edges[i+1]}, running)) {
				return
			}
		}
	}
}

// A run is some rows that lie together in the ledger, and count for the same period.
type run struct {
	contract.Period
	rows []Row
	// rank puts a block over a standing sale, and over another block that was ended sooner.
	rank int
}

// runsBetween returns those between two times, in order of their starts. It also returns those times, and each between them at which anything may change.
func (h History) runsBetween(from, to unit.UTC) (runs []run, edges []unit.UTC) {
	edges = append([]unit.UTC{from, to, h.coversSince}, h.Dates[h.entriesBy(from):h.entriesBy(to)]...)
	for _, rest := range []Rows{h.ledger.Ended, h.ledger.Open} {
		for len(rest) > 0 {
			r, n := &rest[0], 1
			for n < len(rest) && rest[n].Period == r.Period && rest[n].Made == r.Made && rest[n].Ended == r.Ended {
				n++
			}
			next := run{r.Period, rest[:n], r.Ended}
			if rest = rest[n:]; r.standing() {
				next.To, next.rank = to, 0
			}
			if r.Ended != open {
				next.To = min(next.To, h.Dates[r.Ended])
			}
			if next.From, next.To = max(next.From, h.Dates[r.Made], from), min(next.To, to); next.From < next.To {
				runs, edges = append(runs, next), append(edges, next.From, next.To)
			}
		}
	}
	for i := range h.declared {
		edges = append(edges, h.declared[i].From, h.declared[i].To)
	}
	for _, p := range h.forgotten {
		edges = append(edges, p.From, p.To)
	}
	edges = slices.DeleteFunc(edges, func(t unit.UTC) bool { return t < from || t > to })
	slices.Sort(edges)
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.From, b.From) })
	return runs, slices.Compact(edges)
}

// entriesBy counts the entries that were made by t.
func (h History) entriesBy(t unit.UTC) int {
	return sort.Search(len(h.Dates), func(i int) bool { return h.Dates[i] > t })
}

// logged returns the stretch of some runs, which are in order of rank. The last row for each region and lot counts.
func (h History) logged(p contract.Period, runs []run) Stretch {
	s := Stretch{Period: p}
	if n := h.entriesBy(p.From); n > 0 {
		e := &h.ledger.Entries[n-1]
		s.Product, s.Lease, s.Sustain = e.Product, e.Lease, e.Sustain
	}
	counts := make([]*Row, h.laneCount)
	for _, run := range runs {
		for i := range run.rows {
			counts[h.lanes[run.rows[i].Kind]] = &run.rows[i]
		}
	}
	counts = slices.DeleteFunc(counts, func(r *Row) bool { return r == nil })
	s.Sales = slices.Grow(s.Sales, len(counts))
	for _, r := range counts {
		sale := h.ledger.saleOf(r)
		sale.CoverAssumed = p.From < h.coversSince
		s.Sales = append(s.Sales, sale)
	}
	if len(s.Sales) > 1 && !s.ByRegion() {
		s.Sales = s.Sales[1:] // a block that names its regions, over a standing total
	}
	if h.Forgot(p.From) {
		s.Source = Assumed
	}
	return s.led()
}

// overruled returns a logged stretch as the last declaration of its time has it, if there is one. What that leaves out
// stays as earlier ones have it, or else as the log does. A forgotten time's log gives no sale and no sustain time,
// and the covers, groups and cut are those of the contract that ended the doubt.
func (h History) overruled(logged Stretch) Stretch {
	i := len(h.declared) - 1
	for i >= 0 && !holding(logged.From)(h.declared[i].Period) {
		i--
	}
	if i < 0 {
		return logged
	}
	s, covers, sustain := logged, h.coversOf(logged), logged.Sustain
	if h.Forgot(s.From) {
		sustain = 0
	}
	s.Product, s.Sales = h.declared[i].Product, slices.Clone(h.declared[i].Sales)
	for _, earlier := range slices.Backward(h.declared[:i]) {
		if holding(s.From)(earlier.Period) {
			s.keep(earlier)
		}
	}
	if logged.Source != Assumed {
		s.keepRegions(logged)
	}
	for i := range s.Sales {
		sale := &s.Sales[i]
		taken, later := covers.SaleOf(sale.Region), covers.Period != logged.Period
		if sale.Endurance, sale.Group = cmp.Or(sale.Endurance, sustain), taken.Group; sale.Cover == Unstated {
			sale.Cover, sale.CoverAssumed = taken.Cover, taken.CoverAssumed || later
		}
		if sale.keepPrice(logged.SaleOf(sale.Region)) {
			sale.PayAssumed = logged.Source == Assumed
		}
		if sale.Cut == Unstated {
			sale.Cut, sale.PayAssumed = covers.SharingOf(sale.Region).Cut, sale.PayAssumed || later && sale.Price != ""
		}
	}
	if logged.Source == Assumed || !s.asksTheSame(logged) {
		s.Source = Declared
	} else {
		s.Product = logged.Product
	}
	return s.led()
}

// coversOf returns the stretch whose covers, groups and cut a declaration of a logged one has, unless it gives its own.
func (h History) coversOf(logged Stretch) Stretch {
	if doubt := slices.IndexFunc(h.forgotten, holding(logged.From)); doubt >= 0 {
		logged = h.Logged().At(h.forgotten[doubt].To)
	}
	if !logged.ByRegion() { // the log of that time has only a total, or had not begun
		return h.Logged().At(unit.LastUTC)
	}
	return logged
}

// keep gives a declaration the regions, prices, cuts and covers that it leaves out, and that an earlier one has. It reports whether there were any.
func (s *Stretch) keep(earlier Stretch) (kept bool) {
	for i := range s.Sales {
		sale, own := &s.Sales[i], earlier.In(s.Sales[i].Region)
		if len(own) == 0 {
			continue
		}
		kept = sale.keepPrice(own[0]) || kept
		if sale.Cut == Unstated && own[0].Cut != Unstated {
			sale.Cut, kept = own[0].Cut, true
		}
		if sale.Cover == Unstated && own[0].Cover != Unstated {
			sale.Cover, kept = own[0].Cover, true
		}
	}
	return s.keepRegions(earlier) || kept
}

// keepRegions adds another's sales in the regions that a declaration leaves out. A total leaves out none.
func (s *Stretch) keepRegions(other Stretch) (kept bool) {
	named := *s
	for _, sale := range other.Sales {
		if named.ByRegion() && other.ByRegion() && len(named.In(sale.Region)) == 0 {
			s.Sales, kept = append(slices.Clip(s.Sales), sale), true
		}
	}
	if kept {
		slices.SortFunc(s.Sales, func(a, b Sale) int { return a.compare(&b) })
	}
	return kept
}

// keepPrice gives a sale that has no price what it can keep of another's. It reports whether that is any.
func (s *Sale) keepPrice(was Sale) bool {
	if s.Price != "" {
		return false
	}
	s.Price, _ = was.Price.Kept(was.sold(), s.sold()) // [Change.Loss] has refused a declaration that would lose one
	return s.Price != ""
}

// Planned returns, from a time on, the sales under which plans may have been granted. Homes followed the log's even if others
// were declared, except in a gap, where the log only carries on from before. A recording may be older than the log, whose first sales then apply.
func (h History) Planned(since unit.UTC, gaps []contract.Period) (planned []Stretch) {
	h.forgotten = gaps
	for logged := range h.stretches(since, unit.LastUTC) {
		s := h.overruled(logged)
		if logged.From < h.Dates[0] {
			logged = h.Logged().At(h.Dates[0])
		}
		if s.Lease = logged.Lease; s.Source != Declared || logged.Source != Assumed {
			s.Sales = slices.Concat(s.Sales, logged.Sales)
		}
		planned = append(planned, s)
	}
	return planned
}

// plansEnd returns when the last plan has ended that was granted by t, under that lease or an earlier one.
func (h History) plansEnd(t unit.UTC) unit.UTC {
	end, granted := t, t
	for i := h.entriesBy(t) - 1; i >= 0 && t.Sub(granted) < contract.MaxLease; i-- {
		end, granted = max(end, granted.Add(h.ledger.Entries[i].Lease)), h.Dates[i]
	}
	return end
}

// FirstMoved returns the earliest time at which another dating of the same ledger differs by more than a margin, or the last of all.
func (h History) FirstMoved(other History, margin time.Duration) unit.UTC {
	for i := 1; i < len(h.Dates); i++ { // events before the first sale are found as under it
		if was, is := h.Dates[i], other.Dates[i]; was.Sub(is).Abs() > margin {
			return min(was, is)
		}
	}
	return unit.LastUTC
}
