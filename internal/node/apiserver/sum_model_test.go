package apiserver_test

import (
	"maps"
	"slices"
	"sort"
	"time"

	"prearm/protocol/checkin"
)

// This file is a seller's own books, written from the guides. It calls nothing of the product's.

var sumRegions = []string{"north", "coast", "hill"}

// A deal is what one region has sold.
type deal struct {
	droop bool
	watts float64
}

type period struct{ from, to time.Time }

func (p period) has(t time.Time) bool { return !t.Before(p.from) && t.Before(p.to) }

// An order sets one region's deal for a period. One that was made later counts, but no standing one over a booked one.
type order struct {
	period
	deal
	region string
	rank   int
	made   time.Time
}

const (
	standingOrder = iota
	bookedOrder
	declaredOrder
)

// A holding is a plan in a home.
type holding struct {
	period
	deal
	region string
}

// A step is a home's arrival in a region, or its revocation if there is no region.
type step struct {
	at     time.Time
	region string
}

// A member is a home, and all that has truly happened to it.
type member struct {
	*home
	steps    []step
	holdings []holding
	silent   bool
}

func (m *member) regionAt(t time.Time) (region string) {
	for _, s := range m.steps {
		if !s.at.After(t) {
			region = s.region
		}
	}
	return region
}

func (m *member) holdingAt(t time.Time) holding {
	if n := sort.Search(len(m.holdings), func(i int) bool { return m.holdings[i].from.After(t) }); n > 0 && m.holdings[n-1].has(t) {
		return m.holdings[n-1]
	}
	return holding{}
}

// An answer is what a home did in a dip.
type answer struct {
	deal   // of its plan
	given  float64
	report checkin.Report
}

const answerLasts = 5300 * time.Millisecond

// A trueDip is a fall to 49.4 Hz for 5 s, so every product is owed in full.
type trueDip struct {
	crossing time.Time
	answers  map[*member]answer
	// forgotten says that a restore has gone back past it. Any later move or revocation may then repeat one from before it,
	// unless the first audit log dates that. Such homes are undated.
	forgotten bool
	undated   map[*member]bool
	filed
}

// filed is what the cluster has been told of a dip. A restore takes it back.
type filed struct {
	saved, excluded  map[*member]bool
	latest           *sheet
	closed, exported bool
}

func (f filed) clone() filed {
	f.saved, f.excluded = maps.Clone(f.saved), maps.Clone(f.excluded)
	return f
}

// A line is a home's record.
type line struct {
	region, status string
	joules         float64
}

// A sheet is a statement.
type sheet struct {
	revision int
	lines    map[*member]line
	sold     float64
	// factors has each region's pay factor, unless that is left to the cluster's own word.
	factors map[string]float64
	// doubtful says that the cluster cannot know all of it.
	doubtful bool
}

type ownBooks struct {
	orders  []order
	members []*member
	dips    []*trueDip
	// forgotten are the times whose sales are still to be declared, lost those whose plans the cluster has forgotten,
	// and dark those in which it may not be sure of any.
	forgotten, lost, dark []period
}

func within(periods []period, t time.Time) bool {
	return slices.ContainsFunc(periods, func(p period) bool { return p.has(t) })
}

func (b *ownBooks) orderAt(region string, t time.Time) (found order) {
	for _, o := range b.orders {
		if o.region == region && o.has(t) && o.rank >= found.rank {
			found = o
		}
	}
	return found
}

func (b *ownBooks) dealsAt(t time.Time) (deals [3]deal) {
	for i, region := range sumRegions {
		if o := b.orderAt(region, t); o.watts > 0 {
			deals[i] = o.deal
		}
	}
	return deals
}

// stretches cuts a period wherever a sale changes.
func (b *ownBooks) stretches(p period) (all []period) {
	for t := p.from; t.Before(p.to); t = t.Add(time.Second) {
		if n := len(all); n == 0 || b.dealsAt(all[n-1].from) != b.dealsAt(t) {
			all = append(all, period{from: t})
		}
		all[len(all)-1].to = t.Add(time.Second)
	}
	return all
}

// sheetOf settles a dip.
func (b *ownBooks) sheetOf(d *trueDip) *sheet {
	s := &sheet{lines: map[*member]line{}, factors: map[string]float64{}, doubtful: len(d.undated) > 0}
	deals, owed, given := b.dealsAt(d.crossing), map[bool]float64{}, map[bool]float64{}
	for _, own := range deals {
		s.sold, owed[own.droop] = s.sold+own.watts, owed[own.droop]+own.watts
	}
	// Just after a change of sale the band holds both, and the score's own tests see to that.
	near := period{d.crossing.Truncate(time.Second).Add(-lease - 2*time.Second), d.crossing.Add(7 * time.Second)}
	plain := len(b.stretches(near)) == 1
	for t := near.from; t.Before(near.to); t = t.Add(time.Second) {
		s.doubtful = s.doubtful || within(b.forgotten, t)
	}
	for _, m := range b.members {
		region, a := m.regionAt(d.crossing), d.answers[m]
		switch {
		case region == "":
		case d.excluded[m]:
			s.lines[m] = line{region, "excluded", 0}
		case !d.saved[m]:
			s.lines[m] = line{region, "missing", 0}
		case a.watts == 0:
			s.lines[m] = line{region, "no_share", 0}
		default:
			own := deals[slices.Index(sumRegions, region)]
			s.lines[m], given[own.droop] = line{region, "delivered", a.given * answerLasts.Seconds()}, given[own.droop]+a.given
			plain = plain && own.watts > 0
		}
	}
	for i, own := range deals {
		// Too much power is excused for a while after another dip.
		if short := 1 - given[own.droop]/owed[own.droop]; plain && own.watts > 0 && short >= -0.03 {
			s.factors[sumRegions[i]] = min(max((0.07-short)/0.04, 0), 1)
		}
	}
	return s
}

// An amount is a figure that the cluster's may differ from by so much, since it counts a plan only while it is sure of it.
type amount struct{ figure, slack float64 }

func (a amount) plus(b amount, times float64) amount {
	return amount{a.figure + b.figure*times, a.slack + b.slack*times}
}

// heldBy returns the watt-hours that a home held for a region.
func (b *ownBooks) heldBy(m *member, region string, p period) (held amount) {
	watts := func(t time.Time) float64 {
		h := m.holdingAt(t)
		if h.region != region || within(b.lost, t) {
			return 0
		}
		if sold := b.orderAt(region, t); h.droop && !sold.droop && sold.watts > 0 { // but static gives all that droop asks for
			return 0
		}
		return h.watts
	}
	for t := p.from.Add(time.Second / 2); t.Before(p.to); t = t.Add(time.Second) {
		about := []float64{watts(t), watts(t.Add(-time.Second)), watts(t.Add(time.Second))}
		if slices.Max(about) > 0 && (within(b.dark, t) || b.orderAt(region, t).watts == 0) {
			about = append(about, 0)
		}
		held = held.plus(amount{about[0], slices.Max(about) - slices.Min(about)}, 1.0/3600)
	}
	return held
}

// An hourRow is a region's hour.
type hourRow struct {
	sold, joules  float64
	held, payable amount
	factor        float64
	homes         map[*member]float64 // payable
	// forgot says that some of its sales are not declared, unsettled that a dip has no statement, and doubtful that one is.
	forgot, unsettled, doubtful bool
	// lacksEnergy says that a dip with no statement began in the hour.
	lacksEnergy bool
}

// hour adds up a region's hour, or the part of it that has passed.
func (b *ownBooks) hour(region string, p period) hourRow {
	row, own := hourRow{factor: 1, homes: map[*member]float64{}}, slices.Index(sumRegions, region)
	row.forgot = slices.ContainsFunc(b.forgotten, func(f period) bool { return f.from.Before(p.to) && f.to.After(p.from) })
	factors := map[bool]float64{false: 1, true: 1}
	for _, d := range b.dips {
		if !d.crossing.Before(p.to) || d.crossing.Add(5*time.Second).Before(p.from) {
			continue
		}
		if d.latest == nil {
			row.unsettled, row.lacksEnergy = true, row.lacksEnergy || p.has(d.crossing)
			continue
		}
		row.doubtful = row.doubtful || d.latest.doubtful
		for _, l := range d.latest.lines {
			if l.region == region && p.has(d.crossing) {
				row.joules += l.joules
			}
		}
		for t := d.crossing; !t.After(d.crossing.Add(5 * time.Second)); t = t.Add(time.Second) {
			if sold := b.dealsAt(t)[own]; sold.watts > 0 && p.has(t) {
				factors[sold.droop] = min(factors[sold.droop], d.latest.factors[region])
				row.factor = min(row.factor, factors[sold.droop])
			}
		}
	}
	for _, s := range b.stretches(p) {
		deals, hours := b.dealsAt(s.from), s.to.Sub(s.from).Hours()
		var held [3]amount
		var lacking, spare, slack float64
		beyond := func(i int) float64 { return min(max(held[i].figure-deals[i].watts*hours, 0), deals[i].watts*hours/4) }
		for i, other := range sumRegions {
			for _, m := range b.members {
				held[i] = held[i].plus(b.heldBy(m, other, s), 1)
			}
			if deals[i].droop == deals[own].droop {
				lacking, spare, slack = lacking+max(deals[i].watts*hours-held[i].figure, 0), spare+beyond(i), slack+held[i].slack
			}
		}
		cover := func(lacking float64) float64 { return beyond(own) * min(max(lacking, 0)/max(spare, 1e-9), 1) }
		counted := amount{min(held[own].figure, deals[own].watts*hours) + cover(lacking), held[own].slack + cover(lacking+slack) - cover(lacking-slack)}
		k := factors[deals[own].droop]
		row.sold, row.held, row.payable = row.sold+deals[own].watts*hours, row.held.plus(held[own], 1), row.payable.plus(counted, k)
		for _, m := range b.members {
			row.homes[m] += k * counted.figure * b.heldBy(m, region, s).figure / max(held[own].figure, 1e-9)
		}
	}
	return row
}
