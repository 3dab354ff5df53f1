package client

import (
	"context"
	"fmt"
	"net/http"

	"prearm/api"
	"prearm/protocol/checkin"
)

// Exclude leaves a device out of an event's statement, and returns the new revision.
func (c *Client) Exclude(ctx context.Context, event uint64, id checkin.DeviceID, reason string) (api.Statement, error) {
	if err := c.Call(ctx, http.MethodPut, exclusionPath(event, id), api.Grounds{Reason: reason}, nil); err != nil {
		return api.Statement{}, err
	}
	return c.Settle(ctx, event)
}

// Include undoes Exclude, and returns the new revision.
func (c *Client) Include(ctx context.Context, event uint64, id checkin.DeviceID) (api.Statement, error) {
	if err := c.Call(ctx, http.MethodDelete, exclusionPath(event, id), nil, nil); err != nil {
		return api.Statement{}, err
	}
	return c.Settle(ctx, event)
}

func exclusionPath(event uint64, id checkin.DeviceID) string {
	return fmt.Sprintf("/v1/events/%d/exclusions/%v", event, id)
}
