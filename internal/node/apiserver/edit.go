package apiserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

var editCall = rpc.LeaderJSON[relayed[api.DeviceEdit], *struct{}, *huma.ErrorModel]("api.edit")

func (s *Server) editRoutes() {
	serve(s, route{role: fleet.Customers, pattern: "POST /v1/devices/edits", id: "edit-devices", summary: "Change some devices' tags or, with the role operate, a rating"},
		func(ctx context.Context, in *body[api.DeviceEdit]) (*struct{}, error) {
			return onLeader(ctx, s, editCall, s.editDevices, in.Body)
		})
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/devices/{id}/rating", id: "raise-rating", summary: "Give a device any rating, even above the highest that it has had"},
		func(ctx context.Context, in *struct {
			DevicePath
			Body api.Rating
		},
		) (*struct{}, error) {
			return s.editDevices(ctx, api.DeviceEdit{Devices: []checkin.DeviceID{in.id()}, Rating: in.Body.Rating})
		})
	serve(s, route{role: fleet.Authority, pattern: "DELETE /v1/devices/{id}/name", id: "forget-device", summary: "Erase a revoked device's name and tags"}, s.forgetDevice)
}

// editDevices runs on the fleet group's leader.
func (s *Server) editDevices(ctx context.Context, in api.DeviceEdit) (*struct{}, error) {
	if err := in.Check(); err != nil {
		return nil, invalid("%v", err)
	}
	edit := directive.Edit{Rating: in.Rating, MayRaise: caller(ctx).Role == fleet.Authority}
	var given []string
	if edit.Retag = in.Tags != nil; edit.Retag {
		edit.Tags = api.JoinTags(*in.Tags)
		given = append(given, "new tags") // not the tags themselves, which could then never be forgotten
	}
	if in.Rating != 0 {
		if err := s.checkRating(ctx, in.Devices[0], edit); err != nil {
			return nil, err
		}
		given = append(given, fmt.Sprintf("a rating of %d W", in.Rating))
	}
	devices := make(map[shard.ID][]checkin.DeviceID)
	for _, id := range in.Devices {
		if _, exists := s.cfg.FleetConfig().Topology.RegionOf(id.Shard()); !exists {
			return nil, roster.ErrNotEnrolled
		}
		devices[s.shardOf(id)] = append(devices[s.shardOf(id)], id)
	}
	err := inParallel(devices, func(id shard.ID, own []checkin.DeviceID) error {
		_, err := s.cfg.Shards.Enrolments(ctx, id, own)
		return err
	})
	if err != nil {
		return nil, err
	}
	x := fleet.Ordering{Note: fmt.Sprintf("gave %s to device %v", strings.Join(given, " and "), in.Devices[0])}
	if more := len(in.Devices) - 1; more > 0 {
		x.Note += fmt.Sprintf(" and %d more", more)
	}
	var progress map[shard.ID]fleet.Progress
	if x.AsSeen = in.TagsWere != nil; x.AsSeen {
		if progress, err = s.checkTags(ctx, in, edit); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(devices)) {
		own := edit
		own.Devices = devices[id]
		x.Orders = append(x.Orders, fleet.Order{Shard: id, Seen: progress[id].Orders, Order: directive.Order{Edit: &own}})
	}
	return nil, s.order(ctx, changeID(ctx, in), x)
}

// checkTags refuses an edit that would replace tags which its sender has not seen. It returns how far the shards had got before they were read.
func (s *Server) checkTags(ctx context.Context, in api.DeviceEdit, edit directive.Edit) (map[shard.ID]fleet.Progress, error) {
	progress, err := s.cfg.Fleet.Progress(ctx)
	if err != nil {
		return nil, err
	}
	seen, err := s.served(ctx, in.Devices...)
	if err != nil {
		return nil, err
	}
	for _, id := range in.Devices {
		d := seen[id]
		if repeat := edit.Retag && d.Tags == edit.Tags; !repeat && api.JoinTags(tagsOf(d.Tags)) != api.JoinTags(*in.TagsWere) {
			return nil, conflict("the tags of %q have changed since you read them, and are now %q: start again from those", d.Name, d.Tags)
		}
	}
	return progress, nil
}

// checkRating gives the reason why a shard would pass over a new rating, or why it would not be true.
func (s *Server) checkRating(ctx context.Context, id checkin.DeviceID, edit directive.Edit) error {
	if _, exists := s.cfg.FleetConfig().Topology.RegionOf(id.Shard()); !exists {
		return roster.ErrNotEnrolled
	}
	seen, err := s.served(ctx, id)
	switch d := seen[id]; {
	case err != nil:
		return err
	case d.Revoked != 0:
		return invalid("device %v was revoked for good", id)
	case edit.Rating < d.Fallback.Watts:
		return conflict("%q holds a fallback of %d W: give it at least that rating", d.Name, d.Fallback.Watts)
	case edit.Rating > d.HighestRating && !edit.MayRaise:
		return huma.Error403Forbidden(fmt.Sprintf("%q has never been rated above %d W, and no token may raise that: use --authority", d.Name, d.HighestRating))
	}
	return nil
}

func (s *Server) forgetDevice(ctx context.Context, in *DevicePath) (*struct{}, error) {
	d, err := s.device(ctx, in.id())
	if err != nil || d.Name == "" {
		return nil, err
	}
	if d.Revoked.IsZero() {
		return nil, conflict("%q is still enrolled: revoke it first", d.Name)
	}
	return nil, s.order(ctx, 0, fleet.Ordering{
		Note: fmt.Sprintf("forgot device %v", d.ID),
		Orders: each(s.cfg.FleetConfig().Topology.Routes.Of(d.ID).Shards, func(id shard.ID) fleet.Order {
			return fleet.Order{Shard: id, Order: directive.Order{Edit: &directive.Edit{Devices: []checkin.DeviceID{d.ID}, Forget: true}}}
		}),
	})
}
