package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"prearm/internal/api"
)

// AddNode adds a node, or replaces a dead one. Seats move to it once it runs.
func (c *Client) AddNode(ctx context.Context, n api.Newcomer) (api.Admission, error) {
	return fetch[api.Admission](ctx, c, request{method: http.MethodPost, path: "/v1/nodes", body: n, once: n.Replaces != ""})
}

// DrainNode returns once a node's seats are set to move to the others.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/drain", nil, nil)
}

// RemoveNode shuts out a node that has been drained.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/nodes/"+url.PathEscape(name), nil, nil)
}

// Decide gives the operator's word to the seats that are waiting.
func (c *Client) Decide(ctx context.Context, d api.Decision) (api.Told, error) {
	return fetch[api.Told](ctx, c, request{method: http.MethodPost, path: "/v1/decisions", body: d})
}

// Backup copies a backup to w. If it fails, what w got is not whole.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	body, err := c.Open(ctx, http.MethodGet, "/v1/backup")
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, body)
	return err
}
