package annals

import (
	"encoding/json"
	"fmt"
	"sort"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
)

// A Replay reads one shard's facts from the pages.
type Replay struct {
	Shard shard.ID
	// Facts is how many it has had. Format 3 kept only its latest, so some numbers may have no page.
	Facts uint64
	// Erasable is [Annals.ErasableOf].
	Erasable map[directive.Place]Erasable
	// First returns the first page that is filed under a key in a range, both ends included, or nil.
	First func(from, to int64) ([]byte, error)
}

// After gives, in order, each fact that follows the shard's last order. It stops when give fails.
func (r *Replay) After(last directive.Place, give func(directive.Order) error) (err error) {
	// Numbers can go back when an epoch begins, so the cursor is found by its place. Most often the shard has lost nothing.
	lacks := func(number uint64) bool {
		var facts []directive.Order
		if err == nil {
			facts, err = r.from(number)
		}
		return len(facts) == 0 || last.Before(facts[0].Place)
	}
	if !lacks(r.Facts) {
		return nil
	}
	next := 1 + uint64(sort.Search(int(r.Facts), func(i int) bool { return lacks(uint64(i) + 1) }))
	for err == nil && next <= r.Facts {
		var facts []directive.Order
		if facts, err = r.from(next); len(facts) == 0 {
			break
		}
		for i := 0; i < len(facts) && err == nil; i++ {
			err, next = give(facts[i]), facts[i].Place.Number+1
		}
	}
	return err
}

// from returns the facts from a number on that the first page with any has.
func (r *Replay) from(number uint64) (facts []directive.Order, _ error) {
	key := Key(r.Shard, number)
	page, err := r.First(key, key)
	if err == nil && page == nil {
		page, err = r.First(key, Key(r.Shard, r.Facts))
	}
	if err != nil || page == nil {
		return nil, err
	}
	var all []Fact
	if err := json.Unmarshal(page, &all); err != nil {
		return nil, fmt.Errorf("reading the changes to shard %d from number %d: %w", r.Shard, number, err)
	}
	for _, f := range all {
		if f.Shard == r.Shard && f.Place.Number >= number {
			facts = append(facts, r.Erasable[f.Place].restore(f.Order))
		}
	}
	return facts, nil
}
