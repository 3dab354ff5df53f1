// Package annals is the record of what has been done to the rosters: each fact once, in order, with its true date.
//
// The fleet group files every order that a shard has obeyed in its history, on disk, where nothing pushes it out. A shard's
// last order is its cursor. One that has lost entries is given all that follow, under their first dates (promises 6 and 9).
// What the fleet group itself has lost is read from a copy of the audit log. See journal/annals.md.
package annals

import (
	"encoding/json"
	"maps"
	"slices"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Fact is an order that a shard has obeyed. Its Place and its Obeyed say when.
type Fact struct {
	Shard shard.ID
	directive.Order
	// Retagged are the devices whose tags it replaced. The tags themselves are in no page.
	Retagged Devices `json:",omitempty"`
}

// Key returns what the fact with a number is filed under. That is above any audit entry's number, and below any statement's key.
func Key(id shard.ID, number uint64) int64 { return int64(1<<61 | uint64(id)<<44 | number) }

// Annals are the part of the record that the fleet group's state holds.
type Annals struct {
	// Unfiled are the facts that the next page will have.
	Unfiled []Fact `json:",omitempty"`
	// Tags has each shard's taggings, and Resaved the latest facts with salvaged reports. No page has either.
	Tags    map[shard.ID][]Tagging `json:",omitempty"`
	Resaved []Fact                 `json:",omitempty"`
	// Itineraries have the moves that were read from a copy of the audit log.
	Itineraries Itineraries `json:",omitempty"`
	// Recoveries are those in the same copies. Relapses are what they came to, once no copy was heeded any more.
	Recoveries []unit.UTC       `json:",omitempty"`
	Relapses   []timeline.Range `json:",omitempty"`
}

// Add notes a fact. Tags that the shard has erased are erased here too.
func (a *Annals) Add(f Fact) {
	if f.Edit != nil && f.Edit.Forget {
		forgotten := slices.Sorted(slices.Values(f.Edit.Devices))
		for id := range a.Tags {
			a.untag(id, func(device checkin.DeviceID) bool { _, found := slices.BinarySearch(forgotten, device); return found })
		}
	}
	lasting, tags := f.Lasting(shard.Retag)
	filed := Fact{Shard: f.Shard, Order: lasting}
	if f.Edit != nil && f.Edit.Retag {
		filed.Retagged = slices.Sorted(maps.Keys(tags))
	}
	a.Unfiled = append(a.Unfiled, filed)
	if a.retag(&f, tags); len(f.Resave) > 0 {
		a.keepResaved(f)
	}
}

// File returns the unfiled facts as a page, which the caller must store under each of the keys. Both are nil if there are none.
func (a *Annals) File() (keys []int64, page []byte) {
	if len(a.Unfiled) == 0 {
		return nil, nil
	}
	for _, f := range a.Unfiled {
		keys = append(keys, Key(f.Shard, f.Place.Number))
	}
	page, _ = json.Marshal(a.Unfiled) // they came from JSON
	a.Unfiled = nil
	return keys, page
}
