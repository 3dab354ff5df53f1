package apiserver

import (
	"context"

	"prearm/internal/core/fleet"
)

// barRoutes adds the routes that bar and unbar a device. They do not call the device's shard, which may be halted.
func (s *Server) barRoutes() {
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/devices/{id}/bar", id: "bar-device", summary: "Keep a device's check-ins from its shard, which they halt"},
		func(ctx context.Context, in *DevicePath) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Bar{Device: in.id()}})
		})
	serve(s, route{role: fleet.Authority, pattern: "DELETE /v1/devices/{id}/bar", id: "unbar-device", summary: "Let a barred device check in again"},
		func(ctx context.Context, in *DevicePath) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Bar{Device: in.id(), Lift: true}})
		})
}
