package client

import (
	"context"
	"net/http"

	"prearm/api"
)

// BookContinuous books an auction's results for a continuous product.
func (c *Client) BookContinuous(ctx context.Context, results []api.ContinuousSale) (api.ContinuousReserve, error) {
	return fetch[api.ContinuousReserve](ctx, c, request{method: http.MethodPost, path: "/v1/continuous/results", body: api.ContinuousBooking{Results: results}})
}

// DeclareContinuous is [Client.DeclareSale] for a continuous product.
func (c *Client) DeclareContinuous(ctx context.Context, d api.ContinuousDeclaration) error {
	return c.Call(ctx, http.MethodPost, "/v1/continuous/declarations", d, nil)
}

// Continuous returns what the fleet has sold of its continuous product, and what it holds now.
func (c *Client) Continuous(ctx context.Context) (api.ContinuousReserve, error) {
	return fetch[api.ContinuousReserve](ctx, c, get("/v1/continuous"))
}

// PreviewContinuous is [Client.BookContinuous], but books nothing.
func (c *Client) PreviewContinuous(ctx context.Context, results []api.ContinuousSale) (api.ContinuousReserve, error) {
	return fetch[api.ContinuousReserve](ctx, c, request{method: http.MethodPost, path: "/v1/continuous/results?dry_run=true", body: api.ContinuousBooking{Results: results}})
}
