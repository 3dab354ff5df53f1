package fleet

import (
	"maps"
	"slices"

	"prearm/internal/core/shard"
)

// A shard can lose entries that this log has kept. So the log keeps the latest orders after their receipts, and in
// each new epoch gives every shard those that it lacks, before any other (promises 6 and 9).

// Bounds on the orders that are kept, for the whole fleet, in devices: each is about 2 MB. Those that bring
// devices have a bound of their own, and so do those that revoke, so that nothing that a token can do pushes out a revocation.
const (
	maxKeptArrivals    = 2 * maxClaim
	maxKeptChanges     = maxClaim
	maxKeptRevocations = maxClaim
	// parcelWeight is how many applicants take the room of one parcel.
	parcelWeight = 10
	// applicantBytes is about the room of one.
	applicantBytes = 64
)

// weights returns what an order counts towards each bound.
func weights(o *shard.Order) (arrivals, changes int) {
	if revocations(o) > 0 {
		return 0, 0
	}
	arrivals = len(o.Enroll) + len(o.Resave)/applicantBytes
	if o.Edit != nil {
		changes += len(o.Edit.Devices)
	}
	if t := o.Transfer; t != nil {
		arrivals += parcelWeight*len(t.Adopt) + len(t.Leave) + len(t.Stay) + len(t.Release)
	}
	if arrivals > 0 {
		return arrivals, 0
	}
	return 0, max(changes, 1)
}

func revocations(o *shard.Order) int { return len(o.Revoke) + len(o.Former) }

// keep adds an order that has been obeyed. A name that the shard has erased is erased here too.
func (q *Queue) keep(o shard.Order) {
	if o.Edit != nil && o.Edit.Forget {
		for i := range q.Kept {
			q.Kept[i] = q.Kept[i].Without(o.Edit.Devices)
		}
	}
	q.Kept = append(q.Kept, o)
}

func (s *State) trimKept() {
	s.trimKeptTo(maxKeptArrivals, func(o *shard.Order) int { arrivals, _ := weights(o); return arrivals })
	s.trimKeptTo(maxKeptChanges, func(o *shard.Order) int { _, changes := weights(o); return changes })
	s.trimKeptTo(maxKeptRevocations, revocations)
}

// trimKeptTo drops the oldest orders of whichever shard has most, until all are within a bound.
func (s *State) trimKeptTo(bound int, weight func(*shard.Order) int) {
	total, sums := 0, make(map[shard.ID]int)
	for id, q := range s.Queues {
		for i := range q.Kept {
			sums[id] += weight(&q.Kept[i])
		}
		total += sums[id]
	}
	for ids := slices.Sorted(maps.Keys(sums)); total > bound; {
		id := slices.MaxFunc(ids, func(a, b shard.ID) int { return sums[a] - sums[b] })
		q := s.Queues[id]
		i := slices.IndexFunc(q.Kept, func(o shard.Order) bool { return weight(&o) > 0 })
		sums[id] -= weight(&q.Kept[i])
		total -= weight(&q.Kept[i])
		if i >= len(q.Kept)-q.Doubted {
			q.Doubted--
		}
		q.Kept = slices.Delete(q.Kept, i, i+1)
		s.Queues[id] = q
	}
}

// doubtOrders comes with each new epoch.
func (s *State) doubtOrders() {
	for id, q := range s.Queues {
		q.Doubted = len(q.Kept)
		s.Queues[id] = q
	}
}

func (q Queue) doubted() []shard.Order { return q.Kept[len(q.Kept)-q.Doubted:] }

// inThisEpoch returns the place under which an order is delivered now.
func (s *State) inThisEpoch(p shard.Place) shard.Place {
	return shard.Place{Epoch: s.Config.Epoch, LastTheft: s.Config.Keys.LastTheft, Number: p.Number}
}

// NotLost returns the number of the newest doubted order that a shard still has, given the last that it obeyed; or zero.
func (s *State) NotLost(id shard.ID, last shard.Place) (number uint64) {
	for _, o := range s.Queues[id].doubted() {
		if !last.Before(o.Place) {
			number = o.Place.Number
		}
	}
	return number
}
