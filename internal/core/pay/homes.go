package pay

import (
	"cmp"
	"maps"
	"slices"

	"prearm/api"
	"prearm/internal/core/earnings"
	"prearm/protocol/checkin"
)

// Sums are a region's figures for a whole month, or a home's part of them. One that cannot be known is nil.
type Sums struct {
	Sold      *int64 `json:"sold_wh"`
	Held      *int64 `json:"held_wh"`
	Payable   *int64 `json:"payable_wh"`
	Delivered *int64 `json:"delivered_mj"`
	// Undecided is the part of Held that lies in hours whose pay is not known. Payable is for the other hours.
	Undecided *int64 `json:"undecided_wh"`
}

// Sum adds up a region's hours.
func Sum(hours []api.RegionHour, region string) Sums {
	sum := emptyMonth(region)
	for i := range hours {
		if hours[i].Region == region {
			addHour(&sum, &hours[i])
		}
	}
	return Sums{sum.Sold, &sum.Held, &sum.Known.Payable, sum.Delivered, &sum.Undecided}
}

// A Home is what is known of one in a region's month: the watt-seconds that it was seen to hold, and the millijoules in its records.
type Home struct {
	ID              checkin.DeviceID
	Name            string
	Seen, Delivered int64
	// Payable and Undecided are parts of Seen, as in [api.Holder].
	Payable, Undecided int64
	Estimated          bool
}

// HomeOf returns a home as the API lists it.
func HomeOf(h api.Holder) Home {
	if h.Payable == nil { // the cluster has yet to be upgraded, and has one weight for the month
		h.Payable, h.Undecided, h.Estimated = &h.Held, h.Held, true
	}
	return Home{ID: h.ID, Name: h.Name, Seen: h.Held, Payable: *h.Payable, Undecided: h.Undecided, Estimated: h.Estimated}
}

// Homes are a region's.
type Homes map[checkin.DeviceID]Home

// Add adds to a home's figures. The first name that it is given stays.
func (hs Homes) Add(more Home) {
	h := hs[more.ID]
	hs[more.ID] = Home{more.ID, cmp.Or(h.Name, more.Name), h.Seen + more.Seen, h.Delivered + more.Delivered, h.Payable + more.Payable, h.Undecided + more.Undecided, h.Estimated || more.Estimated}
}

// Divide visits each home, in order of name, with its part of a region's month. The parts add up to the region's sums exactly.
// If the homes were not seen for all that the region held, as before an upgrade, their parts of that are unknown,
// and the zero Home is visited first with the whole of it. It also has any energy whose homes are not known.
func (hs Homes) Divide(hours []api.RegionHour, region string, visit func(Home, Sums)) {
	whole := Sum(hours, region)
	homes := slices.SortedFunc(maps.Values(hs), func(a, b Home) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	homes = slices.DeleteFunc(homes, func(h Home) bool { return h.ID == 0 })
	var held, payable, undecided []int64
	for _, h := range homes {
		held, payable, undecided = append(held, h.Seen), append(payable, h.Payable), append(undecided, h.Undecided)
	}
	seen := total(held)
	divisible := seen/3600+unseenAtMost(hours, region) >= *whole.Held*95/100 && (seen > 0 || *whole.Held == 0)
	if divisible {
		held, payable, undecided = whole.divide(held, payable, undecided)
	} else {
		held, payable, undecided = nil, nil, nil
	}
	give := func(h Home, part Sums) {
		if whole.Delivered != nil {
			part.Delivered = &h.Delivered
		}
		visit(h, part)
	}
	if rest := *whole.Held - total(held); rest > 0 || hs[0].Delivered != 0 {
		give(hs[0], Sums{Held: &rest, Payable: new(*whole.Payable - total(payable)), Undecided: new(*whole.Undecided - total(undecided))})
	}
	for i, h := range homes {
		if divisible {
			give(h, Sums{Held: &held[i], Payable: &payable[i], Undecided: &undecided[i]})
		} else {
			give(h, Sums{})
		}
	}
}

// divide returns the parts of the sums, given each home's weights. What is payable, what is undecided and the rest each go
// by their own weights, and a home held all three. So none is paid for more than it held.
func (s Sums) divide(seen, seenPayable, seenUndecided []int64) (held, payable, undecided []int64) {
	const fine = 1000 // so that the three are rounded as one
	rest, seenRest := *s.Held-*s.Payable-*s.Undecided, less(seen, seenPayable, seenUndecided)
	if total(seenRest) == 0 {
		seenRest = seen
	}
	payable, undecided = apportion(*s.Payable, seenPayable), apportion(*s.Undecided, seenUndecided)
	held = apportion(*s.Held, added(apportion(fine*rest, seenRest), apportion(fine**s.Payable, seenPayable), apportion(fine**s.Undecided, seenUndecided)))
	return added(apportion(rest, less(held, payable, undecided)), payable, undecided), payable, undecided
}

// added adds b and c to a.
func added(a, b, c []int64) []int64 {
	for i := range a {
		a[i] += b[i] + c[i]
	}
	return a
}

// less returns whatever is left of a, without b and c.
func less(a, b, c []int64) []int64 {
	left := make([]int64, len(a))
	for i := range a {
		left[i] = max(a[i]-b[i]-c[i], 0)
	}
	return left
}

// unseenAtMost returns about how many watt-hours a region can hold between two looks at its homes, at each end of a month.
func unseenAtMost(hours []api.RegionHour, region string) (most int64) {
	for _, h := range hours {
		if h.Region == region {
			most = max(most, h.Held*2*earnings.HeldInterval.Milliseconds()/millisPerHour)
		}
	}
	return most
}
