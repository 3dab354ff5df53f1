package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"prearm/api"
)

// AddNode adds a node, or replaces a dead one. Seats move to it once it runs.
func (c *Client) AddNode(ctx context.Context, n api.JoinRequest) (api.Admission, error) {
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

// Decide sends a decision to every reachable node. It calls each one directly, since no node accepts a
// decision from another. It fails unless each of them takes it.
func (c *Client) Decide(ctx context.Context, d api.Decision) (api.DecisionResult, error) {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return api.DecisionResult{}, err
	}
	d.Time, d.Members = cluster.Time, nil
	if d.AcceptLoss {
		d.Members = c.undisputedMembers(ctx, cluster)
	}
	d.Members = slices.DeleteFunc(d.Members, func(id int) bool { return slices.Contains(d.Stolen, id) })
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(n api.Node) bool { return slices.Contains(d.Stolen, n.ID) })
	failures := c.callEach(cluster, func(one *Client) error { return one.Call(ctx, http.MethodPost, "/v1/decisions", d, nil) })
	told := api.DecisionResult{PossibleGap: d.PossibleGap()}
	for i, n := range cluster.Nodes {
		if n.Reachable && failures[i] == nil {
			told.Nodes = append(told.Nodes, n.Name)
		}
	}
	if err := cmp.Or(failures...); err != nil {
		if len(told.Nodes) > 0 {
			err = fmt.Errorf("only %s took the decision, so give it again: %w", strings.Join(told.Nodes, ", "), err)
		}
		return told, err
	}
	return told, nil
}

// undisputedMembers returns those of one node's list that every node of the profile lists too, if it answers.
// The one may be a retired machine, which would name itself and another (promise 9).
func (c *Client) undisputedMembers(ctx context.Context, listed api.Cluster) (members []int) {
	views := make([]api.Cluster, len(c.nodes))
	var calls sync.WaitGroup
	for i := range c.nodes {
		calls.Go(func() { views[i], _ = c.At(i).Cluster(ctx) }) // one that is down or empty disputes nothing
	}
	calls.Wait()
	for _, n := range listed.Nodes {
		disputes := func(view api.Cluster) bool {
			return len(view.Nodes) > 0 && !slices.ContainsFunc(view.Nodes, func(m api.Node) bool { return m.ID == n.ID })
		}
		if !slices.ContainsFunc(views, disputes) {
			members = append(members, n.ID)
		}
	}
	return members
}

// callEach calls every node within reach at once, and returns their errors in the order of the nodes.
func (c *Client) callEach(cluster api.Cluster, call func(one *Client) error) []error {
	failures := make([]error, len(cluster.Nodes))
	var calls sync.WaitGroup
	for i, n := range cluster.Nodes {
		if n.Reachable {
			calls.Go(func() { failures[i] = call(c.Only(n.API)) })
		}
	}
	calls.Wait()
	return failures
}

// Backup copies a backup to w. If it fails, what w got is not whole.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.backup(ctx, request{method: http.MethodGet}, w)
}

// BackupSince is Backup, without the history that an earlier backup has. A restore needs both.
func (c *Client) BackupSince(ctx context.Context, earlier api.EarlierBackup, w io.Writer) error {
	return c.backup(ctx, request{method: http.MethodPost, body: earlier}, w)
}

func (c *Client) backup(ctx context.Context, r request, w io.Writer) error {
	r.path, r.timeout = "/v1/backup", longTimeout
	body, err := c.open(ctx, r)
	if err == nil {
		defer body.Close()
		_, err = io.Copy(w, body)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the backup broke off: its node stopped, or says why in its log; see prearm status, and try again: %w", err)
	}
	return err
}

// Skip has a halted group leave out the entry that it cannot apply.
func (c *Client) Skip(ctx context.Context, skip api.Skip) error {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	// Only the group's leader can refuse. If it does, cancel the other calls, which would wait for it
	// until they timed out.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var done atomic.Bool
	failures := c.callEach(cluster, func(one *Client) error {
		err := one.Call(ctx, http.MethodPost, "/v1/skips", skip, nil)
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusConflict {
			stop(err)
		}
		done.CompareAndSwap(false, err == nil)
		return err
	})
	if done.Load() {
		return nil
	}
	return cmp.Or(context.Cause(ctx), cmp.Or(failures...))
}
