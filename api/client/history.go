package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"prearm/api"
)

// History returns a period of a region's history or, if region is empty, of the fleet's.
func (c *Client) History(ctx context.Context, region string, from, to time.Time) (api.History, error) {
	return fetch[api.History](ctx, c, get("/v1/history?region="+url.QueryEscape(region)+"&"+period(from, to)))
}

// Response returns what is owed in the running event, and an estimate of what is delivered.
func (c *Client) Response(ctx context.Context) (api.Response, error) {
	return fetch[api.Response](ctx, c, quick("/v1/response"))
}

// SetTimeZone sets the market's time zone, by its IANA name.
func (c *Client) SetTimeZone(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPut, "/v1/time-zone", api.TimeZone{Name: name}, nil)
}

// PreviewContract says what SetContract would change. It changes nothing.
func (c *Client) PreviewContract(ctx context.Context, contract api.Contract) (api.Preview, error) {
	return fetch[api.Preview](ctx, c, request{method: http.MethodPost, path: "/v1/contract/preview", body: contract})
}
