package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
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
			return s.suspend(ctx, shard.Suspension{Action: shard.Suspend, Device: in.id()})
		})
	serve(s, route{role: fleet.Operate, pattern: "DELETE /v1/devices/{id}/suspension", id: "resume-device", summary: "Bring a suspended device back"},
		func(ctx context.Context, in *DevicePath) (*struct{}, error) {
			return s.suspend(ctx, shard.Suspension{Action: shard.Resume, Device: in.id()})
		})
	serve(s, route{role: fleet.Operate, pattern: "DELETE /v1/suspensions", id: "resume-all", summary: "Bring every suspended device back"},
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return s.suspend(ctx, shard.Suspension{Action: shard.ResumeAll})
		})
}

func (s *Server) listSuspects(ctx context.Context, _ *struct{}) (*body[[]api.Device], error) {
	suspects := []api.Device{}
	for _, region := range s.cfg.FleetConfig().Topology.Regions {
		for _, id := range region.Shards {
			devices, err := s.cfg.Shards.Suspects(ctx, id, maxSuspects)
			if err != nil {
				return nil, err
			}
			for _, d := range devices {
				suspects = append(suspects, deviceOf(d, region.Name))
			}
		}
	}
	return reply(suspects, nil)
}

func (s *Server) suspend(ctx context.Context, order shard.Suspension) (*struct{}, error) {
	return onLeader(ctx, s, suspensionCall, s.orderSuspension, order)
}

// orderSuspension audits and carries out an order. It runs on the fleet group's leader.
func (s *Server) orderSuspension(ctx context.Context, order shard.Suspension) (*struct{}, error) {
	if order.Action == shard.ResumeAll {
		c := fleet.Command{Note: "resumed every suspended device"}
		return nil, s.carryOut(ctx, shard.Suspension{Action: shard.ResumeAll}, c, s.cfg.FleetConfig().Topology.Shards()...)
	}
	return nil, s.setSuspended(ctx, order.Device, order.Action == shard.Suspend)
}

func (s *Server) setSuspended(ctx context.Context, id checkin.DeviceID, suspend bool) error {
	if _, exists := s.cfg.FleetConfig().Topology.RegionOf(id.Shard()); !exists {
		return shard.ErrNotEnrolled
	}
	d, err := s.cfg.Shards.Device(ctx, id)
	if err != nil {
		return err
	}
	if d.Revoked != 0 {
		return invalid("%q was revoked for good; enrol it under a new name", d.Name)
	}
	verb, action := "resumed", shard.Resume
	if suspend {
		verb = "suspended"
		action = shard.Suspend
	}
	c := fleet.Command{Note: fmt.Sprintf("%s device %q (%v)", verb, d.Name, d.ID)}
	if d.Breaches != 0 {
		c.Note += ", after " + strings.Join(d.Breaches.Names(), ", ")
	}
	if suspend == d.Suspended {
		c.AlreadySo = &d.Ordered // an opposite order may be on its way, and must then be overtaken
	}
	return s.carryOut(ctx, shard.Suspension{Action: action, Device: d.ID}, c, d.ID.Shard())
}

// carryOut gives an order its place in the fleet group's log, and passes it to the shards. An order that is sent again
// keeps its first place. So it finishes what its first try left undone, and undoes no later order (promise 6).
func (s *Server) carryOut(ctx context.Context, order shard.Suspension, c fleet.Command, shards ...shard.ID) error {
	c.ID, c.Suspension = cmp.Or(changeID(ctx, order), rand.Uint64()|1), &order.Device
	if err := s.do(ctx, c); err != nil {
		return err
	}
	standing, err := s.cfg.Fleet.Standing(ctx, c)
	if err != nil {
		return err
	}
	if order.Turn = standing.Order; order.Turn == 0 {
		return errors.New("this order may have been carried out before a theft, a loss or thousands of later orders, and cannot be repeated: if it is still wanted, give it as a new change")
	}
	for _, id := range shards {
		err := s.cfg.Shards.Suspend(ctx, id, order, caller(ctx).warrant())
		if errors.Is(err, shard.ErrOvertaken) && s.superseded(ctx, c) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// superseded reports whether the log has a later order for the same device. A shard's word is not enough: it may
// still go by a turn that a thief forged, or that an accepted loss has undone.
func (s *Server) superseded(ctx context.Context, c fleet.Command) bool {
	standing, err := s.cfg.Fleet.Standing(ctx, c)
	return err == nil && standing.Superseded
}

// suspects warns of the devices that have broken a bound, and names a few.
func (w *warnings) suspects(fleet api.Headcount, readings []reading) {
	const mostNamed = 5
	var named []string
	for i := range readings {
		for _, suspect := range readings[i].NamedSuspects {
			if readings[i].heard && len(named) < mostNamed {
				named = append(named, fmt.Sprintf("%s (%s)", suspect.Name, strings.Join(suspect.Breaches.Names(), ", ")))
			}
		}
	}
	if more := fleet.Suspect - len(named); more > 0 {
		named = append(named, fmt.Sprintf("and %d more", more))
	}
	if fleet.Suspect > 0 {
		w.add("suspect_devices", api.Notice, "", "See prearm device suspects. Suspend a device until its sensor is mended, or revoke it if it is stolen.",
			"Devices have broken a bound in the last hour, and were not believed: %s.", strings.Join(named, ", "))
	}
	if fleet.Suspended > 0 {
		w.add("suspended_devices", api.Notice, "", "Bring them back with prearm device resume.",
			"Suspended devices get no share, and there are %d.", fleet.Suspended)
	}
}
