package apiserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

func (s *Server) moveRoutes() {
	serve(s, route{role: fleet.Customers, pattern: "POST /v1/moves", id: "move-devices", summary: "Begin to move devices to another region", rationed: true}, s.moveDevices)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/moves", id: "list-moves", summary: "List the moves that are under way"}, s.listMoves)
	serve(s, route{role: fleet.Authority, pattern: "DELETE /v1/regions/{name}", id: "retire-region", summary: "Retire a region that has no devices and no share"}, s.retireRegion)
}

func (s *Server) moveDevices(ctx context.Context, in *body[api.Move]) (*struct{}, error) {
	if n := len(in.Body.Devices); n == 0 || n > api.MaxMove {
		return nil, invalid("%d devices: send 1 to %d at a time", n, api.MaxMove)
	}
	t, devices := s.cfg.FleetConfig().Topology, make(map[shard.ID][]checkin.DeviceID)
	for _, id := range in.Body.Devices {
		if _, exists := t.RegionOf(t.ShardOf(id)); !exists {
			return nil, roster.ErrNotEnrolled
		}
		devices[t.ShardOf(id)] = append(devices[t.ShardOf(id)], id)
	}
	err := inParallel(devices, func(id shard.ID, own []checkin.DeviceID) error {
		members, err := s.cfg.Shards.Enrolments(ctx, id, own)
		for _, m := range members {
			if m.Revoked != 0 {
				return invalid("device %v was revoked for good, so none was moved: leave it out", m.ID)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Move{Devices: in.Body.Devices, Region: in.Body.Region}})
}

func (s *Server) listMoves(context.Context, *struct{}) (*body[[]api.Move], error) {
	t, bound := s.cfg.FleetConfig().Topology, make(map[shard.ID][]checkin.DeviceID)
	for _, r := range t.Routes {
		bound[r.To] = append(bound[r.To], r.Device)
	}
	moves := []api.Move{}
	for _, region := range t.Regions {
		move := api.Move{Region: region.Name}
		for _, id := range region.Shards {
			move.Devices = append(move.Devices, bound[id]...)
		}
		if move.Devices != nil {
			moves = append(moves, move)
		}
	}
	return reply(moves, nil)
}

// arrivalPoll is how often a call looks again for a device that is between two shards.
const arrivalPoll = 100 * time.Millisecond

// A sighting is a device as the shard that serves it knows it, with that shard's region, and the one that it is on its way to.
type sighting struct {
	roster.Device
	region, movingTo string
}

// sightingIn takes both regions from one topology. From two, a move that ended between them would seem never to have been made.
func sightingIn(t topology.Topology, id shard.ID, d roster.Device) sighting {
	region, _ := t.RegionOf(id)
	return sighting{d, region.Name, movingTo(t, d.ID)}
}

// served returns some devices. It waits for those that are between two shards.
func (s *Server) served(ctx context.Context, ids ...checkin.DeviceID) (map[checkin.DeviceID]sighting, error) {
	seen := make(map[checkin.DeviceID]sighting, len(ids))
	var mu sync.Mutex
	for {
		t, asked := s.cfg.FleetConfig().Topology, make(map[shard.ID][]checkin.DeviceID)
		for _, id := range ids {
			asked[t.ShardOf(id)] = append(asked[t.ShardOf(id)], id)
		}
		err := inParallel(asked, func(id shard.ID, own []checkin.DeviceID) error {
			if _, exists := t.RegionOf(id); !exists {
				return roster.ErrNotEnrolled
			}
			devices, err := s.cfg.Shards.Lookup(ctx, id, own)
			mu.Lock()
			defer mu.Unlock()
			for _, d := range devices {
				if !d.Released() {
					seen[d.ID] = sightingIn(t, id, d)
				}
			}
			return err
		})
		ids = slices.DeleteFunc(slices.Clone(ids), func(id checkin.DeviceID) bool { return seen[id].ID == id })
		if err != nil || len(ids) == 0 {
			return seen, err
		}
		if !clock.Sleep(ctx, arrivalPoll) {
			return seen, fmt.Errorf("device %v has left one region, and its new one has yet to adopt it", ids[0])
		}
	}
}

// movingTo returns the region that a device is on its way to, if any.
func movingTo(t topology.Topology, id checkin.DeviceID) string {
	if t.Routes == nil {
		return ""
	}
	region, _ := t.RegionOf(t.Routes.Of(id).To)
	return region.Name
}

func (s *Server) retireRegion(ctx context.Context, in *nodePath) (*struct{}, error) {
	progress, err := s.cfg.Fleet.Progress(ctx)
	if err != nil {
		return nil, err
	}
	region, _ := s.cfg.FleetConfig().Topology.Region(in.Name)
	x := fleet.Retirement{Region: in.Name, Seen: make(map[shard.ID]uint64)}
	for _, id := range region.Shards {
		summary, err := s.cfg.Shards.Summary(ctx, id, longSummaryTimeout)
		if err != nil {
			return nil, err
		}
		if summary.Enrolled+summary.Unplugged > 0 {
			return nil, huma.Error409Conflict("the region still has devices: move or revoke them, and see prearm region list")
		}
		x.Seen[id] = progress[id].Orders
	}
	return nil, s.do(ctx, fleet.Command{ID: changeID(ctx, "retire", in.Name), Change: &x})
}

// shardOf returns the shard that serves a device.
func (s *Server) shardOf(id checkin.DeviceID) shard.ID {
	return s.cfg.FleetConfig().Topology.ShardOf(id)
}
