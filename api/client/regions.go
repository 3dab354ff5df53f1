package client

import (
	"context"
	"net/http"
	"net/url"

	"prearm/api"
	"prearm/protocol/checkin"
)

// Regions lists the regions and their shards.
func (c *Client) Regions(ctx context.Context) ([]api.RegionLayout, error) {
	return fetch[[]api.RegionLayout](ctx, c, request{method: http.MethodGet, path: "/v1/regions"})
}

// AddRegions returns all of the regions, once the new ones can take devices. It needs the authority.
func (c *Client) AddRegions(ctx context.Context, r api.NewRegions) ([]api.RegionLayout, error) {
	return fetch[[]api.RegionLayout](ctx, c, request{method: http.MethodPost, path: "/v1/regions", body: r})
}

// RetireRegion ends a region that has no devices and no share. It needs the authority.
func (c *Client) RetireRegion(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/regions/"+url.PathEscape(name), nil, nil)
}

// Move returns once any number of devices are set to move to a region. Tokens may move only so many in a day.
func (c *Client) Move(ctx context.Context, devices []checkin.DeviceID, region string) error {
	if err := c.checkListed(ctx, devices, api.MaxMove); err != nil {
		return err
	}
	return inParts(devices, api.MaxMove, "are moving", func(part []checkin.DeviceID) error {
		return c.Call(ctx, http.MethodPost, "/v1/moves", api.Move{Devices: part, Region: region}, nil)
	})
}

// Moves returns the moves that are under way.
func (c *Client) Moves(ctx context.Context) ([]api.Move, error) {
	return fetch[[]api.Move](ctx, c, request{method: http.MethodGet, path: "/v1/moves"})
}
