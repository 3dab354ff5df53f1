package annals

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A move that the fleet group has forgotten is made again, from a copy of the audit log. Once the
// home has arrived, its shard is told when it first did. So statements have it in the right region (promise 10).

// replayWithin is for how long after a forgotten time its moves may be made again. An older copy could undo later ones.
const replayWithin = 7 * 24 * time.Hour

// Lately returns the forgotten times whose moves may still be made again.
func Lately(past logbook.Past, now unit.UTC) logbook.Past {
	return slices.DeleteFunc(slices.Clone(past), func(r timeline.Range) bool { return now.Sub(r.To) >= replayWithin })
}

// An Itinerary has the forgotten moves that one device has yet to make again.
type Itinerary struct {
	Legs []Leg `json:",omitempty"`
	// Begun says that it has been sent on the first.
	Begun bool `json:",omitempty"`
	// Through is the time of the last that it was given. So a copy can be read twice.
	Through unit.UTC
	// Repeated has the date of each leg that has one, and when an earlier replay had last made it again, or zero.
	Repeated map[unit.UTC]unit.UTC `json:",omitempty"`
	// Goal is the operator's last move of it, if that is later than every leg. It is where the device ends.
	Goal Leg `json:",omitzero"`
	// Left, unless zero, is the shard from which the operator has sent it since any leg was begun.
	Left shard.ID `json:",omitempty"`
}

// Itineraries are by device.
type Itineraries map[checkin.DeviceID]Itinerary

// Add gives each move of a forgotten time to those of its devices that have not had it. It returns how many legs that adds.
func (all *Itineraries) Add(moves []Move, forgotten logbook.Past) (added int) {
	for _, m := range moves {
		if !slices.ContainsFunc(forgotten, func(r timeline.Range) bool { return r.From < m.At && m.At < r.To }) {
			continue
		}
		if *all == nil {
			*all = make(Itineraries)
		}
		for _, id := range m.Devices {
			if own := (*all)[id]; own.Through < m.At {
				if own.Goal.At < m.At { // it was forgotten by a later recovery than the one that the operator's move followed
					own.Goal, own.Left = Leg{}, 0
				}
				if own.Legs, own.Through = append(own.Legs, m.Leg), m.At; m.Dated {
					if own.Repeated == nil {
						own.Repeated = make(map[unit.UTC]unit.UTC)
					}
					own.Repeated[m.At] = 0
				}
				(*all)[id] = own
				added++
			}
		}
	}
	return added
}

// Unfinished returns, in order, the devices that have a leg left.
func (all Itineraries) Unfinished() []checkin.DeviceID {
	left := slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(id checkin.DeviceID) bool { return len(all[id].Legs) == 0 })
	slices.Sort(left)
	return left
}

// Follow takes each device that is at rest one step on. It returns their new routes, and the dates to tell
// each shard. A leg waits for its region to be added again.
func (all Itineraries) Follow(t topology.Topology) (routes []topology.Route, dates map[shard.ID][]moves.Arrival) {
	dates = make(map[shard.ID][]moves.Arrival)
	for _, id := range all.Unfinished() {
		own, r := all[id], t.Routes.Of(id)
		if r.To == 0 {
			own.giveWay(t, r.At)
		}
		for r.To == 0 && len(own.Legs) > 0 {
			leg := own.Legs[0]
			region, _ := t.Region(leg.Region)
			if own.Left = 0; slices.Contains(region.Shards, r.At) {
				if own.Legs, own.Begun = own.Legs[1:], false; leg.Dated {
					dates[r.At] = append(dates[r.At], moves.Arrival{Device: id, At: leg.At})
				}
				if len(own.Legs) == 0 && own.Goal.Region != "" && own.Goal.Region != leg.Region {
					own.Legs = []Leg{own.Goal}
				}
				continue
			}
			if own.Begun { // it is revoked, or not enrolled; if it is enrolled again, the copy can be read again
				own, dates[r.At] = Itinerary{}, append(dates[r.At], moves.Arrival{Device: id, At: leg.At, Missed: true})
			} else if next, moves := t.RouteTo(region, id); moves && len(t.Routes)+len(routes) < topology.MaxRoutes {
				own.Begun, routes = true, append(routes, next)
			}
			break
		}
		all[id] = own
	}
	return routes, dates
}

// giveWay has a device go straight to its goal, if it has been moved by hand already, or if a leg would wait for its region.
// A stay that has no date leaves its region in the forgotten time unknown, so no statement is wrong for that (promise 10).
func (own *Itinerary) giveWay(t topology.Topology, at shard.ID) {
	moved := own.Left != 0 && t.InTwoRegions(own.Left, at)
	holdsUp := func(l Leg) bool {
		region, _ := t.Region(l.Region)
		return l.Region != own.Goal.Region && (moved || region.Retired || len(region.Shards) == 0)
	}
	switch {
	case own.Goal.Region == "" || !slices.ContainsFunc(own.Legs, holdsUp):
	case !isIn(t, own.Goal.Region, at):
		own.Legs, own.Begun = []Leg{own.Goal}, false
	case moved:
		own.Legs = nil
	}
}

func isIn(t topology.Topology, name string, id shard.ID) bool {
	region, _ := t.Region(name)
	return slices.Contains(region.Shards, id)
}

// Leads reports whether an operator's move of a device waits for its forgotten ones. It does if they pass through
// that region, or start from it: nothing else would then tell statements that the device was ever elsewhere.
func (all Itineraries) Leads(t topology.Topology, id checkin.DeviceID, region string) bool {
	legs := all[id].Legs
	return len(legs) > 0 && (isIn(t, region, t.ShardOf(id)) || slices.ContainsFunc(legs, func(l Leg) bool { return l.Region == region }))
}

// Divert notes an operator's move of a device, so that no forgotten one, which is older, has the last word.
// mayReplay says that a copy of the audit log may yet be read.
func (all *Itineraries) Divert(t topology.Topology, id checkin.DeviceID, goal Leg, mayReplay bool) {
	own := (*all)[id]
	if !mayReplay && len(own.Legs) == 0 {
		return
	}
	if own.Goal = goal; !all.Leads(t, id, goal.Region) {
		own.Legs, own.Begun, own.Left = nil, false, cmp.Or(own.Left, t.ShardOf(id))
	}
	if *all == nil {
		*all = make(Itineraries)
	}
	(*all)[id] = own
}

// Arrivals returns the audit log's words for the devices that some new routes bring to other regions.
// mayRepeat says that a move by hand may repeat a forgotten one.
func (all Itineraries) Arrivals(t topology.Topology, routes topology.Routes, mayRepeat bool) string {
	var legs []Leg
	devices := make(map[Leg][]checkin.DeviceID)
	for _, r := range routes {
		if r.At == 0 || r.To != 0 || !t.InTwoRegions(t.ShardOf(r.Device), r.At) {
			continue
		}
		region, _ := t.RegionOf(r.At)
		leg := Leg{Region: region.Name, Dated: !mayRepeat}
		if own := all[r.Device].Legs; len(own) > 0 && own[0].Region == leg.Region && own[0].Dated {
			leg = own[0]
		}
		if devices[leg] = append(devices[leg], r.Device); len(devices[leg]) == 1 {
			legs = append(legs, leg)
		}
	}
	words := make([]string, len(legs))
	for i, leg := range legs {
		words[i] = Move{Devices: devices[leg], Leg: leg}.Arrived()
	}
	return strings.Join(words, "; ")
}
