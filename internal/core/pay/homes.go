package pay

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"prearm/api"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Sums are a region's figures for a whole month, or a home's part of them. One that cannot be known is nil.
type Sums struct {
	Sold      *int64 `json:"sold_wh"`
	Held      *int64 `json:"held_wh"`
	Payable   *int64 `json:"payable_wh"`
	Delivered *int64 `json:"delivered_mj"`
}

// Sum adds up a region's hours.
func Sum(hours []api.RegionHour, region string) Sums {
	sum := api.RegionMonth{Sold: new(int64), Delivered: new(int64), Payable: new(int64)}
	for i := range hours {
		if hours[i].Region == region {
			addHour(&sum, &hours[i])
		}
	}
	return Sums{sum.Sold, &sum.Held, sum.Payable, sum.Delivered}
}

// A Home is what is known of one in a region's month: the watt-seconds that it was seen to hold, and the millijoules in its records.
type Home struct {
	ID              checkin.DeviceID
	Name            string
	Seen, Delivered int64
}

// Homes are a region's.
type Homes map[checkin.DeviceID]Home

// Add adds to a home's figures. The first name that it is given stays.
func (hs Homes) Add(more Home) {
	h := hs[more.ID]
	hs[more.ID] = Home{more.ID, cmp.Or(h.Name, more.Name), h.Seen + more.Seen, h.Delivered + more.Delivered}
}

// Divide visits each home, in order of name, with its part of a region's month. The parts add up to the region's sums exactly.
// If the homes were not seen for all that the region held, as before an upgrade, their parts of that are unknown,
// and the zero Home is visited first with the whole of it.
func (hs Homes) Divide(hours []api.RegionHour, region string, visit func(Home, Sums)) {
	whole := Sum(hours, region)
	var seen, before int64
	for _, h := range hs {
		seen += h.Seen
	}
	partOf := func(whole *int64, h Home) *int64 {
		if whole == nil {
			return nil
		}
		return new(portion(*whole, before+h.Seen, seen) - portion(*whole, before, seen))
	}
	if seen/3600+unseenAtMost(hours, region) < *whole.Held*95/100 || seen == 0 && *whole.Held > 0 {
		visit(Home{}, Sums{Held: whole.Held, Payable: whole.Payable})
		whole.Held, whole.Payable = nil, nil
	}
	for _, h := range slices.SortedFunc(maps.Values(hs), func(a, b Home) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) }) {
		part := Sums{Held: partOf(whole.Held, h), Payable: partOf(whole.Payable, h)}
		if whole.Delivered != nil {
			part.Delivered = &h.Delivered
		}
		visit(h, part)
		before += h.Seen
	}
}

// unseenAtMost returns about how many watt-hours a region can hold between two looks at its homes, at each end of a month.
func unseenAtMost(hours []api.RegionHour, region string) (most int64) {
	for _, h := range hours {
		if h.Region == region {
			most = max(most, h.Held*2*shard.HeldInterval.Milliseconds()/millisPerHour)
		}
	}
	return most
}

// portion returns whole × part ÷ of, where the product may not fit in 64 bits.
func portion(whole, part, of int64) int64 {
	high, low := bits.Mul64(uint64(whole), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(max(of, 1)))
	return int64(quotient)
}
