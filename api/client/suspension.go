package client

import (
	"context"
	"net/http"

	"prearm/api"
	"prearm/protocol/checkin"
)

// Suspects returns the devices that have lately broken a bound, or are suspended.
func (c *Client) Suspects(ctx context.Context) ([]api.Device, error) {
	return fetch[[]api.Device](ctx, c, get("/v1/suspects"))
}

// Suspend gives a device no share until it is resumed.
func (c *Client) Suspend(ctx context.Context, id checkin.DeviceID) error {
	return c.Call(ctx, http.MethodPut, "/v1/devices/"+id.String()+"/suspension", nil, nil)
}

// Resume brings a suspended device back.
func (c *Client) Resume(ctx context.Context, id checkin.DeviceID) error {
	return c.Call(ctx, http.MethodDelete, "/v1/devices/"+id.String()+"/suspension", nil, nil)
}

// ResumeAll brings every suspended device back.
func (c *Client) ResumeAll(ctx context.Context) error {
	return c.Call(ctx, http.MethodDelete, "/v1/suspensions", nil, nil)
}

// Bar keeps a device's check-ins from its shard. It needs the authority.
func (c *Client) Bar(ctx context.Context, id checkin.DeviceID) error {
	return c.Call(ctx, http.MethodPut, "/v1/devices/"+id.String()+"/bar", nil, nil)
}

// Unbar lets a barred device check in again. It needs the authority.
func (c *Client) Unbar(ctx context.Context, id checkin.DeviceID) error {
	return c.Call(ctx, http.MethodDelete, "/v1/devices/"+id.String()+"/bar", nil, nil)
}
