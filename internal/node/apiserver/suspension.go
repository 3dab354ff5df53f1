package apiserver

import (
	"context"
	"fmt"
	"strings"

	"prearm/api"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/protocol/checkin"
)

// maxSuspects bounds the devices that one shard adds to the list of suspects.
const maxSuspects = 1000

func (s *Server) suspensionRoutes() {
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/suspects", id: "list-suspects",
		summary: "List the devices that have lately broken a bound, or are suspended; up to 1,000 of each shard",
	}, s.listSuspects)
	serve(s, route{role: fleet.Operate, pattern: "PUT /v1/devices/{id}/suspension", id: "suspend-device", summary: "Give a device no share until it is resumed"},
		func(ctx context.Context, in *DevicePath) (*struct{}, error) {
			return s.suspend(ctx, directive.Suspension{Action: directive.Suspend, Device: in.id()})
		})
	serve(s, route{role: fleet.Operate, pattern: "DELETE /v1/devices/{id}/suspension", id: "resume-device", summary: "Bring a suspended device back"},
		func(ctx context.Context, in *DevicePath) (*struct{}, error) {
			return s.suspend(ctx, directive.Suspension{Action: directive.Resume, Device: in.id()})
		})
	serve(s, route{role: fleet.Operate, pattern: "DELETE /v1/suspensions", id: "resume-all", summary: "Bring every suspended device back"},
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return s.suspend(ctx, directive.Suspension{Action: directive.ResumeAll})
		})
}

func (s *Server) listSuspects(ctx context.Context, _ *struct{}) (*body[[]api.Device], error) {
	suspects, listed := []api.Device{}, make(map[checkin.DeviceID]bool)
	var released []checkin.DeviceID
	before := s.cfg.FleetConfig().Topology
	for _, region := range before.Regions {
		for _, id := range region.Shards {
			devices, err := s.cfg.Shards.Suspects(ctx, id, maxSuspects)
			if err != nil {
				return nil, err
			}
			for _, d := range devices {
				if d.Released() && before.ShardOf(d.ID) == id { // if it had arrived, its new shard speaks for it
					released = append(released, d.ID)
				} else if !d.Released() && !listed[d.ID] {
					suspects, listed[d.ID] = append(suspects, s.deviceOf(sightingIn(before, id, d))), true
				}
			}
		}
	}
	seen, err := s.served(ctx, released...)
	for _, id := range released {
		if d := seen[id]; d.Suspended && !listed[id] {
			suspects = append(suspects, s.deviceOf(d))
		}
	}
	return reply(suspects, err)
}

func (s *Server) suspend(ctx context.Context, order directive.Suspension) (*struct{}, error) {
	return onLeader(ctx, s, suspensionCall, s.orderSuspension, order)
}

// orderSuspension runs on the fleet group's leader.
func (s *Server) orderSuspension(ctx context.Context, asked directive.Suspension) (*struct{}, error) {
	change := changeID(ctx, asked)
	if asked.Action != directive.ResumeAll {
		return nil, s.setSuspended(ctx, change, asked.Device, asked.Action == directive.Suspend)
	}
	x := fleet.Ordering{Note: "resumed every suspended device"}
	for _, id := range s.cfg.FleetConfig().Topology.Shards() {
		x.Orders = append(x.Orders, fleet.Order{Shard: id, Order: directive.Order{Suspension: directive.Suspension{Action: directive.ResumeAll}}})
	}
	return nil, s.order(ctx, change, x)
}

func (s *Server) setSuspended(ctx context.Context, change uint64, id checkin.DeviceID, suspend bool) error {
	progress, err := s.cfg.Fleet.Progress(ctx)
	if err != nil {
		return err
	}
	seen, err := s.served(ctx, id)
	if err != nil {
		return err
	}
	d := seen[id]
	if d.Revoked != 0 {
		return invalid("%q was revoked for good; enrol it under a new name", d.Name)
	}
	verb, action := "resumed", directive.Resume
	if suspend {
		verb = "suspended"
		action = directive.Suspend
	}
	x := fleet.Ordering{Note: fmt.Sprintf("%s device %q (%v)", verb, d.Name, d.ID)}
	if d.Breaches != 0 {
		x.Note += ", after " + strings.Join(d.Breaches.Names(), ", ")
	}
	x.AlreadySo = suspend == d.Suspended // it is ordered even so, since an opposite order may be on its way
	x.Orders = []fleet.Order{{Shard: s.shardOf(id), Seen: progress[s.shardOf(id)].Orders, Order: directive.Order{Suspension: directive.Suspension{Action: action, Device: id}}}}
	return s.order(ctx, change, x)
}
