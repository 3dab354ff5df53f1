package client

import (
	"context"
	"net/http"
	"net/url"

	"prearm/api"
)

// Book books an auction's results.
func (c *Client) Book(ctx context.Context, results []api.Result) (api.ContractStatus, error) {
	return c.BookAll(ctx, api.Booking{Results: results})
}

// PreviewBooking is a dry run of Book: it returns what that would, and books nothing.
func (c *Client) PreviewBooking(ctx context.Context, results []api.Result) (api.ContractStatus, error) {
	return c.PreviewAll(ctx, api.Booking{Results: results})
}

// BookAll is Book, for results that may be of the continuous product too. It books all of them, or none.
func (c *Client) BookAll(ctx context.Context, b api.Booking) (api.ContractStatus, error) {
	return fetch[api.ContractStatus](ctx, c, request{method: http.MethodPost, path: "/v1/contract/results", body: b})
}

// PreviewAll is a dry run of BookAll.
func (c *Client) PreviewAll(ctx context.Context, b api.Booking) (api.ContractStatus, error) {
	return fetch[api.ContractStatus](ctx, c, request{method: http.MethodPost, path: "/v1/contract/results?dry_run=true", body: b})
}

// SetArmed stands regions down, or arms them again.
func (c *Client) SetArmed(ctx context.Context, armed bool, regions ...string) (api.ContractStatus, error) {
	return fetch[api.ContractStatus](ctx, c, request{method: http.MethodPut, path: "/v1/contract/arming", body: api.Arming{Regions: regions, Armed: armed}})
}

// Forecast returns what each region can sell in each hour of a date. Empty arguments mean tomorrow, and each region's own product.
func (c *Client) Forecast(ctx context.Context, date, product string) ([]api.ForecastHour, error) {
	return fetch[[]api.ForecastHour](ctx, c, get("/v1/forecast?"+url.Values{"date": {date}, "product": {product}}.Encode()))
}
