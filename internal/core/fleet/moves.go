package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/annals"
	"prearm/internal/core/directive"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// The routes in the fleet config say where each moved device is to be. The leader asks the shards where it is, and
// orders the next step. It remembers nothing, so the same steps finish a move after a change of leader, and mend
// one that a restore has left half done.

// maxPacked bounds the devices that are between shards at once, and so the parcels in one entry, to about 1 MB.
const maxPacked = 1000

// maxSighted bounds the other devices that one step asks about. A shard's answer may have a parcel for each.
const maxSighted = 5 * maxPacked

// LeastSighted is how many devices a shard is asked about, however thin its link. Their parcels take 20 kB at most.
const LeastSighted = 32

// A Move sends devices to a region.
type Move struct {
	Devices []checkin.DeviceID
	Region  string
}

// A Rerouting changes some routes, unless any has changed since the one that it was worked out from.
type Rerouting struct {
	Since  uint64
	Routes topology.Routes `json:",omitempty"`
	// Orders hand the devices over.
	Orders []Order `json:",omitempty"`
}

func (s *State) move(m *Move, c *Command) (string, *Refusal) {
	t := s.Config.Topology
	region, _ := t.Region(m.Region)
	if region.Retired || len(region.Shards) == 0 {
		return "", refuse(Invalid, "region %q cannot take devices: use one of %v", m.Region, s.Config.Regions())
	}
	if refusal := s.refuseTokensMove(m, c); refusal != nil {
		return "", refusal
	}
	var changed []topology.Route
	for _, id := range m.Devices {
		if r, moves := t.RouteTo(region, id); moves && !s.Annals.Itineraries.Leads(t, id, m.Region) {
			changed = append(changed, r)
		}
	}
	routes := t.Routes.With(changed...)
	if len(routes) > topology.MaxRoutes {
		return "", refuse(Conflict, "over %d devices would have been moved, which is the most: revoke these, and enrol them in their new region", topology.MaxRoutes)
	}
	led, mayReplay := 0, len(annals.Lately(s.Past, s.Time)) > 0
	for _, id := range m.Devices {
		if s.Annals.Itineraries.Leads(t, id, m.Region) {
			led++
		}
		s.Annals.Itineraries.Divert(t, id, annals.Leg{Region: m.Region, At: s.Time}, mayReplay)
	}
	if len(changed)+led == 0 {
		return "", nil
	}
	s.spend(&s.Allowances.Moves, len(changed)+led, s.movesPerDay(), c)
	s.Config = s.Config.next()
	s.Config.setRoutes(routes)
	return fmt.Sprintf("began to move %s to region %q: %v", counted(len(changed)+led, "device"), m.Region, m.Devices), nil
}

// followItineraries takes the forgotten moves one step on.
func (s *State) followItineraries() {
	routes, dates := s.Annals.Itineraries.Follow(s.Config.Topology)
	for _, id := range slices.Sorted(maps.Keys(dates)) {
		s.queue(Order{Shard: id, Order: directive.Order{Arrivals: dates[id]}})
	}
	if routes != nil {
		s.Config = s.Config.next()
		s.Config.setRoutes(s.Config.Topology.Routes.With(routes...))
	} else if len(annals.Lately(s.Past, s.Time))+len(s.Annals.Itineraries.Unfinished()) == 0 {
		s.Annals.EndReplays() // no copy is heeded any more
	}
}

// CaseIn is [Books.Case] of the state's books, which may have their shelf, with what forgotten moves leave in doubt.
func (s *State) CaseIn(b *Books, id settlement.EventID) (Case, *Refusal) {
	c, refusal := b.Case(id)
	if c.Forgotten {
		times := s.Sales.Timeline.Map(s.Meter.Evidence())
		onTrace := func(t unit.UTC) unit.UTC { return times.Locate(s.momentAt(t)).Best }
		c.Moving, c.Unconfirmed = s.movesHomes(), s.Config.RosterUnconfirmed
		c.PutBack = s.Annals.PutBack(c.Event.Start, c.Event.End, onTrace)
	}
	return c, refusal
}

// movesHomes reports whether some device is on its way to another region, or has yet to be, or to be dated.
func (s *State) movesHomes() bool {
	t, dates := s.Config.Topology, func(o Order) bool { return o.Arrivals != nil }
	return len(s.Annals.Itineraries.Unfinished()) > 0 ||
		slices.ContainsFunc(t.Routes, func(r topology.Route) bool { return t.InTwoRegions(r.At, cmp.Or(r.To, r.At)) }) ||
		slices.ContainsFunc(t.Shards(), func(id shard.ID) bool { return slices.ContainsFunc(s.Queues[id].Waiting, dates) })
}

func (c *Config) setRoutes(routes topology.Routes) {
	c.Topology.Routes, c.Rerouted = routes, c.Version
}

// refuseRoutes checks the first routes of some devices.
func (s *State) refuseRoutes(routes topology.Routes) *Refusal {
	t := s.Config.Topology
	if len(t.Routes)+len(routes) > topology.MaxRoutes {
		return refuse(Invalid, "over %d devices would be outside the shards that their ids name, which is the most: give these new credentials", topology.MaxRoutes)
	}
	for _, r := range routes {
		if len(t.Routes.Of(r.Device).Shards) > 1 {
			return refuse(Stale, "devices have been moved meanwhile")
		}
	}
	return nil
}

// enrolsStrangers reports whether the order has an applicant whose id names another shard.
func (o Order) enrolsStrangers() bool {
	return slices.ContainsFunc(o.Enroll, func(a roster.Applicant) bool { return a.ID.Shard() != o.Shard })
}

// doubtRoutes has every move checked again. A shard that has forgotten entries may have a device that it had released, or lack one that it had adopted.
func (c *Config) doubtRoutes() {
	routes := slices.Clone(c.Topology.Routes)
	for i := range routes {
		routes[i].To = cmp.Or(routes[i].To, routes[i].At)
	}
	if routes != nil {
		c.setRoutes(routes)
	}
}

func (s *State) reroute(x *Rerouting, c *Command) (string, *Refusal) {
	if x.Since != s.Config.Rerouted {
		return "", refuse(Stale, "devices have been moved meanwhile")
	}
	if refusal := s.order(&Ordering{Orders: x.Orders}, c); refusal != nil || x.Routes == nil {
		return "", refusal
	}
	arrivals := s.Annals.Itineraries.Arrivals(s.Config.Topology, x.Routes, len(annals.Lately(s.Past, s.Time)) > 0)
	s.Config = s.Config.next()
	s.Config.setRoutes(s.Config.Topology.Routes.With(x.Routes...))
	return arrivals, nil
}

// misses reports whether an order could fail to reach a device that it names, because that has left its shard.
func (o *Order) misses(routes topology.Routes) bool {
	if o.Suspension.Action == directive.ResumeAll {
		return slices.ContainsFunc(routes, func(r topology.Route) bool { return r.Packed })
	}
	return routes != nil && slices.ContainsFunc(o.Devices(), func(id checkin.DeviceID) bool {
		r := routes.Of(id)
		return r.Packed || r.At != o.Shard
	})
}

// OpenMoves returns routes that are not finished, and whose shards have obeyed every earlier step. It has all that are
// packed. Of too many others it has a part, and the next at the next turn, so that homes which are not ready hold up no others.
func (s *State) OpenMoves(turn int) []topology.Route {
	busy := make(map[shard.ID]bool)
	for id, q := range s.Queues {
		busy[id] = q.Doubted > 0 || slices.ContainsFunc(q.Waiting, func(o Order) bool { return o.Transfer != nil || o.enrolsStrangers() })
	}
	var packed, others []topology.Route
	for _, r := range cmp.Or(s.Config, new(Config)).Topology.Routes {
		switch {
		case r.To == 0, slices.ContainsFunc(r.Shards, func(id shard.ID) bool { return busy[id] }):
		case r.Packed:
			packed = append(packed, r)
		default:
			others = append(others, r)
		}
	}
	if len(others) == 0 {
		return packed
	}
	parts := (len(others) + maxSighted - 1) / maxSighted
	others = others[turn%parts*maxSighted:]
	others = others[:min(len(others), maxSighted)]
	first := turn / parts * LeastSighted % len(others) // on a thin link only the first few are asked about
	return slices.Concat(packed, others[first:], others[:first])
}

// Sightings are what shards have of the devices for which they answered.
type Sightings map[shard.ID]map[checkin.DeviceID]moves.Whereabouts

// cover reports whether all of a route's shards have answered for its device.
func (seen Sightings) cover(r topology.Route) bool {
	return !slices.ContainsFunc(r.Shards, func(id shard.ID) bool { _, answered := seen[id][r.Device]; return !answered })
}

// A Window is how many devices may be released at once, or zero at first. Nobody serves them until their parcels have
// crossed, so it follows what the links have carried in one step. It only sets the pace, so a new leader may begin afresh.
type Window int

func (w Window) size() int { return cmp.Or(int(w), 4*LeastSighted) }

// After returns the window that follows a step's sightings.
func (w Window) After(open []topology.Route, seen Sightings) Window {
	packed, carried := 0, 0
	for _, r := range open {
		if r.Packed {
			if packed++; seen.cover(r) {
				carried++
			}
		}
	}
	if carried < packed {
		return Window(max(carried, LeastSighted))
	}
	return Window(min(max(w.size(), carried*3/2), maxPacked))
}

// NextTransfer returns the command that takes each open move one step on, if all of its shards have answered. It reports false if there is no step to take.
func (c *Config) NextTransfer(open []topology.Route, seen Sightings, window Window) (_ Command, due bool) {
	p := transferPlan{seen: seen, window: window, transfers: make(map[shard.ID]*moves.Transfer)}
	x := &Rerouting{Since: c.Rerouted}
	for _, packed := range []bool{true, false} { // those that no shard serves go first
		for _, r := range open {
			if r.Packed != packed || !seen.cover(r) {
				continue
			}
			if next := p.step(r); next.At != r.At || next.To != r.To || next.Packed != r.Packed {
				x.Routes = append(x.Routes, next)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.transfers)) {
		x.Orders = append(x.Orders, Order{Shard: id, Order: directive.Order{Transfer: p.transfers[id]}})
	}
	return Command{Change: x}, x.Orders != nil || x.Routes != nil
}

type transferPlan struct {
	seen      Sightings
	transfers map[shard.ID]*moves.Transfer
	packed    int
	window    Window
}

func (p *transferPlan) of(id shard.ID) *moves.Transfer {
	if p.transfers[id] == nil {
		p.transfers[id] = new(moves.Transfer)
	}
	return p.transfers[id]
}

// hasRoom reports whether one more device may be packed.
func (p *transferPlan) hasRoom() bool {
	p.packed++
	return p.packed <= maxPacked
}

// step plans one device's next step, and returns its route afterwards. No shard adopts it until every other has let it go.
func (p *transferPlan) step(r topology.Route) topology.Route {
	in := func(id shard.ID) moves.Presence { return p.seen[id][r.Device].Presence }
	if i := slices.IndexFunc(r.Shards, func(id shard.ID) bool { return in(id) == moves.Expelled }); i >= 0 && in(r.To) != moves.Expelled {
		r.To = r.Shards[i] // it stays where it was revoked
	}
	held := false
	for _, id := range r.Shards {
		switch presence := in(id); {
		case id == r.To, presence == moves.Gone, presence == moves.Absent, presence == moves.Expelled:
			continue
		case presence == moves.Here:
			p.of(id).Leave = append(p.of(id).Leave, r.Device)
			if r.At == r.To && in(r.To).Served() { // the shard has forgotten the move, and statements need it noted before the home is ready
				p.of(id).Release = append(p.of(id).Release, r.Device)
			}
		case presence == moves.Ready && p.packed < p.window.size() && p.hasRoom():
			p.of(id).Release, r.Packed = append(p.of(id).Release, r.Device), true
		}
		if held = true; in(r.At) == moves.Absent || in(r.At) == moves.Gone {
			r.At = id
		}
	}
	if held {
		return r
	}
	return p.arrive(r, in(r.To))
}

// arrive is step for a device that no other shard serves.
func (p *transferPlan) arrive(r topology.Route, there moves.Presence) topology.Route {
	var newest moves.Whereabouts
	for _, id := range r.Shards {
		if w := p.seen[id][r.Device]; w.Parcel != nil && w.Moves >= newest.Moves {
			newest = w
		}
	}
	switch {
	case there.Served() && newest.Parcel != nil && newest.Moves >= p.seen[r.To][r.Device].Moves: // it has forgotten that the device was away
		if p.hasRoom() {
			p.of(r.To).Adopt = append(p.of(r.To).Adopt, newest.Parcel)
		}
	case there == moves.Here, there == moves.Expelled:
		r.At, r.To, r.Packed = r.To, 0, false
	case there == moves.Leaving, there == moves.Ready:
		p.of(r.To).Stay = append(p.of(r.To).Stay, r.Device)
	case newest.Parcel == nil: // its enrolment has been forgotten
		return topology.Route{Device: r.Device}
	case p.hasRoom():
		p.of(r.To).Adopt, r.Packed = append(p.of(r.To).Adopt, newest.Parcel), true
	}
	return r
}

// A Retirement ends a region that has no devices and no share. Its shards stay, with its history.
type Retirement struct {
	Region string
	// Seen is how many orders each of its shards had obeyed before it was found to be empty.
	Seen map[shard.ID]uint64 `json:",omitempty"`
}

func (s *State) retire(x *Retirement) (string, *Refusal) {
	c := s.Config.next()
	region, exists := c.Topology.Region(x.Region)
	_, sold := c.Schedule.ShareRange(x.Region)
	switch {
	case !exists:
		return "", refuse(Unknown, "unknown region %q: use one of %v", x.Region, c.Regions())
	case region.Retired:
		return "", nil
	case len(c.Regions()) == 1:
		return "", refuse(Conflict, "%q is the only region: add another first", x.Region)
	case sold > 0:
		return "", refuse(Conflict, "region %q has a share of up to %g MW: set it to 0, in every block too", x.Region, sold.MW())
	case c.sellsContinuous(region, s.Time):
		return "", refuse(Conflict, "region %q has sold %v, or still holds some: cancel its sales with results of 0 MW, and wait for one lease", x.Region, c.Widest().Continuous)
	case c.Rollout.Limit[x.Region] > 0 || c.Proposal != nil:
		return "", refuse(Conflict, "the contract is still changing: try again when prearm status no longer says so")
	case slices.ContainsFunc(c.Topology.Routes, func(r topology.Route) bool { return slices.Contains(region.Shards, r.To) }):
		return "", refuse(Conflict, "devices are moving to region %q: move them elsewhere", x.Region)
	case slices.ContainsFunc(region.Shards, func(id shard.ID) bool { return x.Seen[id] != s.Queues[id].last() || s.Queues[id].Doubted > 0 }):
		return "", refuse(Stale, "devices may have come to region %q meanwhile: try again", x.Region)
	}
	c.Topology = c.Topology.Retire(x.Region)
	c.Schedule = c.Schedule.WithoutRegion(x.Region)
	c.editShares(func(shares map[string]unit.Watts) { delete(shares, x.Region) })
	s.changeRegions(c)
	return fmt.Sprintf("retired region %q", x.Region), nil
}
