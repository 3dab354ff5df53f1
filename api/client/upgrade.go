package client

import (
	"context"
	"net/http"

	"prearm/api"
)

// CommitUpgrade commits the cluster to a format, which every node's program must have.
// Older programs can then no longer run in it. Repeating it changes nothing.
func (c *Client) CommitUpgrade(ctx context.Context, format int) error {
	return c.Call(ctx, http.MethodPut, "/v1/format", api.Upgrade{Format: format}, nil)
}
