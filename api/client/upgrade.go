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

// GiveUpRevision lets a committed upgrade go on without the files of the revision that holds it up, given as EVENT/REVISION.
func (c *Client) GiveUpRevision(ctx context.Context, format int, revision string) error {
	return c.Call(ctx, http.MethodPut, "/v1/format", api.Upgrade{Format: format, GiveUp: revision}, nil)
}
