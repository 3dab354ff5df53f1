package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"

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

// Decide gives the authority's word to the waiting seats of every node within
// reach. It calls each itself, as no node takes a decision from another.
func (c *Client) Decide(ctx context.Context, d api.Decision) (api.Told, error) {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return api.Told{}, err
	}
	d.Time = cluster.Time
	failures := make([]error, len(cluster.Nodes))
	var calls sync.WaitGroup
	for i, n := range cluster.Nodes {
		if n.Reachable {
			one := &Client{nodes: []string{n.API}, token: c.token, http: c.http}
			calls.Go(func() { failures[i] = one.Call(ctx, http.MethodPost, "/v1/decisions", d, nil) })
		}
	}
	calls.Wait()
	var told api.Told
	for i, n := range cluster.Nodes {
		if n.Reachable && failures[i] == nil {
			told.Nodes = append(told.Nodes, n.Name)
		}
	}
	if len(told.Nodes) == 0 {
		return told, cmp.Or(failures...)
	}
	return told, nil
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
