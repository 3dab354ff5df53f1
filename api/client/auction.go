package client

import (
	"context"
	"net/http"

	"prearm/api"
)

// Book books an auction's results.
func (c *Client) Book(ctx context.Context, results []api.Result) (api.ContractStatus, error) {
	return fetch[api.ContractStatus](ctx, c, request{method: http.MethodPost, path: "/v1/contract/results", body: api.Booking{Results: results}})
}

// SetArmed stands regions down, or arms them again.
func (c *Client) SetArmed(ctx context.Context, armed bool, regions ...string) (api.ContractStatus, error) {
	return fetch[api.ContractStatus](ctx, c, request{method: http.MethodPut, path: "/v1/contract/arming", body: api.Arming{Regions: regions, Armed: armed}})
}
