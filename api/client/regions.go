package client

import (
	"context"
	"net/http"

	"prearm/api"
)

// Regions lists the regions and their shards.
func (c *Client) Regions(ctx context.Context) ([]api.RegionLayout, error) {
	return fetch[[]api.RegionLayout](ctx, c, request{method: http.MethodGet, path: "/v1/regions"})
}

// AddRegions returns all of the regions, once the new ones can take devices. It needs the authority.
func (c *Client) AddRegions(ctx context.Context, r api.NewRegions) ([]api.RegionLayout, error) {
	return fetch[[]api.RegionLayout](ctx, c, request{method: http.MethodPost, path: "/v1/regions", body: r})
}
