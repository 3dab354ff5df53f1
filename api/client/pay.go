package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"prearm/api"
	"prearm/protocol/checkin"
)

// Month returns what was sold, held and delivered in a month such as 2027-01.
func (c *Client) Month(ctx context.Context, month string) (api.Month, error) {
	return fetch[api.Month](ctx, c, get("/v1/months/"+url.PathEscape(month)))
}

// Holders returns a page of a region's homes, with what each held in a month.
func (c *Client) Holders(ctx context.Context, month, region, after string) (api.HoldersPage, error) {
	return fetch[api.HoldersPage](ctx, c, get("/v1/months/"+url.PathEscape(month)+"/homes?"+url.Values{"region": {region}, "after": {after}}.Encode()))
}

// Energy returns a CSV file of each home's energy in a month's statements. The caller must close it, and add up the rows of one home.
func (c *Client) Energy(ctx context.Context, month string) (io.ReadCloser, error) {
	return c.Open(ctx, http.MethodGet, "/v1/months/"+url.PathEscape(month)+"/energy.csv")
}

// Earnings returns what a device earned on each day of a month.
func (c *Client) Earnings(ctx context.Context, id checkin.DeviceID, month string) (api.Earnings, error) {
	return fetch[api.Earnings](ctx, c, get("/v1/devices/"+id.String()+"/earnings/"+url.PathEscape(month)))
}

// AllEarnings returns a CSV file of who earned what on each day of a month. The caller must close it.
func (c *Client) AllEarnings(ctx context.Context, month string) (io.ReadCloser, error) {
	return c.Open(ctx, http.MethodGet, "/v1/months/"+url.PathEscape(month)+"/earnings.csv")
}
