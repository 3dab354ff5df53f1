package standby

import (
	"cmp"
	"maps"
	"slices"

	"prearm/api/topology"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Reply is a witness's answer to some notices. Asked and Answered are on the asker's clock.
type Reply struct {
	// Heard has the number of each lease whose notice counted.
	Heard           map[checkin.ShardID]uint64
	Silences        []Silence
	Asked, Answered unit.Instant `cbor:"-"`
}

// A Tally is each witness's last reply to one node.
type Tally map[topology.NodeID]Reply

// Renewal returns the newest renewal of a lease that the replies prove.
func (t Tally) Renewal(l *Lease, now unit.Instant) Renewal {
	var asked []unit.Instant
	for _, id := range l.Witnesses {
		if r := t[id]; r.Heard[l.Shard] == l.Number {
			asked = append(asked, r.Asked)
		}
	}
	if len(asked) < max(l.renewalQuorum(), 1) {
		return Renewal{}
	}
	slices.Sort(asked)
	age := now.Sub(asked[len(asked)-l.renewalQuorum()])
	return Renewal{Number: l.Number, Age: age + plan.Drift(age)}
}

// A spell is a time in which a witness did not hear a shard, or a quorum of them did not.
type spell struct {
	witness  topology.NodeID
	lease    *Lease
	from, to unit.Instant
	ends     unit.Instant // the earliest that the lease can have ended
}

// Lapses are the leases that the replies prove to have lapsed.
type Lapses map[checkin.ShardID]spell

// Lapses judges the replies.
func (t Tally) Lapses() Lapses {
	spells := make(map[checkin.ShardID][]spell)
	for _, id := range slices.Sorted(maps.Keys(t)) {
		r := t[id]
		for i := range r.Silences {
			s := &r.Silences[i]
			drift, earlier := plan.Drift(s.For), spells[s.Lease.Shard]
			if n := len(earlier); n == 0 || earlier[n-1].witness != id {
				spells[s.Lease.Shard] = append(earlier, spell{id, &s.Lease, r.Answered.Add(drift - s.For), r.Asked, r.Asked.Add(s.Left - drift)})
			}
		}
	}
	lapses := make(Lapses)
	for id, all := range spells {
		if common, ok := commonSpell(all); ok {
			lapses[id] = common
		}
	}
	return lapses
}

// commonSpell looks for a whole term in which a quorum heard nothing. It goes by the newest lease that any of them has heard.
func commonSpell(all []spell) (common spell, ok bool) {
	common = slices.MaxFunc(all, func(a, b spell) int { return cmp.Or(a.lease.compare(b.lease), cmp.Compare(a.ends, b.ends)) })
	lease := common.lease
	all = slices.DeleteFunc(all, func(s spell) bool { return !slices.Contains(lease.Witnesses, s.witness) })
	if len(all) < lease.lapseQuorum() {
		return common, false
	}
	slices.SortStableFunc(all, func(a, b spell) int { return cmp.Compare(b.to, a.to) })
	for _, s := range all[:lease.lapseQuorum()] {
		common.from, common.to = max(common.from, s.from), s.to
	}
	return common, common.to.Sub(common.from) >= lease.Term+plan.Drift(lease.Term)
}

// For returns the lapses in which a shard has a part.
func (ls Lapses) For(taker checkin.ShardID, now unit.Instant) (own []Lapse) {
	for _, id := range slices.Sorted(maps.Keys(ls)) {
		s := ls[id]
		i := slices.IndexFunc(s.lease.Takers, func(t Taker) bool { return t.Shard == taker })
		if i < 0 {
			continue
		}
		age := max(0, now.Sub(s.ends))
		l := Lapse{Lease: *s.lease, Age: age + plan.Drift(age)}
		l.Watts, l.Takers = l.part(l.Takers[i], l.Watts, ls.absent(s)), nil
		own = append(own, l)
	}
	return own
}

// absent sums the covers of the takers that [Holder.MayTake] bars from a lapse: they fell silent before it, and have lapsed too.
func (ls Lapses) absent(s spell) (covers unit.Watts) {
	for _, t := range s.lease.Takers {
		theirs, lapsed := ls[t.Shard]
		if lapsed && theirs.from.Add(freshFor) < s.ends && theirs.to.Sub(s.from) >= s.lease.Term && slices.Equal(theirs.lease.Witnesses, s.lease.Witnesses) {
			covers += t.Most
		}
	}
	return covers
}
