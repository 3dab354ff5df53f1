package room

import (
	"math/bits"

	"prearm/protocol/unit"
)

// A Holder is one shard, as its lender knows it.
type Holder struct {
	Account
	// Can is the most that its homes could fill.
	Can unit.Watts
	// Had is what it held before it last gave any back.
	Had unit.Watts
	// Silent says that it has not been heard. It holds what it last held, and is lent no more.
	Silent bool
}

// A Region is the holders of one sale.
type Region struct {
	Sold unit.Watts
	// Cover is the percentage of Sold that it may take on for others.
	Cover   int
	Holders []Holder
}

// stillPerMille is how far from what is wanted a holder's room may be, and stay. Otherwise it would follow every wobble of the offers.
const stillPerMille = 5

// Move recalls and lends room in a fleet, and reports whether it changed any account. Regions cover for each other within
// their group. Each is to have its own sale, and what its homes cannot fill goes to others that can.
//
// A sale may pass from one group to another, so a group grows only into what the whole fleet has sold and nobody holds.
// It may lend again what it has just been given back, so that one group's excess does not stop the others' covers.
func Move(groups ...[]Region) (moved bool) {
	var unclaimed unit.Watts
	for _, group := range groups {
		sold, _, claimed := totals(group)
		unclaimed += sold - claimed
	}
	for _, group := range groups {
		sold, held, claimed := totals(group)
		moved = move(group, min(sold, claimed+max(unclaimed, 0))-held) || moved
		_, _, after := totals(group)
		unclaimed -= after - claimed
	}
	return moved
}

// totals returns what a group has sold, what it holds, and the most that it may hold without growing.
func totals(group []Region) (sold, held, claimed unit.Watts) {
	var had unit.Watts
	for i := range group {
		sold, held, had = sold+group[i].Sold, held+group[i].sum(Holder.held), had+group[i].sum(Holder.had)
	}
	return sold, held, max(held, min(had, sold))
}

// move is [Move] for one group, which may hold so much more than it does.
func move(group []Region, more unit.Watts) (moved bool) {
	for i, want := range wants(group) {
		r := &group[i]
		for j, part := range r.parts(want) {
			h, still := &r.Holders[j], part*stillPerMille/1000
			before := h.Account
			// The rule. Only this line keeps promise 5: what is wanted is a preference.
			free := h.Held() + min(more, r.limit()-r.sum(Holder.held))
			if h.Usable() > part+still {
				h.RecallTo(part)
			} else if !h.Silent && h.Usable() < part-still && (free >= part || free > h.Usable()+still) {
				h.lend(part, free)
			}
			more, moved = more-h.Held()+before.Held(), moved || h.Account != before
		}
	}
	return moved
}

func (r *Region) limit() unit.Watts { return r.Sold.Percent(100 + r.Cover) }

func (r *Region) sum(of func(Holder) unit.Watts) (sum unit.Watts) {
	for _, h := range r.Holders {
		sum += of(h)
	}
	return sum
}

func (h Holder) held() unit.Watts { return h.Held() }

func (h Holder) had() unit.Watts { return h.Had }

// can takes a silent holder to fill what it has, since nobody else could have that.
func (h Holder) can() unit.Watts {
	if h.Silent {
		return h.Usable()
	}
	return max(h.Can, 0)
}

// wants returns what each region should have. Room that nobody can fill stays with the region that sold it.
func wants(group []Region) []unit.Watts {
	want, short, spare := make([]unit.Watts, len(group)), make([]unit.Watts, len(group)), make([]unit.Watts, len(group))
	var allShort, allSpare unit.Watts
	for i := range group {
		r := &group[i]
		can := min(r.sum(Holder.can), r.limit())
		want[i], short[i], spare[i] = r.Sold, max(r.Sold-can, 0), max(can-r.Sold, 0)
		allShort, allSpare = allShort+short[i], allSpare+spare[i]
	}
	passed := min(allShort, allSpare)
	given, taken := divide(passed, short), divide(passed, spare)
	for i := range want {
		want[i] += taken[i] - given[i]
	}
	return want
}

// parts divides a region's room by what each holder can fill. The silent keep theirs, as far as there is that much.
// What nobody can fill is spread evenly, so that it is at hand when offers rise.
func (r *Region) parts(want unit.Watts) []unit.Watts {
	kept, can, heard := make([]unit.Watts, len(r.Holders)), make([]unit.Watts, len(r.Holders)), make([]unit.Watts, len(r.Holders))
	for i, h := range r.Holders {
		if h.Silent {
			kept[i] = h.can()
		} else {
			can[i], heard[i] = h.can(), 1
		}
	}
	forSilent := min(want, total(kept))
	filled := min(want-forSilent, total(can))
	parts, byOffers, evenly := divide(forSilent, kept), divide(filled, can), divide(want-forSilent-filled, heard)
	for i := range parts {
		parts[i] += byOffers[i] + evenly[i]
	}
	return parts
}

func total(watts []unit.Watts) (sum unit.Watts) {
	for _, w := range watts {
		sum += w
	}
	return sum
}

// divide shares out all of some watts in proportion to weights, or none if there are no weights.
func divide(watts unit.Watts, weights []unit.Watts) []unit.Watts {
	parts, left := make([]unit.Watts, len(weights)), total(weights)
	for i, weight := range weights {
		if weight > 0 {
			high, low := bits.Mul64(uint64(watts), uint64(weight))
			part, _ := bits.Div64(high, low, uint64(left))
			parts[i] = unit.Watts(part)
			watts, left = watts-parts[i], left-weight
		}
	}
	return parts
}
