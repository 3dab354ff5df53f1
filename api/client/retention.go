package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"prearm/api"
)

// confirmTimeout is long because a node says nothing while it makes the whole export again.
const confirmTimeout = 12 * time.Hour

// Retention returns the retention period, and the exports that have put it into effect.
func (c *Client) Retention(ctx context.Context) (api.Retention, error) {
	return fetch[api.Retention](ctx, c, get("/v1/retention"))
}

// SetRetention sets how long reports are kept: for ever, with zero. It deletes
// nothing by itself, and needs the authority.
func (c *Client) SetRetention(ctx context.Context, period time.Duration) (api.Retention, error) {
	return fetch[api.Retention](ctx, c, request{method: http.MethodPut, path: "/v1/retention", body: api.RetentionPeriod{Period: api.InSeconds(period)}})
}

// NextExport plans the export of what is past the retention period.
func (c *Client) NextExport(ctx context.Context) (api.NextExport, error) {
	return c.NextExportAbandoning(ctx, time.Time{})
}

// NextExportAbandoning is NextExport, but does not stop for missed dips up to a time. Once exported, those can never be settled.
func (c *Client) NextExportAbandoning(ctx context.Context, until time.Time) (api.NextExport, error) {
	r := request{method: http.MethodGet, path: "/v1/retention/next", timeout: longTimeout}
	if !until.IsZero() {
		r.path += "?abandon_until=" + until.UTC().Format(time.RFC3339Nano)
	}
	return fetch[api.NextExport](ctx, c, r)
}

// DownloadExport copies a planned export to w. If it fails, what w got is not
// whole. It needs the authority.
func (c *Client) DownloadExport(ctx context.Context, plan api.ExportPlan, w io.Writer) error {
	body, err := c.open(ctx, request{method: http.MethodPost, path: "/v1/retention/file", body: plan, timeout: longTimeout})
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, body)
	return err
}

// ConfirmExport tells the nodes to delete what an export holds. They do so only if the receipt's
// checksum is right. It needs the authority.
func (c *Client) ConfirmExport(ctx context.Context, receipt api.ExportReceipt) (api.Retention, error) {
	return fetch[api.Retention](ctx, c, request{method: http.MethodPost, path: "/v1/retention/receipts", body: receipt, timeout: confirmTimeout})
}
