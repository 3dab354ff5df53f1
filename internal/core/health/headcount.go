package health

import (
	"cmp"
	"math"
	"slices"

	"prearm/protocol/checkin"
)

// A headcount joins the gateways' counts of some kind of home. One home can be in all of them, so they cannot be added.
type headcount struct {
	named   []namedHome
	largest int
}

// A namedHome stands for an equal part of its gateway's count: for itself alone, if that gateway has named them all.
type namedHome struct {
	id        checkin.DeviceID
	standsFor float64
}

// add takes one gateway's count, and the lowest ids in it.
func (h *headcount) add(count int, lowest []checkin.DeviceID) {
	h.largest = max(h.largest, count)
	for _, id := range lowest {
		h.named = append(h.named, namedHome{id, float64(count) / float64(len(lowest))})
	}
}

// homes returns how many different homes there surely are, and how many there probably are.
// Both are exact if the gateways have named them all.
func (h *headcount) homes() (sure, likely int) {
	slices.SortFunc(h.named, func(a, b namedHome) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(b.standsFor, a.standsFor))
	})
	h.named = slices.CompactFunc(h.named, func(a, b namedHome) bool { return a.id == b.id })
	var estimate float64
	for _, home := range h.named {
		estimate += home.standsFor
	}
	sure = max(len(h.named), h.largest)
	return sure, max(sure, int(math.Round(estimate)))
}
