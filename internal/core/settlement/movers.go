package settlement

import (
	"cmp"
	"maps"
	"slices"

	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
)

// Movers are the devices that have been in more than one shard. Each has its reports in all of those, and
// one record (promise 4), in the shard that it was in when the event began.
type Movers struct {
	// Extracts are those to fold for each shard, beside its own.
	Extracts map[shard.ID][]*shard.Extract
	devices  map[checkin.DeviceID]*shard.Extract
}

// A visit is a stay, and the extract of its shard.
type visit struct {
	shard.Stay
	in     *shard.Extract
	member *shard.Member
}

// GatherMovers sorts out the answers of the revision's [Revision.Joint] cuts to a query for movers.
// A wrong clock can put a record in the wrong region, but never in two or in none.
func (r *Revision) GatherMovers(extracts []shard.Extract) *Movers {
	visits := make(map[checkin.DeviceID][]visit)
	var timelines []timeline.Timeline
	for i := range extracts {
		x, members := &extracts[i], make(map[checkin.DeviceID]*shard.Member)
		timelines = append(timelines, x.Timeline)
		for j := range x.Members {
			members[x.Members[j].ID] = &x.Members[j]
		}
		for _, s := range x.Stays {
			// The shard that enrolled a device gives it a record, unless that shard is read here too.
			if members[s.Device] != nil && r.IsJoint(s.Device.Shard()) {
				visits[s.Device] = append(visits[s.Device], visit{s, x, members[s.Device]})
			}
		}
	}
	m := &Movers{make(map[shard.ID][]*shard.Extract), make(map[checkin.DeviceID]*shard.Extract)}
	for _, id := range slices.Sorted(maps.Keys(visits)) {
		m.add(visits[id], r.Event, timelines)
	}
	for i := range extracts {
		for _, f := range extracts[i].Reports {
			if x := m.devices[f.Device]; x != nil {
				x.Reports = append(x.Reports, f)
			}
		}
	}
	return m
}

// add puts a device in an extract of its owner's. That has the timeline and the gaps of its first shard, which date its enrolment.
func (m *Movers) add(visits []visit, e Event, timelines []timeline.Timeline) {
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.Moves, b.Moves) })
	first, owner, member, used := visits[0].in, visits[0].in.Shard, *visits[0].member, 0
	for _, v := range visits {
		if v.Since <= e.Crossing {
			owner = v.in.Shard
		}
		member.Follow(v.member, &v.in.Timeline)
		used = max(used, v.in.Allowance[member.ID])
	}
	i := slices.IndexFunc(m.Extracts[owner], func(x *shard.Extract) bool { return x.Shard == first.Shard })
	if i < 0 {
		x := &shard.Extract{Shard: first.Shard, Timeline: first.Timeline.Beside(timelines), Gaps: first.Gaps, Allowance: shard.Allowance{}}
		i, m.Extracts[owner] = len(m.Extracts[owner]), append(m.Extracts[owner], x)
	}
	x := m.Extracts[owner][i]
	x.Members, x.Allowance[member.ID], m.devices[member.ID] = append(x.Members, member), used, x
}

// LeaveOut takes the movers out of a shard's own extract.
func (m *Movers) LeaveOut(x *shard.Extract) *shard.Extract {
	if len(m.devices) > 0 {
		x.Members = slices.DeleteFunc(x.Members, func(member shard.Member) bool { return m.devices[member.ID] != nil })
	}
	return x
}

// IsJoint reports whether a shard is among the revision's [Revision.Joint] cuts.
func (r *Revision) IsJoint(id shard.ID) bool { return r.JointCut(id).Through != 0 }

// JointCut returns a shard's joint cut, or an empty cut if it has none.
func (r *Revision) JointCut(id shard.ID) Cut {
	if i := slices.IndexFunc(r.Joint, func(c Cut) bool { return c.Shard == id }); i >= 0 {
		return r.Joint[i]
	}
	return Cut{Shard: id}
}
