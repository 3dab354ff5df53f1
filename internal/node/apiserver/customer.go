package apiserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// CustomerPath names a customer in a route.
type CustomerPath struct {
	Customer string `path:"customer" maxLength:"64" doc:"Your own id. A device is the customer's if that is its name, or the part of its name before a slash."`
}

func (s *Server) customerRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/customers/{customer}", id: "get-customer", summary: "List a customer's devices"},
		func(ctx context.Context, in *CustomerPath) (*body[api.Customer], error) {
			return reply(s.customer(ctx, in.Customer))
		})
	serve(s, route{role: fleet.Customers, pattern: "PUT /v1/customers/{customer}/region", id: "move-customer", summary: "Begin to move a customer's devices to another region", rationed: true},
		func(ctx context.Context, in *struct {
			CustomerPath
			Body api.Destination
		},
		) (*struct{}, error) {
			devices, err := s.devicesOf(ctx, in.Customer)
			if err != nil {
				return nil, err
			}
			return nil, s.do(ctx, fleet.Command{ID: changeID(ctx, "move", in), Change: &fleet.Move{Devices: devices, Region: in.Body.Region}})
		})
	setRemoved := func(removed bool) func(context.Context, *CustomerPath) (*struct{}, error) {
		return func(ctx context.Context, in *CustomerPath) (*struct{}, error) {
			devices, err := s.devicesOf(ctx, in.Customer)
			if err != nil {
				return nil, err
			}
			return nil, s.remove(ctx, changeID(ctx, "remove", in, removed), api.Removal{Devices: devices, Return: !removed})
		}
	}
	serve(s, route{role: fleet.Customers, pattern: "PUT /v1/customers/{customer}/removal", id: "remove-customer", summary: "Take a customer's devices out of service", rationed: true}, setRemoved(true))
	serve(s, route{role: fleet.Customers, pattern: "DELETE /v1/customers/{customer}/removal", id: "return-customer", summary: "Put a customer's devices back in service", rationed: true}, setRemoved(false))
	serve(s, route{role: fleet.Customers, pattern: "POST /v1/removals", id: "remove-devices", summary: "Take devices out of service, or put them back", rationed: true}, s.removeDevices)
}

// customer needs every shard, since a change to only some of a customer's devices would pass for the whole.
func (s *Server) customer(ctx context.Context, id string) (api.Customer, error) {
	c, query := api.Customer{ID: id}, deviceQuery{customer: id, Limit: api.MaxEnrolment}
	for {
		found, err := s.listDevices(ctx, &query)
		if err != nil {
			return c, err
		}
		page := &found.Body
		switch enrolled := page.Matches - page.States["revoked"]; { // a thief's devices must not count for good
		case enrolled > api.MaxCustomerDevices:
			return c, conflict("%d devices have names that begin with %q, and a customer has %d at most: give more of the name", enrolled, id+"/", api.MaxCustomerDevices)
		case page.Unknown > 0:
			return c, fmt.Errorf("a shard that may have devices of %q did not answer", id)
		case page.Matches == 0:
			return c, huma.Error404NotFound(fmt.Sprintf("no device is named %q, or has a name that begins with %q: give the id as it was enrolled", id, id+"/"))
		}
		for i := range page.Devices {
			if page.Devices[i].Revoked.IsZero() || len(c.Devices) < api.MaxCustomerDevices {
				c.Devices = append(c.Devices, page.Devices[i])
			}
		}
		if query.After = page.Next; page.Next == "" {
			return c, nil
		}
	}
}

// devicesOf leaves out a customer's revoked devices.
func (s *Server) devicesOf(ctx context.Context, id string) ([]checkin.DeviceID, error) {
	c, err := s.customer(ctx, id)
	devices := slices.DeleteFunc(c.Devices, func(d api.Device) bool { return !d.Revoked.IsZero() })
	if err == nil && len(devices) == 0 {
		err = conflict("every device of %q was revoked for good: enrol a new key, under a name such as %q", id, id+"/2")
	}
	return each(devices, func(d api.Device) checkin.DeviceID { return d.ID }), err
}

func (s *Server) removeDevices(ctx context.Context, in *body[api.Removal]) (*struct{}, error) {
	if n := len(in.Body.Devices); n == 0 || n > api.MaxRemoval {
		return nil, invalid("%d devices: send 1 to %d at a time", n, api.MaxRemoval)
	}
	members, err := s.onRosters(ctx, in.Body.Devices)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(in.Body.Devices, func(id checkin.DeviceID) bool { return members[id].Revoked != 0 }); i >= 0 {
		return nil, invalid("device %v was revoked for good, so none was changed: leave it out", in.Body.Devices[i])
	}
	return nil, s.remove(ctx, changeID(ctx, "remove", in.Body), in.Body)
}

// remove waits for a device that is between two shards, and then until the shards have obeyed.
func (s *Server) remove(ctx context.Context, change uint64, r api.Removal) error {
	removal := fleet.Removal{Devices: r.Devices, Return: r.Return}
	if !r.AsOf.IsZero() {
		removal.AsOf = unit.FromTime(r.AsOf)
	}
	for {
		err := s.do(ctx, fleet.Command{ID: change, Change: &removal})
		if err == nil {
			return s.awaitObeyed(ctx, each(r.Devices, s.shardOf))
		}
		if !refusedAs(err, fleet.Stale) || !clock.Sleep(ctx, arrivalPoll) {
			return err
		}
	}
}
