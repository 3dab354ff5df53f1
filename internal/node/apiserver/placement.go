package apiserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

const (
	// splitTimeout is how long a large enrolment waits for a full region's new shard. After that the old one takes it.
	splitTimeout = 5 * time.Second
	// A request is large if it has over this percentage of a shard.
	largePercent = 2
	// growthPoll is how often a request looks whether the fleet config has what it waits for.
	growthPoll = 50 * time.Millisecond
)

// awaitConfig reports whether this node's fleet config has passed a test before the context ends.
func (s *Server) awaitConfig(ctx context.Context, passes func(*fleet.Config) bool) bool {
	for !passes(s.cfg.FleetConfig()) {
		if !clock.Sleep(ctx, growthPoll) {
			return false
		}
	}
	return true
}

// members returns the size of a shard's roster, as it was last heard.
func (s *Server) members(id shard.ID) int {
	summary, _ := s.cfg.Shards.LastKnown(id)
	return summary.Members
}

// forgottenShards returns the region of each shard that the held ids name, and the cluster lacks. A shard never
// leaves its region, so it first checks that the rows agree.
func forgottenShards(in api.Applications, t topology.Topology) (map[shard.ID]string, error) {
	forgotten, firstRow := make(map[shard.ID]string), make(map[shard.ID]int)
	for row, a := range in.Devices {
		id, held := in.HeldIDs[a.Name]
		if !held {
			continue
		}
		if _, moved := t.Routes.Named(a.Name); moved {
			continue
		}
		region, exists := t.RegionOf(t.ShardOf(id))
		switch first, named := firstRow[id.Shard()]; {
		case id != idIn(id.Shard(), a.Name), exists && region.Name != a.Region && !t.MayBeReused(id.Shard()):
			return nil, cannotKeep(row, a, id, "check its region, or give it a new credential")
		case exists:
		case !named:
			forgotten[id.Shard()], firstRow[id.Shard()] = a.Region, row
		case in.Devices[first].Region != a.Region:
			other := in.Devices[first]
			return nil, cannotKeep(row, a, id, fmt.Sprintf("%q puts that shard in %s, so give each the region that first enrolled it, and move it afterwards", other.Name, other.Region))
		}
	}
	return forgotten, nil
}

func cannotKeep(row int, a api.Applicant, id checkin.DeviceID, remedy string) error {
	fault := api.DeviceFault(row, fmt.Sprintf("%q holds the id %v, which it cannot have in %s: %s", a.Name, id, a.Region, remedy))
	return huma.Error409Conflict("a device cannot keep its credential, so none was enrolled", details([]api.Fault{fault})...)
}

// awaitRoom waits for the shards that an enrolment needs.
func (s *Server) awaitRoom(ctx context.Context, in api.Applications) error {
	regions := make(map[string]bool)
	for _, a := range in.Devices {
		regions[a.Region] = true
	}
	forgotten, err := forgottenShards(in, s.cfg.FleetConfig().Topology)
	if err != nil {
		return err
	}
	if len(forgotten) > 0 {
		if caller(ctx).Role != fleet.Authority {
			return huma.Error403Forbidden(fmt.Sprintf("the credentials name shards %v, which this cluster lacks: use --authority to make them again", slices.Sorted(maps.Keys(forgotten))))
		}
		if err := s.do(ctx, fleet.Command{Change: &fleet.Extension{Shards: forgotten}}); err != nil {
			return err
		}
	}
	brief, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	s.awaitConfig(brief, func(c *fleet.Config) bool {
		return len(in.Devices)*100 <= c.SplitSize()*largePercent ||
			!slices.ContainsFunc(c.Topology.Regions, func(r topology.Region) bool { return regions[r.Name] && c.Full(r, s.members) })
	})
	return s.awaitRegions(ctx, slices.Sorted(maps.Keys(regions)))
}

// awaitRegions waits until some regions each have a shard, and all that they have reserved.
func (s *Server) awaitRegions(ctx context.Context, regions []string) error {
	ctx, cancel := context.WithTimeout(ctx, 4*splitTimeout)
	defer cancel()
	for _, name := range regions {
		if !s.awaitConfig(ctx, func(c *fleet.Config) bool {
			r, _ := c.Topology.Region(name)
			return len(r.Shards) > 0 && r.Reserved == nil
		}) {
			return fmt.Errorf("region %q still waits for a new shard, which needs five nodes that are up: see prearm status, and try again", name)
		}
	}
	return nil
}

// A placement gives each applicant its id.
type placement struct {
	ids []checkin.DeviceID
	// claimed are the names that had been claimed, and sought the rows that were looked for in each shard.
	claimed fleet.NameKeys
	sought  map[shard.ID][]int
	// routes are for the held ids whose shards have since been made in other regions.
	routes topology.Routes
}

func (p *placement) isClaimed(name string) bool {
	if len(p.claimed) == 0 {
		return false
	}
	_, found := slices.BinarySearch(p.claimed, fleet.KeyOf(name))
	return found
}

// search says how the newcomers were looked for, by the shards' progress from before that.
func (p *placement) search(newcomers []api.Applicant, progress fleetserver.Progress) *fleet.Search {
	search := &fleet.Search{Seen: make(map[shard.ID]uint64)}
	for id := range p.sought {
		search.Seen[id] = progress[id].Orders
	}
	for _, a := range newcomers {
		if p.isClaimed(a.Name) {
			search.Claimed++
		}
	}
	return search
}

// place lets a name that has been claimed keep the id that it has in any of its region's shards.
// Other devices keep the ids that they hold, or go to an open shard.
func (s *Server) place(ctx context.Context, in api.Applications) (*placement, error) {
	claimed, err := s.cfg.Fleet.Claimed(ctx, namesOf(in.Devices))
	if err != nil {
		return nil, err
	}
	t := s.cfg.FleetConfig().Topology
	p := &placement{ids: make([]checkin.DeviceID, len(in.Devices)), claimed: claimed, sought: make(map[shard.ID][]int)}
	for row, a := range in.Devices {
		region, _ := t.Region(a.Region)
		if route, moved := t.Routes.Named(a.Name); moved {
			if now, _ := t.RegionOf(route.At); now.Name != a.Region {
				fault := api.DeviceFault(row, fmt.Sprintf("%q is in %s: give that region, or use prearm device move", a.Name, now.Name))
				return nil, huma.Error409Conflict("a name is taken, so no device was enrolled", details([]api.Fault{fault})...)
			}
			p.ids[row] = route.Device
			continue
		}
		p.ids[row] = checkin.Place(a.Name, region.Open())
		if held, ok := in.HeldIDs[a.Name]; ok {
			if p.ids[row] = held; held != idIn(held.Shard(), a.Name) || !slices.Contains(region.Shards, t.ShardOf(held)) && !t.MayBeReused(held.Shard()) {
				return nil, cannotKeep(row, a, held, "check its region, or give it a new credential")
			}
		}
		if p.isClaimed(a.Name) {
			for _, id := range region.Shards {
				p.sought[id] = append(p.sought[id], row)
			}
		}
	}
	if err := s.findEnrolled(ctx, in.Devices, p.sought, p.ids); err != nil {
		return nil, err
	}
	if p.routes = routesFor(in.Devices, p.ids, t); p.routes != nil && caller(ctx).Role != fleet.Authority {
		return nil, huma.Error403Forbidden(fmt.Sprintf("device %v names a shard of another region: check its region, or use --authority to enrol it all the same", p.routes[0].Device))
	}
	return p, nil
}

// routesFor leads each applicant whose id names another region's shard to one of its own region. No restore can know
// which numbers an earlier restore or loss gave out, and no list can prove which region a forgotten shard was in.
func routesFor(applicants []api.Applicant, ids []checkin.DeviceID, t topology.Topology) topology.Routes {
	var routes []topology.Route
	for row, a := range applicants {
		if region, _ := t.Region(a.Region); !slices.Contains(region.Shards, t.ShardOf(ids[row])) {
			at := checkin.Place(a.Name, region.Open()).Shard()
			routes = append(routes, topology.Route{Device: ids[row], At: at, Shards: []shard.ID{ids[row].Shard(), at}})
		}
	}
	return topology.Routes(nil).With(routes...)
}

func idIn(home shard.ID, name string) checkin.DeviceID { return checkin.Place(name, []shard.ID{home}) }

// findEnrolled asks each shard for some rows' names, and sets the ids of those that it has.
func (s *Server) findEnrolled(ctx context.Context, applicants []api.Applicant, sought map[shard.ID][]int, ids []checkin.DeviceID) error {
	var mu sync.Mutex
	return inParallel(sought, func(id shard.ID, rows []int) error {
		found, err := s.cfg.Shards.Named(ctx, id, each(rows, func(row int) string { return applicants[row].Name }))
		mu.Lock()
		defer mu.Unlock()
		for i, device := range found[:min(len(found), len(rows))] {
			if device != 0 {
				ids[rows[i]] = device
			}
		}
		return err
	})
}

// findDevice asks every shard of some regions for a name. One that is away matters only if no other has it.
func (s *Server) findDevice(ctx context.Context, name string, regions []topology.Region) (api.DevicePage, error) {
	page := api.DevicePage{Devices: []api.Device{}}
	if route, moved := s.cfg.FleetConfig().Topology.Routes.Named(name); moved {
		d, err := s.device(ctx, route.Device)
		if d.Name == name && slices.ContainsFunc(regions, func(r topology.Region) bool { return r.Name == d.Region }) {
			page.Devices = append(page.Devices, d)
		}
		return page, err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	shards := make(map[shard.ID]struct{})
	for _, id := range (topology.Topology{Regions: regions}).Shards() {
		shards[id] = struct{}{}
	}
	var first sync.Once
	var id checkin.DeviceID
	err := inParallel(shards, func(home shard.ID, _ struct{}) error {
		found, err := s.cfg.Shards.Named(asking, home, []string{name})
		if len(found) == 1 && found[0] != 0 {
			first.Do(func() { id = found[0]; stop() })
		}
		return err
	})
	if id == 0 {
		return page, err
	}
	d, err := s.device(ctx, id)
	if d.Name == name {
		page.Devices = append(page.Devices, d)
	}
	return page, err
}
