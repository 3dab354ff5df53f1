package timeline

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// maxSteps is how many measured steps, before an era and after it, are followed to find its error.
	maxSteps = 8
	// maxOutages is how many outages, before an era and after it, are crossed to find an era that the meter confirmed.
	maxOutages = 4
	// maxRange is the widest Range. An era with longer outages round it gets none.
	maxRange = 24 * time.Hour
)

// A Correction says what to add to the times of one era to make them true.
type Correction struct {
	// Likely holds the offsets of which one is taken to be right. There are
	// several only if the clocks disagreed, and nothing shows which was right.
	// They are in the order that the clocks showed them.
	Likely []time.Duration
	// ByMeter holds the likely offsets that only the meter showed, and the cluster never did.
	ByMeter []time.Duration
	// Possible holds the likely offsets, and every other that any clock has suggested.
	Possible []time.Duration

	// Range, if set, holds every offset that puts the era after the one before
	// it and before the one after. It is given if the meter never agreed with the
	// cluster, or if the era is Contradicted: the time that was believed lies outside it.
	Range        *Range
	Contradicted bool
	// Beside holds the offsets that put the era within maxRange of a neighbour, or between two, if its
	// time is in doubt and it has no Range. They can make a record unplaced, but never place a report.
	Beside []Range
}

// A Range is the offsets from Least to Most.
type Range struct{ Least, Most time.Duration }

func (r Range) excludes(offset time.Duration) bool {
	return offset < r.Least-unit.MeterTolerance || offset > r.Most+unit.MeterTolerance
}

// puts reports whether one of the offsets puts t between from and to.
func (r Range) puts(t, from, to unit.UTC) bool { return from <= t.Add(r.Most) && t.Add(r.Least) <= to }

// Sure reports whether there is one likely offset, and no Range of others.
func (c Correction) Sure() bool { return len(c.Likely) == 1 && c.Range == nil }

// Best corrects a time of the era by the last of the likely offsets.
func (c Correction) Best(t unit.UTC) unit.UTC { return t.Add(c.Likely[len(c.Likely)-1]) }

// Earliest returns the earliest that a time of the era is likely to have been.
func (c Correction) Earliest(t unit.UTC) unit.UTC {
	if c.Contradicted {
		return t.Add(min(slices.Min(c.Likely), c.Range.Least))
	}
	return t.Add(slices.Min(c.Likely))
}

// Latest returns the latest that a time of the era is likely to have been.
func (c Correction) Latest(t unit.UTC) unit.UTC {
	if c.Contradicted {
		return t.Add(max(slices.Max(c.Likely), c.Range.Most))
	}
	return t.Add(slices.Max(c.Likely))
}

// ranges yields every offset that cannot be ruled out.
func (c Correction) ranges(yield func(Range) bool) {
	for _, offset := range c.Possible {
		if !yield(Range{offset, offset}) {
			return
		}
	}
	if c.Range != nil {
		yield(*c.Range)
	}
}

// MayLie reports whether a time of the era can truly have been between from and to.
func (c Correction) MayLie(t, from, to unit.UTC) bool {
	for r := range c.ranges {
		if r.puts(t, from, to) {
			return true
		}
	}
	return false
}

// Corrections holds the correction of each era.
type Corrections struct {
	first checkin.Era
	eras  []Correction
}

var uncorrected = Correction{Likely: []time.Duration{0}, Possible: []time.Duration{0}}

// Of returns an era's correction. An era that the timeline lacks gets none.
func (c Corrections) Of(era checkin.Era) Correction {
	if era < c.first || int(era-c.first) >= len(c.eras) {
		return uncorrected
	}
	return c.eras[era-c.first]
}

// Corrections works out the correction of each era.
func (t *Timeline) Corrections() Corrections {
	c := Corrections{first: t.forgotten + 1, eras: make([]Correction, len(t.eras))}
	for i := range t.eras {
		c.eras[i] = t.correction(i)
	}
	return c
}

// Correction works out the correction of one era.
func (t *Timeline) Correction(era checkin.Era) Correction {
	if era <= t.forgotten || era > t.Era() {
		return uncorrected
	}
	return t.correction(int(era - t.forgotten - 1))
}

// correction works out the correction of the era at an index. It prefers an offset on
// which the cluster and the meter have agreed, unless they may have been wrong alike. If there
// is none, it takes those that put the era after the previous one and before the next.
func (t *Timeline) correction(own int) Correction {
	chain := t.chainOf(own)
	room := t.roomFor(chain)
	c := Correction{Likely: chain.believed(t.eras[own].confirmed()), Possible: chain.offsets()}
	c.ByMeter = slices.DeleteFunc(slices.Clone(c.Likely), func(offset time.Duration) bool { return anyAgrees(chain.cluster, offset) })
	fitting := slices.DeleteFunc(slices.Clone(c.Likely), room.excludes)
	agreed := len(chain.agreed()) > 0
	switch {
	case len(fitting) == 0 && room.bounded():
		c.Contradicted = true
		if !agreed {
			c.Likely = []time.Duration{room.Least + (room.Most-room.Least)/2}
		}
	case len(fitting) == 0 && slices.Max(c.Likely) < room.Least:
		// The era would have begun before the previous one ended, and either could be the wrong one.
		c.Likely = distinct(slices.Concat(c.Likely, slices.DeleteFunc(chain.offsets(), room.excludes)))
	case len(fitting) > 0 && !agreed:
		c.Likely = fitting
	case agreed && room.bounded():
		before, after := t.carriedInto(chain, room)
		c.Likely = distinct(slices.Concat(before, c.Likely, after))
		c.Possible = distinct(slices.Concat(c.Possible, before, after))
	}
	if c.Contradicted || !agreed && room.bounded() {
		c.Range = &room
	} else if !agreed || len(fitting) == 0 {
		c.Beside = t.beside(chain, room)
	}
	return c
}

// carriedInto returns the errors that a chain may share with the era before it, and with the era after,
// as offsets that fit its room. Clocks that are wrong alike stay so through an outage, so the meter's
// agreement on one side of it proves no more than its agreement on the other.
func (t *Timeline) carriedInto(c chain, room Range) (before, after []time.Duration) {
	// shared returns a neighbour's possible errors. edge is the chain's era beside it, whose offset is given.
	shared := func(neighbour, edge int, offset time.Duration) (offsets []time.Duration) {
		if !t.eras[neighbour].confirmed() || !t.eras[edge].confirmed() {
			return nil
		}
		for _, e := range t.chainOf(neighbour).believed(true) {
			if !agree(e, 0) && !room.excludes(offset+e) {
				offsets = append(offsets, offset+e)
			}
		}
		return offsets
	}
	if c.first > 0 && !t.eras[c.first].measured {
		before = shared(c.first-1, c.first, c.cluster[0])
	}
	if c.last+1 < len(t.eras) && !t.eras[c.last+1].measured {
		after = shared(c.last+1, c.last, c.cluster[len(c.cluster)-1])
	}
	return before, after
}

func (r Range) bounded() bool { return r.Least <= r.Most && r.Most <= r.Least+maxRange }

// A chain is an era, and the eras that are joined to it by measured steps. Their
// clocks are given as offsets from that era's clock.
type chain struct {
	first, last int
	// cluster holds each era's offset, and meter the offset of each sighting.
	cluster, meter []time.Duration
}

func (t *Timeline) chainOf(own int) chain {
	c := chain{first: own, last: own}
	var offset time.Duration
	for c.first > max(own-maxSteps, 0) && t.eras[c.first].measured {
		offset -= t.eras[c.first].step
		c.first--
	}
	for c.last < min(own+maxSteps, len(t.eras)-1) && t.eras[c.last+1].measured {
		c.last++
	}
	for i := c.first; i <= c.last; i++ {
		if i > c.first {
			offset += t.eras[i].step
		}
		c.cluster = append(c.cluster, offset)
		for _, s := range t.eras[i].sightings {
			c.meter = append(c.meter, offset+s.skew)
		}
	}
	return c
}

// offsets returns the offset of every clock in the chain: the cluster's and the meter's.
func (c chain) offsets() []time.Duration { return distinct(slices.Concat(c.cluster, c.meter)) }

// agreed returns the cluster's offsets that the meter showed too, in any era of the chain.
func (c chain) agreed() []time.Duration {
	return slices.DeleteFunc(slices.Clone(c.cluster), func(offset time.Duration) bool { return !anyAgrees(c.meter, offset) })
}

// believed returns the offsets on which the cluster and the meter agreed, or all offsets if
// they never did. confirmed says that they agreed in the chain's own era.
func (c chain) believed(confirmed bool) []time.Duration {
	agreed := c.agreed()
	if len(c.meter) == 0 {
		agreed = c.cluster
	}
	switch n := len(agreed); {
	case n == 0:
		return c.offsets()
	case !agree(agreed[0], agreed[n-1]):
		return distinct(agreed)
	case confirmed && agree(agreed[n-1], 0):
		return uncorrected.Likely
	default:
		return distinct(agreed[n-1:]) // the clock returned to its first offset, so those in between were errors
	}
}

// roomFor returns the offsets that put a chain between its nearest neighbours
// in which the cluster and the meter agreed.
func (t *Timeline) roomFor(c chain) Range {
	room := Range{-Unknown, Unknown}
	for i, outages := c.first-1, 0; i >= 0 && !t.eras[i+1].measured && outages < maxOutages; outages++ {
		before := t.chainOf(i)
		if len(before.agreed()) > 0 {
			ended := t.eras[i+1].previousEnd.Add(slices.Min(before.believed(false)))
			room.Least = ended.Sub(t.eras[c.first].start) + c.cluster[0]
			break
		}
		i = before.first - 1
	}
	for i, outages := c.last+1, 0; i < len(t.eras) && !t.eras[i].measured && outages < maxOutages; outages++ {
		after := t.chainOf(i)
		if len(after.agreed()) > 0 {
			began := t.eras[i].start.Add(slices.Max(after.believed(false)))
			room.Most = began.Sub(t.eras[c.last+1].previousEnd) + c.cluster[len(c.cluster)-1]
			break
		}
		i = after.last + 1
	}
	return room
}

func anyAgrees(offsets []time.Duration, offset time.Duration) bool {
	return slices.ContainsFunc(offsets, func(o time.Duration) bool { return agree(o, offset) })
}

// distinct drops each offset that is within unit.StepTolerance (1 s) of an earlier one,
// and rounds those within it of zero to zero.
func distinct(offsets []time.Duration) (kept []time.Duration) {
	for _, o := range offsets {
		if o.Abs() <= unit.StepTolerance {
			o = 0
		}
		if !slices.ContainsFunc(kept, func(k time.Duration) bool { return (k - o).Abs() <= unit.StepTolerance }) {
			kept = append(kept, o)
		}
	}
	return kept
}

// Told calls visit with each range of timestamps that the cluster may have given
// out while the true time was between from and to. Each era is widened by reach
// at both ends, since a device dates reports from a timestamp long after it got it.
func (t *Timeline) Told(from, to unit.UTC, reach time.Duration, visit func(from, to unit.UTC)) {
	visit(from, to)
	for i, e := range t.eras {
		for r := range t.correction(i).ranges {
			first, last := from.Add(-r.Most), to.Add(-r.Least)
			if r != (Range{}) && first <= t.endOf(i).Add(reach) && e.start.Add(-reach) <= last {
				visit(first, last)
			}
		}
	}
}

// LeastSince returns a lower bound on the timestamps given out since the true time was from.
func (t *Timeline) LeastSince(from unit.UTC) unit.UTC {
	least := from
	for i, e := range t.eras {
		for r := range t.correction(i).ranges {
			if first := from.Add(-r.Most); first <= t.endOf(i) {
				least = min(least, max(first, e.start))
			}
		}
	}
	return least
}

// endOf returns the last time of an era. The present one has no end.
func (t *Timeline) endOf(i int) unit.UTC {
	if i+1 == len(t.eras) {
		return t.eras[i].start.Add(Unknown)
	}
	return t.eras[i+1].previousEnd
}
