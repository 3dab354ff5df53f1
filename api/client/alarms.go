package client

import (
	"context"
	"fmt"
	"net/http"

	"prearm/api"
)

// Alarms returns the alarms that stand now, worst first.
func (c *Client) Alarms(ctx context.Context) ([]api.Alarm, error) {
	return fetch[[]api.Alarm](ctx, c, quick("/v1/alarms"))
}

// AlarmHistory returns up to limit of the latest recorded alarms, oldest first.
func (c *Client) AlarmHistory(ctx context.Context, limit int) ([]api.Alarm, error) {
	return fetch[[]api.Alarm](ctx, c, get(fmt.Sprint("/v1/alarms/history?limit=", limit)))
}

// Acknowledge records that the caller has seen an alarm.
func (c *Client) Acknowledge(ctx context.Context, id uint64) error {
	return c.Call(ctx, http.MethodPut, fmt.Sprintf("/v1/alarms/%d/acknowledgement", id), nil, nil)
}
