package fleet

import (
	"maps"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/annals"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Tokens move, remove and return devices. All of that can be undone, but it takes megawatts away until it is, and a route is
// kept for good. So the log itself rations tokens, whichever node they ask (promise 9). See journal/daily-work.md.

const (
	allowancePeriod = 24 * time.Hour
	// In a day, tokens may remove or return allowedPercent of the devices ever enrolled, or leastAllowed if that is more.
	allowedPercent, leastAllowed = 2, 50
	// They may move as many, up to mostMoved. So a thief needs weeks to use up maxTokenRoutes.
	mostMoved = 1000
	// maxTokenRoutes leaves the other routes to the authority.
	maxTokenRoutes = topology.MaxRoutes / 2
)

// Allowances say how much of each ration tokens have used, as the time at which it will be whole again.
type Allowances struct {
	Moves, Removals unit.UTC `json:",omitempty"`
}

func (s *State) removalsPerDay() int { return max(leastAllowed, s.register.count()*allowedPercent/100) }

func (s *State) movesPerDay() int { return min(s.removalsPerDay(), mostMoved) }

// used returns how much of an allowance has yet to grow back. A clock that was once far ahead costs no more than a day.
func (s *State) used(whole *unit.UTC) time.Duration {
	*whole = min(*whole, s.Time.Add(allowancePeriod))
	return max(*whole, s.Time).Sub(s.Time)
}

func costOf(devices, perDay int) time.Duration {
	return allowancePeriod / time.Duration(perDay) * time.Duration(devices)
}

func (s *State) refuseOverAllowance(whole *unit.UTC, devices, perDay int, deed string, c *Command) *Refusal {
	if c.Bearer == nil {
		return nil
	}
	left := int((allowancePeriod - s.used(whole)) / costOf(1, perDay))
	if devices <= left {
		return nil
	}
	return refuse(Forbidden, "tokens may %s %d devices a day, and have %d left, so none of these %d was changed: wait, or use --authority. "+
		"If that is more than you have done, look in prearm audit for a stolen token", deed, perDay, left, devices)
}

func (s *State) spend(whole *unit.UTC, devices, perDay int, c *Command) {
	if c.Bearer != nil {
		*whole = s.Time.Add(s.used(whole) + costOf(devices, perDay))
	}
}

func (s *State) refuseTokensMove(m *Move, c *Command) *Refusal {
	t := s.Config.Topology
	region, _ := t.Region(m.Region)
	moving, routes := 0, len(t.Routes)
	for _, id := range m.Devices {
		if _, moves := t.RouteTo(region, id); moves {
			if moving++; len(t.Routes.Of(id).Shards) == 1 {
				routes++
			}
		}
	}
	if c.Bearer != nil && routes > max(maxTokenRoutes, len(t.Routes)) {
		return refuse(Forbidden, "over %d devices would have been moved, and no token may do that: use --authority", maxTokenRoutes)
	}
	return s.refuseOverAllowance(&s.Allowances.Moves, moving, s.movesPerDay(), "move", c)
}

// A Removal takes devices out of service, or returns them.
type Removal annals.Removal

func (x *Removal) subject() string {
	if len(x.Devices) == 1 {
		return "removals/" + x.Devices[0].String() + "/"
	}
	return "removals/"
}

// remove writes its own line for the audit log, so that the line can be trusted when a copy of it is replayed.
func (s *State) remove(x *Removal, c *Command) (string, *Refusal) {
	devices := slices.Compact(slices.Sorted(slices.Values(x.Devices)))
	if len(devices) == 0 || len(devices) > api.MaxRemoval {
		return "", refuse(Invalid, "%d devices: send 1 to %d at a time", len(devices), api.MaxRemoval)
	}
	if x.AsOf != 0 && c.Bearer != nil || x.AsOf < 0 {
		return "", refuse(Forbidden, "only the authority may give as_of, which must be after 1970: leave it out")
	}
	if refusal := s.refuseOverAllowance(&s.Allowances.Removals, len(devices), s.removalsPerDay(), "remove or return", c); refusal != nil {
		return "", refusal
	}
	byShard := make(map[shard.ID][]checkin.DeviceID)
	for _, id := range devices {
		at := s.Config.Topology.ShardOf(id)
		byShard[at] = append(byShard[at], id)
	}
	var ordering Ordering
	for _, id := range slices.Sorted(maps.Keys(byShard)) {
		edit := &directive.Edit{Devices: byShard[id], Remove: !x.Return, Return: x.Return}
		ordering.Orders = append(ordering.Orders, Order{Shard: id, Order: directive.Order{Edit: edit}})
	}
	if refusal := s.order(&ordering, c); refusal != nil {
		return "", refusal
	}
	s.spend(&s.Allowances.Removals, len(devices), s.removalsPerDay(), c)
	return annals.Removal{Devices: devices, Return: x.Return, AsOf: x.AsOf}.String(), nil
}
