package settlement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"prearm/internal/core/extract"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Movers are the devices that have been both in one shard and in another. Each has its reports in all of its
// shards, and one record (promise 4), in the one that it was in when the event began.
type Movers struct {
	own shard.ID
	// Extracts are those for the shard to fold, beside its own.
	Extracts []*extract.Extract
	// devices has the extract of each, or nil if its record is another shard's.
	devices map[checkin.DeviceID]*extract.Extract
	// byRoute has the extracts by their devices' shards, in order of arrival.
	byRoute map[string]*extract.Extract
	// visits are those of the devices whose records the shard has.
	visits map[checkin.DeviceID][]visit
	// savedElsewhere has those of them with a report in another shard.
	savedElsewhere map[checkin.DeviceID]bool
}

// A visit is a stay, and the extract of its shard.
type visit struct {
	moves.Stay
	in     *extract.Extract
	member *roster.Member
	// later says that it surely began after the event, so the rating that it brought may have been raised since. A repeated move may bring a repeated raise.
	later bool
	// began is Since on the trace, and left, unless zero, is when the shard let the device go.
	began, left unit.UTC
	// times dates the shard's timestamps, and gaps are those of its gaps that may meet the event.
	times *timeline.Map
	gaps  []logbook.LostTime
	// replayed says that its date is that of a forgotten move.
	replayed bool
	// perhaps says that the event may have fallen in it, for all that is known of some forgotten moves.
	perhaps bool
	// stranded says that the device had left by the event's end, and was revoked before that move could be made again.
	stranded bool
}

// DropStays takes some devices' stays out of the answers to a query for movers.
func DropStays(extracts []extract.Extract, drop func(in *extract.Extract, device checkin.DeviceID) bool) {
	for i := range extracts {
		x := &extracts[i]
		x.Stays = slices.DeleteFunc(x.Stays, func(s moves.Stay) bool { return drop(x, s.Device) })
	}
}

// Unreleased returns, by the shard that enrolled them, the devices that have stays only in others. That one may have been cut before it let them go.
func Unreleased(extracts []extract.Extract) map[shard.ID]map[checkin.DeviceID]bool {
	released := make(map[checkin.DeviceID]bool)
	for i := range extracts {
		for _, s := range extracts[i].Stays {
			released[s.Device] = released[s.Device] || s.Device.Shard() == extracts[i].Shard
		}
	}
	unreleased := make(map[shard.ID]map[checkin.DeviceID]bool)
	for id, is := range released {
		if !is && unreleased[id.Shard()] == nil {
			unreleased[id.Shard()] = map[checkin.DeviceID]bool{id: true}
		} else if !is {
			unreleased[id.Shard()][id] = true
		}
	}
	return unreleased
}

// GatherMovers sorts out a shard's movers. The extracts answer a query for movers, from the [Revision.Joint] cuts of that
// shard and of its partners. Each partner comes to the same owner for a device, so no record is in two.
func (r *Revision) GatherMovers(own shard.ID, extracts []extract.Extract) *Movers {
	visits, reports := r.visitsIn(extracts), reportsAfterGaps(extracts)
	m := &Movers{own: own, devices: make(map[checkin.DeviceID]*extract.Extract), byRoute: make(map[string]*extract.Extract), visits: make(map[checkin.DeviceID][]visit)}
	m.savedElsewhere = make(map[checkin.DeviceID]bool)
	for _, id := range slices.Sorted(maps.Keys(visits)) {
		visits[id] = genuine(id, visits[id])
		r.recallMoves(visits[id], reports[id])
		m.devices[id] = nil
		if owner, unread := r.ownerOf(id, visits[id]); owner == own {
			m.add(visits[id], unread)
			m.visits[id] = visits[id]
		}
	}
	for i := range extracts {
		journeys := extracts[i].Journeys()
		for _, f := range slices.Concat(extracts[i].Reports, extracts[i].Parts) {
			switch x := m.devices[f.Device]; {
			case x == nil:
			case !slices.ContainsFunc(visits[f.Device], func(v visit) bool { return v.in.Shard == extracts[i].Shard }):
			case f.Report.Partial:
				x.Parts = append(x.Parts, journeys.Along(f))
			default:
				x.Reports = append(x.Reports, journeys.Along(f))
				m.savedElsewhere[f.Device] = m.savedElsewhere[f.Device] || extracts[i].Shard != own
			}
		}
	}
	for _, x := range m.Extracts {
		x.JoinJourneys()
	}
	return m
}

// genuine returns a device's visits in order, less any under another key than it was enrolled with. A stolen leader
// can have its shard adopt a made-up parcel, and honest seats would then vouch for its reports (promise 9).
func genuine(id checkin.DeviceID, visits []visit) []visit {
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.Moves, b.Moves) })
	enrolled := visits[max(0, slices.IndexFunc(visits, func(v visit) bool { return v.in.Shard == id.Shard() }))].member.PublicKey
	return slices.DeleteFunc(visits, func(v visit) bool { return v.member.PublicKey != enrolled })
}

// visitsIn returns each device's visits, in no order.
func (r *Revision) visitsIn(extracts []extract.Extract) map[checkin.DeviceID][]visit {
	visits := make(map[checkin.DeviceID][]visit)
	for i := range extracts {
		x, members := &extracts[i], make(map[checkin.DeviceID]*roster.Member)
		for j := range x.Members {
			members[x.Members[j].ID] = &x.Members[j]
		}
		times, left := x.Timeline.Map(r.Around.Clocks), make(map[moves.Stay]unit.UTC)
		locate := func(s moves.Stay) timeline.Date {
			return times.Locate(checkin.Moment{Era: times.EraOf(s.Index), Time: s.Since})
		}
		for _, d := range x.Departures {
			left[moves.Stay{Device: d.Device, Moves: d.Moves}] = locate(d).Best
		}
		gaps := gapsAround(r.Event, x.Lost, times).meeting
		cameAgain := make(map[moves.Stay]unit.UTC, len(x.Repeats))
		for _, s := range x.Repeats {
			cameAgain[moves.Stay{Device: s.Device, Moves: s.Moves}] = s.Since
		}
		for _, s := range x.Stays {
			// A forgotten move holds only for forgotten time. The home was then back in its old shard, until the move was made again.
			forgotten := slices.ContainsFunc(gaps, func(g logbook.LostTime) bool { return g.After < s.Index })
			again := cameAgain[moves.Stay{Device: s.Device, Moves: s.Moves}]
			if again != 0 && !forgotten {
				s.Since = again
			}
			// The shard that enrolled a device gives it a record, unless that shard is read here too, or is away.
			if first := s.Device.Shard(); members[s.Device] != nil && (r.IsJoint(first) || r.isAway(first)) {
				began, gone := locate(s), left[moves.Stay{Device: s.Device, Moves: s.Moves}]
				visits[s.Device] = append(visits[s.Device], visit{
					Stay: s, in: x, member: members[s.Device], later: began.From > r.Event.End && !forgotten,
					began: began.Best, left: gone, times: times, gaps: gaps, replayed: again != 0 && forgotten,
					stranded: gone != 0 && gone <= r.Event.End && members[s.Device].Revoked != 0 && len(gaps) > 0,
				})
			}
		}
	}
	return visits
}

// visitAt returns the place of the last visit that had begun by a time on the trace, or else of the first.
func visitAt(visits []visit, t unit.UTC) (at int) {
	for i, v := range visits {
		if v.began <= t {
			at = i
		}
	}
	return at
}

// ownerOf returns the shard that a device was in when the event began, or zero if that is one which is away.
// It also reports whether the device went on to such a shard, which may then have its report.
func (r *Revision) ownerOf(id checkin.DeviceID, visits []visit) (owner shard.ID, unread bool) {
	at := visitAt(visits, r.Event.Crossing)
	v := visits[at]
	if !slices.ContainsFunc(r.Joint, func(c Cut) bool { return c.Through == 0 }) {
		return v.in.Shard, false
	}
	wentAway := func(i int) bool {
		if i+1 < len(visits) {
			return visits[i+1].Moves > visits[i].Moves+1
		}
		return visits[i].left != 0
	}
	cameLater := v.Moves > 0 && v.began > r.Event.Crossing && r.isAway(id.Shard())
	if cameLater || wentAway(at) && v.left != 0 && v.left <= r.Event.Crossing {
		return 0, false
	}
	for i := at; i < len(visits); i++ {
		unread = unread || wentAway(i)
	}
	return v.in.Shard, unread
}

// add puts a device in an extract, and notes whether some of its reports are unread. That has the timeline and the gaps of its first shard, which date its enrolment, and the timelines of its others.
func (m *Movers) add(visits []visit, overfull bool) {
	first, member := visits[0].in, *visits[0].member
	var route []shard.ID
	var timelines []timeline.Timeline
	for _, v := range visits {
		if first.Follow(&member, v.member, v.in); !v.later {
			member.Rating, member.OutSince = max(member.Rating, v.member.Rating), v.member.OutSince
		}
		overfull = overfull || v.in.Overfull[member.ID]
		route, timelines = append(route, v.in.Shard), append(timelines, v.in.Timeline)
	}
	key := fmt.Sprint(route)
	x := m.byRoute[key]
	if x == nil {
		x = &extract.Extract{Shard: first.Shard, Timeline: first.Timeline.Beside(timelines), Lost: first.Lost, Overfull: map[checkin.DeviceID]bool{}}
		m.Extracts, m.byRoute[key] = append(m.Extracts, x), x
	}
	x.Members, x.Overfull[member.ID], m.devices[member.ID] = append(x.Members, member), overfull, x
}

// A posting is a time for which a device was in a region.
type posting struct {
	Span
	region string
}

// Post tells movers' records in which regions their devices were, and when. A home is stood down before
// it moves, so its power counts for the region that it is in at each moment, whichever has its record.
func (m *Movers) Post(f *Folded, regionOf func(shard.ID) string) *Folded {
	for i := range f.Records {
		record := &f.Records[i]
		for j, v := range m.visits[record.ID] {
			p := posting{Span{0, endOfTime}, regionOf(v.in.Shard)}
			if j > 0 {
				last := &record.postings[j-1]
				last.To = max(last.From, v.began)
				p.From = last.To
			}
			record.postings = append(record.postings, p)
			if v.perhaps && p.region != regionOf(m.own) && !slices.Contains(record.perhapsIn, p.region) {
				record.perhapsIn = append(record.perhapsIn, p.region)
			}
			if v.stranded && j == len(m.visits[record.ID])-1 {
				record.perhapsIn = append(record.perhapsIn, "")
			}
		}
	}
	return f
}

// Guests returns the movers whose records make each a [Guest].
func (m *Movers) Guests(moved []*Folded) (homes []checkin.DeviceID) {
	for _, f := range moved {
		for _, home := range f.looselyDated {
			if m.savedElsewhere[home] {
				homes = append(homes, home)
			}
		}
	}
	return homes
}

// LeaveOut takes the movers out of a shard's own extract.
func (m *Movers) LeaveOut(x *extract.Extract) *extract.Extract {
	if len(m.devices) > 0 {
		x.Members = slices.DeleteFunc(x.Members, func(member roster.Member) bool { _, moved := m.devices[member.ID]; return moved })
	}
	return x
}

// IsJoint reports whether a shard is among the revision's [Revision.Joint] cuts.
func (r *Revision) IsJoint(id shard.ID) bool { return r.JointCut(id).Through != 0 }

// isAway reports whether a shard has had movers, and did not answer for its joint cut.
func (r *Revision) isAway(id shard.ID) bool {
	return slices.ContainsFunc(r.Joint, func(c Cut) bool { return c.Shard == id && c.Through == 0 })
}

// JointCut returns a shard's joint cut, or an empty cut if it has none.
func (r *Revision) JointCut(id shard.ID) Cut {
	if i := slices.IndexFunc(r.Joint, func(c Cut) bool { return c.Shard == id }); i >= 0 {
		return r.Joint[i]
	}
	return Cut{Shard: id}
}
