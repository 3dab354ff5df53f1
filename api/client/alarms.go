package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"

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

// Acknowledge records that the caller has seen an alarm, as it stands now. It fails if the alarm gets worse meanwhile.
func (c *Client) Acknowledge(ctx context.Context, id uint64) error {
	standing, err := c.Alarms(ctx)
	if err != nil {
		return err
	}
	seen := api.Notice // if it does not stand, it must not come back as more
	if i := slices.IndexFunc(standing, func(a api.Alarm) bool { return a.ID == id }); i >= 0 {
		seen = standing[i].Severity
	}
	path := fmt.Sprintf("/v1/alarms/%d/acknowledgement", id)
	if err := c.Call(ctx, http.MethodPut, path+"?severity="+seen, nil, nil); !lacksParameter(err, "severity") {
		return err
	}
	return c.Call(ctx, http.MethodPut, path, nil, nil) // until an upgrade is committed
}
