// Package standby lets other shards take over the share of one that has lost its majority, with no help from the fleet group.
//
// A shard holds its share on a lease, which names the shards that may take it. Every node is a witness. The shard
// renews the lease by being heard by half of them, and grants no plan that outlasts it. If over half have not heard
// the shard for the lease's whole term, the lease has lapsed, and the takers borrow their parts.
// The two quorums share a witness, so a shard and its takers are never armed together (promise 5).
// A shard that cannot reach half of the witnesses asks its takers to waive the lease, and keeps the parts of those that do.
//
// journal/share-leases.md has the argument.
package standby

import (
	"cmp"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/handover"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const (
	// leastWitnesses is the smallest cluster in which a majority of the nodes can lack a majority of a group's seats.
	leastWitnesses = topology.Voters + 2
	maxTakers      = 32

	// In calm a node tells Fanout witnesses of its leases in each Interval, however many there are.
	Fanout   = 4
	Interval = 500 * time.Millisecond

	// freshFor is how lately a taker must have renewed its own lease.
	freshFor = 5 * time.Second
)

// A Roll is who takes part in a lease.
type Roll struct {
	Witnesses []topology.NodeID
	Takers    []Taker
}

// A Taker is a shard, and the most that it may take.
type Taker struct {
	Shard checkin.ShardID
	Most  unit.Watts
}

// NewRoll returns a shard's roll. candidates are the shards of its product, in order, with their covers.
func NewRoll(self checkin.ShardID, nodes []topology.NodeID, candidates []Taker) Roll {
	if len(nodes) < leastWitnesses {
		return Roll{}
	}
	next, _ := slices.BinarySearchFunc(candidates, self, func(t Taker, id checkin.ShardID) int { return cmp.Compare(t.Shard, id) })
	takers := slices.Grow([]Taker(nil), min(len(candidates), maxTakers))
	for i := 0; i < len(candidates) && len(takers) < maxTakers; i++ {
		if t := candidates[(next+i)%len(candidates)]; t.Shard != self && t.Most > 0 {
			takers = append(takers, t)
		}
	}
	return Roll{Witnesses: nodes, Takers: takers}
}

// Like reports whether two rolls have the same members, and covers within a quarter of each other.
func (r Roll) Like(other Roll) bool {
	return slices.Equal(r.Witnesses, other.Witnesses) && slices.EqualFunc(r.Takers, other.Takers, func(a, b Taker) bool {
		return a.Shard == b.Shard && 4*max(a.Most, b.Most) <= 5*min(a.Most, b.Most)
	})
}

func (r Roll) renewalQuorum() int { return (len(r.Witnesses) + 1) / 2 }
func (r Roll) lapseQuorum() int   { return len(r.Witnesses)/2 + 1 }

// renewalAge is how old a renewal may be in calm. A lease is that much longer than a plan's, and so shortens none.
func (r Roll) renewalAge() time.Duration { return time.Duration(3+r.renewalQuorum()/Fanout) * Interval }

func shardsOf(takers []Taker) (ids []checkin.ShardID) {
	for _, t := range takers {
		ids = append(ids, t.Shard)
	}
	return ids
}

func sum(takers []Taker) (total unit.Watts) {
	for _, t := range takers {
		total += t.Most
	}
	return total
}

// A Lease says what becomes of a shard's share if it is not heard for Term. It is never changed in place.
type Lease struct {
	Shard checkin.ShardID
	// Number is the log entry that wrote it, and Series the first lease since the shard's last lapse or recall.
	Number, Series uint64
	Roll
	Terms
}

// Terms are the parts of a lease that follow the shard's assignment.
type Terms struct {
	Epoch, Revision uint64
	Product         contract.Product
	Term            time.Duration
	// Watts is what may be taken, of Share.
	Watts, Share unit.Watts
}

func (l *Lease) compare(other *Lease) int {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), cmp.Compare(l.Number, other.Number))
}

// part returns a taker's part of so many watts. absent sums the covers of takers that
// can take nothing. The rest divide their parts too, up to twice their own.
func (r Roll) part(t Taker, watts, absent unit.Watts) unit.Watts {
	all := sum(r.Takers)
	return min(t.Most, handover.Portion(watts, t.Most, max(all-absent, all/2, t.Most)))
}

// A Renewal says that enough witnesses heard a lease, at most Age before an entry's stamp. The zero Renewal is none.
type Renewal struct {
	Number uint64
	Age    time.Duration
}

// A Lapse tells one taker that a lease has lapsed. It has no Takers, and its Watts are that taker's part.
type Lapse struct {
	Lease
	// Age is the most time that has passed since.
	Age time.Duration
}

// News is what a shard's leader puts into an entry.
type News struct {
	Roll    *Roll // nil unless it has changed
	Renewal Renewal
	Lapses  []Lapse
}
