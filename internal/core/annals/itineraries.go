package annals

import (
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
		for r.To == 0 && len(own.Legs) > 0 {
			leg := own.Legs[0]
			region, _ := t.Region(leg.Region)
			if slices.Contains(region.Shards, r.At) {
				if own.Legs, own.Begun = own.Legs[1:], false; leg.Dated {
					dates[r.At] = append(dates[r.At], moves.Arrival{Device: id, At: leg.At})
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

// Divert reports whether an operator's move of a device is to be made. It is not if its itinerary goes there. Otherwise that ends.
func (all Itineraries) Divert(id checkin.DeviceID, region string) bool {
	own := all[id]
	if slices.ContainsFunc(own.Legs, func(l Leg) bool { return l.Region == region }) {
		return false
	}
	if len(own.Legs) > 0 {
		all[id] = Itinerary{Through: own.Through, Repeated: own.Repeated}
	}
	return true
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
