package client

import (
	"context"
	"errors"
	"net/http"
	"slices"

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

// lacksParameter reports whether a request was refused because the cluster's format is older than one of its parameters.
func lacksParameter(err error, names ...string) bool {
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && slices.Contains(names, problem.UnknownParameter())
}
