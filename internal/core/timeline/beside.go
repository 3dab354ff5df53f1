package timeline

import (
	"slices"
	"time"

	"prearm/protocol/unit"
)

// If all nodes restart with a wrong clock while the meter is silent, the jump looks
// like an outage. All that is then known of the era is its place in the order of eras.

// maxUnconfirmedGap is the most time between an era's neighbours that is searched, unless the meter
// confirmed both. Otherwise one clock set to 2100 would make every later statement read the whole archive.
const maxUnconfirmedGap = 14 * 24 * time.Hour

// beside returns, for each neighbour across an outage, the offsets that put a chain within maxRange
// of it, and those that put it anywhere between two neighbours. In each direction it stops at the
// first neighbour that the meter confirmed. room is what roomFor returned.
func (t *Timeline) beside(c chain, room Range) (ranges []Range) {
	var between time.Duration
	for i := c.first - 1; i >= 0 && !t.eras[i+1].measured && len(ranges) < maxOutages; {
		before := t.chainOf(i)
		ended := t.endOf(i).Add(slices.Min(before.believed(false)) + between)
		least := ended.Sub(t.eras[c.first].start) + c.cluster[0]
		ranges = append(ranges, Range{least, least + maxRange})
		if len(before.agreed()) > 0 {
			break
		}
		between += t.lengthOf(before)
		i = before.first - 1
	}

	between = 0
	firstAfter := len(ranges)
	limit := firstAfter + maxOutages
	for i := c.last + 1; i < len(t.eras) && !t.eras[i].measured && len(ranges) < limit; {
		after := t.chainOf(i)
		began := t.eras[i].start.Add(slices.Max(after.believed(false)) - between)
		most := began.Sub(t.endOf(c.last)) + c.cluster[len(c.cluster)-1]
		ranges = append(ranges, Range{most - maxRange, most})
		if len(after.agreed()) > 0 || after.last+1 == len(t.eras) {
			break
		}
		between += t.lengthOf(after)
		i = after.last + 1
	}

	if firstAfter > 0 && firstAfter < len(ranges) {
		gap := Range{ranges[0].Least, ranges[firstAfter].Most}
		if gap.Least <= gap.Most && gap.Most <= gap.Least+maxUnconfirmedGap {
			ranges = append(ranges, gap)
		}
	}
	if room.Least != -Unknown && room.Most != Unknown && room.Least <= room.Most {
		ranges = append(ranges, room)
	}
	return ranges
}

// lengthOf returns how long a chain that has ended ran.
func (t *Timeline) lengthOf(c chain) (length time.Duration) {
	for i := c.first; i <= c.last; i++ {
		length += t.endOf(i).Sub(t.eras[i].start)
	}
	return length
}

// Widest returns the least and the most of all the offsets that are not ruled out.
func (c Correction) Widest() Range {
	widest := Range{Unknown, -Unknown}
	for _, r := range slices.AppendSeq(slices.Clone(c.Beside), c.ranges) {
		widest = Range{min(widest.Least, r.Least), max(widest.Most, r.Most)}
	}
	return widest
}

// MayLieBeside is [Correction.MayLie] for the offsets in Beside.
func (c Correction) MayLieBeside(t, from, to unit.UTC) bool {
	return slices.ContainsFunc(c.Beside, func(r Range) bool { return r.puts(t, from, to) })
}

// ToldBeside is [Timeline.Told] for the offsets in each era's Beside.
func (t *Timeline) ToldBeside(from, to unit.UTC, reach time.Duration, visit func(from, to unit.UTC)) {
	for i, e := range t.eras {
		for _, r := range t.correction(i).Beside {
			first := max(from.Add(-r.Most), e.start.Add(-reach))
			last := min(to.Add(-r.Least), t.endOf(i).Add(reach))
			if first <= last {
				visit(first, last)
			}
		}
	}
}
