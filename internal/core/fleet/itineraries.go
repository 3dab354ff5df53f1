package fleet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/annals"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
)

// A move that the fleet group has forgotten is made again, from a copy of the audit log. Once the
// home has arrived, its shard is told when it first did. So statements have it in the right region (promise 10).

// replayWithin is for how long after a forgotten time its moves may be made again. An older copy could undo later ones.
const replayWithin = 7 * 24 * time.Hour

func (s *State) latelyForgotten() []timeline.Range {
	return slices.DeleteFunc(slices.Clone(s.Past), func(r timeline.Range) bool { return s.Time.Sub(r.To) >= replayWithin })
}

// recallMoves notes those of some moves that have been forgotten, and returns how many legs that adds.
func (s *State) recallMoves(moves []annals.Move) (added int) {
	gaps := s.latelyForgotten()
	for _, m := range moves {
		if slices.ContainsFunc(gaps, func(r timeline.Range) bool { return r.From < m.At && m.At < r.To }) {
			if s.Annals.Itineraries == nil {
				s.Annals.Itineraries = make(annals.Itineraries)
			}
			added += s.Annals.Itineraries.Add(m)
		}
	}
	return added
}

// followItineraries takes each device that is at rest one step on. A leg waits for its region to be added again.
func (s *State) followItineraries() {
	all, dates := s.Annals.Itineraries, make(map[shard.ID][]shard.Arrival)
	var changed []topology.Route
	unfinished := all.Unfinished()
	if len(all) > 0 && len(unfinished)+len(s.latelyForgotten()) == 0 {
		s.Annals.Itineraries = nil // no copy is heeded any more
	}
	for _, id := range unfinished {
		own, r := all[id], s.Config.Topology.Routes.Of(id)
		for r.To == 0 && len(own.Legs) > 0 {
			region, _ := s.Config.Topology.Region(own.Legs[0].Region)
			if slices.Contains(region.Shards, r.At) {
				if own.Legs[0].Dated {
					dates[r.At] = append(dates[r.At], shard.Arrival{Device: id, At: own.Legs[0].At})
				}
				own.Legs, own.Begun = own.Legs[1:], false
				continue
			}
			if own.Begun { // it is revoked, or not enrolled; if it is enrolled again, the copy can be read again
				dates[r.At] = append(dates[r.At], shard.Arrival{Device: id, At: own.Legs[0].At, Missed: true})
				own = annals.Itinerary{}
			} else if next, moves := s.Config.routeTo(region, id); moves && len(s.Config.Topology.Routes)+len(changed) < topology.MaxRoutes {
				own.Begun, changed = true, append(changed, next)
			}
			break
		}
		all[id] = own
	}
	for _, id := range slices.Sorted(maps.Keys(dates)) {
		s.queue(Order{Shard: id, Order: shard.Order{Arrivals: dates[id]}})
	}
	if changed != nil {
		s.Config = s.Config.next()
		s.Config.setRoutes(s.Config.Topology.Routes.With(changed...))
	}
}

// sendsItself reports whether a device's itinerary takes it to a region. If not, the operator has other plans, and it ends.
func (s *State) sendsItself(id checkin.DeviceID, region string) bool {
	own := s.Annals.Itineraries[id]
	if slices.ContainsFunc(own.Legs, func(l annals.Leg) bool { return l.Region == region }) {
		return true
	}
	if len(own.Legs) > 0 {
		s.Annals.Itineraries[id] = annals.Itinerary{Through: own.Through}
	}
	return false
}

// arrivals returns the audit log's words for the devices that some new routes bring to other regions.
func (s *State) arrivals(routes topology.Routes) string {
	var legs []annals.Leg
	devices, mayRepeat := make(map[annals.Leg][]checkin.DeviceID), len(s.latelyForgotten()) > 0
	for _, r := range routes {
		if r.At == 0 || r.To != 0 || !s.Config.inTwoRegions(s.Config.Topology.ShardOf(r.Device), r.At) {
			continue
		}
		region, _ := s.Config.Topology.RegionOf(r.At)
		leg := annals.Leg{Region: region.Name, Dated: !mayRepeat}
		if own := s.Annals.Itineraries[r.Device].Legs; len(own) > 0 && own[0].Region == leg.Region && own[0].Dated {
			leg = own[0]
		}
		if devices[leg] = append(devices[leg], r.Device); len(devices[leg]) == 1 {
			legs = append(legs, leg)
		}
	}
	words := make([]string, len(legs))
	for i, leg := range legs {
		words[i] = annals.Move{Devices: devices[leg], Leg: leg}.Arrived()
	}
	return strings.Join(words, "; ")
}

// movesHomes reports whether some device is on its way to another region, or has yet to be.
func (s *State) movesHomes() bool {
	dates := func(o Order) bool { return o.Arrivals != nil }
	return len(s.Annals.Itineraries.Unfinished()) > 0 ||
		slices.ContainsFunc(s.Config.Topology.Routes, func(r topology.Route) bool { return s.Config.inTwoRegions(r.At, cmp.Or(r.To, r.At)) }) ||
		slices.ContainsFunc(s.Config.Topology.Shards(), func(id shard.ID) bool { return slices.ContainsFunc(s.Queues[id].Waiting, dates) })
}
