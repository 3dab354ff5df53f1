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
}

// History dates the entries, and keeps them in the order of the log. In a forgotten period, the rows are only assumed.
func (l *Ledger) History(date func(checkin.Moment) unit.UTC, forgotten []contract.Period) History {
	h := History{l, make([]unit.UTC, len(l.Entries)), l.Declared, forgotten}
	latest := unit.LastUTC
	for i, e := range slices.Backward(l.Entries) {
		latest = min(latest, date(e.Moment))
		h.Dates[i] = latest
	}
	return h
}

// Logged returns the history without its declarations. That is what homes were told.
func (h History) Logged() History {
	h.declared = nil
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
		waiting, edges := h.rowsBetween(from, to)
		var running []Row
		for i, t := range edges[:len(edges)-1] {
			for ; len(waiting) > 0 && waiting[0].From <= t; waiting = waiting[1:] {
				running = append(running, waiting[0])
			}
			running = slices.DeleteFunc(running, func(r Row) bool { return r.To <= t })
			if !yield(h.logged(contract.Period{From: t, To: edges[i+1]}, running)) {
				return
			}
		}
	}
}

// rowsBetween returns the rows that count between two times, each with the period in which it does, in order of that.
// It also returns those times, and each between them at which anything may change. A standing row's Ended is made negative.
func (h History) rowsBetween(from, to unit.UTC) (rows []Row, edges []unit.UTC) {
	edges = append([]unit.UTC{from, to}, h.Dates[h.entriesBy(from):h.entriesBy(to)]...)
	for _, list := range []Rows{h.ledger.Ended, h.ledger.Open} {
		for _, r := range list {
			if !r.standing() && (r.To <= from || r.From >= to) {
				continue
			}
			ends := to
			if r.Ended != open {
				ends = min(ends, h.Dates[r.Ended])
			}
			if r.standing() {
				r.To, r.Ended = ends, -1
			}
			if r.From, r.To = max(r.From, h.Dates[r.Made], from), min(r.To, ends); r.From < r.To {
				rows, edges = append(rows, r), append(edges, r.From, r.To)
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
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.From, b.From) })
	return rows, slices.Compact(edges)
}

// entriesBy counts the entries that were made by t.
func (h History) entriesBy(t unit.UTC) int {
	return sort.Search(len(h.Dates), func(i int) bool { return h.Dates[i] > t })
}

// logged returns the stretch of some rows. Of those for one region and lot, a block's counts, and of two such the one that was kept longer.
func (h History) logged(p contract.Period, rows []Row) Stretch {
	s, kinds := Stretch{Period: p}, h.ledger.Kinds
	if n := h.entriesBy(p.From); n > 0 {
		e := &h.ledger.Entries[n-1]
		s.Product, s.Lease, s.Sustain = e.Product, e.Lease, e.Sustain
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(kinds[a.Kind].compare(&kinds[b.Kind]), cmp.Compare(b.Ended, a.Ended))
	})
	for i, r := range rows {
		if sale := kinds[r.Kind]; i == 0 || sale.compare(&kinds[rows[i-1].Kind]) != 0 {
			sale.Watts, sale.Price.Hundredths = r.Watts, r.Price
			s.Sales = append(s.Sales, sale)
		}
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
// is taken from the log. In a forgotten time no sustain time is, and the covers are those of the contract that ended the doubt.
func (h History) overruled(logged Stretch) Stretch {
	i := len(h.declared) - 1
	for i >= 0 && !holding(logged.From)(h.declared[i].Period) {
		i--
	}
	if i < 0 {
		return logged
	}
	s, covers, sustain := logged, logged, logged.Sustain
	if doubt := slices.IndexFunc(h.forgotten, holding(s.From)); doubt >= 0 {
		covers, sustain = h.Logged().At(h.forgotten[doubt].To), 0
	}
	s.Product, s.Sales = h.declared[i].Product, slices.Clone(h.declared[i].Sales)
	for i := range s.Sales {
		sale := &s.Sales[i]
		if sale.Endurance = cmp.Or(sale.Endurance, sustain); sale.Cover == Unstated {
			sale.Cover = covers.SaleOf(sale.Region).Cover
		}
	}
	if logged.Source == Assumed || !s.asksTheSame(logged) {
		s.Source = Declared
	} else {
		s.Product = logged.Product
	}
	return s.led()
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
