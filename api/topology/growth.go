package topology

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// A new shard begins as a spare: an empty group that is in no region. Nothing is saved in a spare, so its nodes may
// start it from empty disks, which no other group ever does (promise 6). It joins a region once all five hold it.

const (
	// MaxRegions bounds the regions that may be added, counting those retired.
	MaxRegions = contract.MaxRegions
	// maxForgotten is how many numbers a restore or an accepted loss keeps for the shards that it may have forgotten.
	maxForgotten = MaxRegions
	// maxSkipped bounds the empty rows that one reserved number adds. A backup can have forgotten restores and losses too, each with its skip.
	maxSkipped = 10 * maxForgotten
)

// Made reports whether a group exists.
func (t Topology) Made(g GroupID) bool { return t.Seats(g) != Seats{} }

// Spare reports whether a group exists, and has yet to join a region.
func (t Topology) Spare(g GroupID) bool {
	if g == Fleet || !t.Made(g) {
		return false
	}
	_, used := t.RegionOf(checkin.ShardID(g))
	return !used
}

// DoubtShards returns t as it is after a restore or an accepted loss. Those may have forgotten shards whose numbers
// devices' ids still name, so the next numbers are given only to regions that reserve them. A spare is given up,
// since it may have joined a region and saved entries.
func (t Topology) DoubtShards() Topology {
	next := t
	next.Groups, next.Births, next.SeatMoves = make([]Seats, len(t.Groups)), nil, nil
	for _, g := range t.InUse() {
		next.Groups[g] = t.Groups[g]
		next = next.withBirth(g, t.Births[g])
	}
	for _, move := range t.SeatMoves {
		if next.Made(move.Group) {
			next.SeatMoves = append(next.SeatMoves, move)
		}
	}
	next.FirstFresh = GroupID(min(t.nextFresh()+maxForgotten, math.MaxUint16))
	if next.FirstDoubted == 0 {
		for next.Made(next.FirstDoubted + 1) {
			next.FirstDoubted++
		}
		next.FirstDoubted++
	}
	return next
}

// MayBeReused reports whether a forgotten shard, in another region, may have had a shard's number.
func (t Topology) MayBeReused(id checkin.ShardID) bool {
	return t.FirstDoubted != 0 && GroupID(id) >= t.FirstDoubted
}

func (t Topology) nextFresh() int { return max(len(t.Groups), int(t.FirstFresh)) }

// NextGroup returns the number for a shard that no region has reserved. Once the fresh numbers have run out, it is the highest that is unused.
func (t Topology) NextGroup() GroupID {
	g := GroupID(min(t.nextFresh(), math.MaxUint16-1))
	for g != Fleet && t.Made(g) {
		g--
	}
	return g
}

// MayBeForgotten reports whether a number is kept for a forgotten shard.
func (t Topology) MayBeForgotten(g GroupID) bool {
	return g < t.FirstFresh && t.nextFresh() < math.MaxUint16
}

func (t Topology) withBirth(g GroupID, birth uint64) Topology {
	if birth != 0 {
		births := map[GroupID]uint64{g: birth}
		maps.Copy(births, t.Births)
		t.Births = births
	}
	return t
}

// InUse returns the fleet group and every region's shards, in order.
func (t Topology) InUse() []GroupID {
	groups := []GroupID{Fleet}
	for _, id := range t.Shards() {
		groups = append(groups, GroupID(id))
	}
	return groups
}

// Founded returns the shards that the region began with.
func (r Region) Founded() []checkin.ShardID { return r.Shards[:len(r.Shards)-r.Splits] }

// Open returns the shards that take the region's new devices.
func (r Region) Open() []checkin.ShardID {
	if r.Splits > 0 {
		return r.Shards[len(r.Shards)-1:]
	}
	return r.Shards
}

// AddRegion returns t with a region that has no shard yet, or with a retired one back.
func (t Topology) AddRegion(name string) (Topology, error) {
	if _, exists := t.Region(name); exists {
		return t.withRegion(name, func(r *Region) { r.Retired = false }), nil
	}
	if len(t.Regions) >= MaxRegions {
		return t, fmt.Errorf("there are %d regions already, which is the most: use one of them", len(t.Regions))
	}
	t.Regions = append(slices.Clip(t.Regions), Region{Name: name})
	return t, checkName("region", name)
}

// Retire returns t with a region retired.
func (t Topology) Retire(name string) Topology {
	return t.withRegion(name, func(r *Region) { r.Retired, r.Reserved = true, nil })
}

// Reserve returns t with a region that is to have the shard of a given number. That is for a shard which a restore
// has forgotten, and which the ids of its devices still name.
func (t Topology) Reserve(name string, id checkin.ShardID) (Topology, error) {
	for _, r := range t.Regions {
		if !slices.Contains(r.Shards, id) && !slices.Contains(r.Reserved, id) {
			continue
		} else if r.Name != name {
			return t, fmt.Errorf("shard %d is in region %q, not %q: add the region with no shard, and then enrol its devices with --held and --authority", id, r.Name, name)
		}
		return t, nil
	}
	if _, exists := t.Region(name); !exists || id == 0 || int(id) >= min(t.nextFresh()+maxSkipped, math.MaxUint16) {
		return t, fmt.Errorf("this cluster cannot have had a shard %d in region %q", id, name)
	}
	return t.withRegion(name, func(r *Region) { r.Reserved = append(slices.Clip(r.Reserved), id) }), nil
}

// AddSpare returns t with a spare of the given number, on the least loaded of the nodes in a survey.
// It reports false if that group exists, or those nodes cannot fill its seats.
func (t Topology) AddSpare(g GroupID, survey Survey) (_ Topology, added bool) {
	var seats Seats
	m := t.newMover(survey)
	for seat := range seats {
		seats[seat] = m.nextHolder(seats, seat)
	}
	if seats.vacant() > 0 || t.Made(g) {
		return t, false
	}
	t.Groups = slices.Concat(t.Groups, make([]Seats, max(int(g)+1-len(t.Groups), 0)))
	t.Groups[g] = seats
	return t.withBirth(g, t.Loss), true
}

// CaughtUp reports whether all five seats of a group have caught up.
func (s Survey) CaughtUp(t Topology, g GroupID) bool {
	seats := t.Seats(g)
	return !slices.ContainsFunc(seats[:], func(n NodeID) bool { return !slices.Contains(s[n], g) })
}

// Join returns t with a spare as a region's newest shard.
func (t Topology) Join(name string, spare GroupID) Topology {
	id := checkin.ShardID(spare)
	return t.withRegion(name, func(r *Region) {
		r.Splits += min(len(r.Shards), 1)
		r.Shards = append(slices.Clip(r.Shards), id)
		// An empty list must be nil, as it is when read back: topologies are compared.
		r.Reserved = append([]checkin.ShardID(nil), slices.DeleteFunc(slices.Clone(r.Reserved), func(other checkin.ShardID) bool { return other == id })...)
	})
}

func (t Topology) withRegion(name string, change func(*Region)) Topology {
	t.Regions = slices.Clone(t.Regions)
	for i := range t.Regions {
		if t.Regions[i].Name == name {
			change(&t.Regions[i])
		}
	}
	return t
}
