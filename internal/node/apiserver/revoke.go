package apiserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// obeyedWithin is how much later than the audit log a shard may date a revocation, and not be taken to have had only a repeat.
const obeyedWithin = 2 * time.Second

// vetsAtOnce is how many of a request's revocations are checked at once.
const vetsAtOnce = 32

type revocation struct {
	DevicePath
	Disown    bool   `query:"disown" doc:"It was never this fleet's, so give its share to others without waiting for its lease."`
	Signature string `query:"signature" pattern:"^[0-9a-fA-F]{128}$" doc:"The authority's revocation, as in the protocol. Without it the device is not told, and goes on following its fallback."`

	Since time.Time `query:"since" doc:"When it was first revoked, if a restore or an accepted loss has forgotten that. It then has no record in a later event. A time that was not forgotten is not heeded."`
}

func (s *Server) revokeDevice(ctx context.Context, in *revocation) (*struct{}, error) {
	return nil, s.revoke(ctx, api.Revocations{Devices: []api.Revocation{{Device: in.id(), Signature: in.Signature}}, Disown: in.Disown}, in.Since)
}

// revoke orders all of the revocations in one entry, or none. It leaves out those that would change nothing. since is zero unless they repeat forgotten ones.
func (s *Server) revoke(ctx context.Context, in api.Revocations, since time.Time) error {
	if len(in.Devices) == 0 || len(in.Devices) > api.MaxRevocations {
		return invalid("%d devices: revoke 1 to %d at a time", len(in.Devices), api.MaxRevocations)
	}
	members, err := s.onRosters(ctx, each(in.Devices, func(r api.Revocation) checkin.DeviceID { return r.Device }))
	if err != nil {
		return err
	}
	due := make([]roster.Revoked, len(in.Devices))
	var vetting errgroup.Group
	vetting.SetLimit(vetsAtOnce)
	for i, r := range in.Devices {
		vetting.Go(func() (err error) {
			due[i], err = s.vetRevocation(ctx, r, members[r.Device], in.Disown, since)
			return err
		})
	}
	if err := vetting.Wait(); err != nil {
		return err
	}
	if due = slices.DeleteFunc(due, func(r roster.Revoked) bool { return r.Device == 0 }); len(due) == 0 {
		return nil
	}

	config, verb := s.cfg.FleetConfig(), "revoked"
	if in.Disown {
		verb = "revoked and disowned"
	}
	var notes []string
	byShard := map[shard.ID]directive.Order{}
	for _, r := range due {
		route := config.Topology.Routes.Of(r.Device)
		present := byShard[route.At]
		present.Revoke, present.Disown = append(present.Revoke, r), in.Disown
		if !since.IsZero() {
			present.Obeyed = max(unit.FromTime(since), 0)
		}
		byShard[route.At] = present
		for _, id := range route.Shards {
			if _, exists := config.Topology.RegionOf(id); exists && in.Disown && id != route.At {
				earlier := byShard[id]
				earlier.Former = append(earlier.Former, r.Device)
				byShard[id] = earlier
			}
		}
		notes = append(notes, fmt.Sprintf("%s device %q (%v)", verb, members[r.Device].Name, r.Device))
	}
	x := fleet.Ordering{Note: strings.Join(notes, "; ")}
	for _, id := range slices.Sorted(maps.Keys(byShard)) {
		x.Orders = append(x.Orders, fleet.Order{Shard: id, Order: byShard[id]})
	}
	return s.order(ctx, changeID(ctx, x.Note, config.Epoch, since), x) // in a new epoch, the shards may have lost the first try
}

// vetRevocation returns what to order, or the zero Revoked if the device is as it should be.
func (s *Server) vetRevocation(ctx context.Context, r api.Revocation, m roster.Member, disown bool, since time.Time) (roster.Revoked, error) {
	due := roster.Revoked{Device: r.Device}
	if r.Signature != "" {
		var signed handshake.Revocation
		if signed.UnmarshalText([]byte(r.Signature)) != nil || !signed.Valid(s.cfg.FleetConfig().Keys.Authority, r.Device, m.PublicKey) {
			return due, invalid("the signature is not the authority's revocation of %q: use prearm device revoke", m.Name)
		}
		due.Signature = (*roster.Revocation)(&signed)
	}
	switch {
	case m.Revoked == 0 || disown, !since.IsZero() && m.Revoked.Time().Sub(since) > obeyedWithin:
		return due, nil
	case due.Signature != nil:
		if d, err := s.device(ctx, r.Device); !d.RevocationSigned {
			return due, err
		}
	}
	return roster.Revoked{}, nil
}

// onRosters reads some devices from their shards' rosters. It fails if one is on none.
func (s *Server) onRosters(ctx context.Context, devices []checkin.DeviceID) (map[checkin.DeviceID]roster.Member, error) {
	t, byShard := s.cfg.FleetConfig().Topology, map[shard.ID][]checkin.DeviceID{}
	for _, device := range devices {
		id := t.ShardOf(device)
		if _, exists := t.RegionOf(id); !exists {
			return nil, fmt.Errorf("%v: %w", device, roster.ErrNotEnrolled)
		}
		byShard[id] = append(byShard[id], device)
	}
	var mu sync.Mutex
	all := make(map[checkin.DeviceID]roster.Member, len(devices))
	return all, inParallel(byShard, func(id shard.ID, own []checkin.DeviceID) error {
		members, err := s.cfg.Shards.Enrolments(ctx, id, own)
		mu.Lock()
		defer mu.Unlock()
		for i, m := range members[:min(len(own), len(members))] {
			all[own[i]] = m
		}
		return err
	})
}
