// Package client calls a cluster's API, through whichever node answers.
package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"prearm/api"
)

const (
	connectTimeout = 3 * time.Second
	// These are how long a node may take to begin its answer before the next node is tried. A paused
	// node accepts a request, and then never answers.
	quickTimeout    = 3 * time.Second
	failoverTimeout = 10 * time.Second // follows a failed quick try, in case every node is waiting for a slow disk
	defaultTimeout  = 40 * time.Second
	longTimeout     = 10 * time.Minute
)

// A Client is safe for concurrent use. An error that a node gave is an *api.Problem.
type Client struct {
	nodes    []string
	token    string
	anchor   *Anchor
	http     *http.Client
	current  atomic.Int64              // the node to try first
	compared atomic.Pointer[time.Time] // when the nodes' telemetry last was

	signingKey ed25519.PrivateKey
	oversells  bool // sends the [api.OversellHeader]
}

// A Dialer opens TCP connections.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// New returns a client for the profile's cluster. It makes no call yet.
func New(p Profile) (*Client, error) {
	return NewWithDialer(p, (&net.Dialer{Timeout: connectTimeout}).DialContext)
}

// NewWithDialer is like [New], but opens its connections with dial.
func NewWithDialer(p Profile, dial Dialer) (*Client, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(p.CA)) {
		return nil, errors.New("the profile's ca holds no certificate: use the profile that prearm init wrote")
	}
	if len(p.Nodes) == 0 {
		return nil, errors.New("the profile names no nodes: list their API addresses under nodes")
	}
	finder := &finder{dial: dial, tls: &tls.Config{RootCAs: roots, ServerName: p.ServerName, MinVersion: tls.VersionTLS13}}
	transport := &http.Transport{DialTLSContext: finder.find, MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute}
	if p.Authority != nil {
		finder.tls.Certificates = []tls.Certificate{*p.Authority}
	}
	web := &http.Client{Transport: &deadlineTransport{Transport: transport, finder: finder}, CheckRedirect: finder.checkRedirect}
	return &Client{nodes: p.Nodes, token: p.Token, anchor: p.Anchor, http: web, signingKey: p.SigningKey}, nil
}

// onlySameRequest lets a node send a request to another node, but not change what it asks. The client
// shows the authority's certificate wherever it goes, and the node that redirects may be stolen (promise 9).
func onlySameRequest(next *http.Request, earlier []*http.Request) error {
	const maxRedirects = 10
	first := earlier[0]
	if len(earlier) >= maxRedirects {
		return fmt.Errorf("the nodes sent %s %s on %d times: try again once they agree on a leader", first.Method, first.URL.Path, maxRedirects)
	}
	if next.URL.Scheme != "https" || next.Method != first.Method || next.URL.RequestURI() != first.URL.RequestURI() {
		return fmt.Errorf("a node sent %s %s on to %v: treat it as stolen", first.Method, first.URL.Path, next.URL)
	}
	return nil
}

// At returns a client that calls only the profile's i-th node, and shares c's connections.
func (c *Client) At(i int) *Client { return c.Only(c.nodes[i]) }

// Only returns a client that calls only the node whose API is at an address, and shares c's connections.
func (c *Client) Only(address string) *Client {
	return &Client{nodes: []string{address}, token: c.token, anchor: c.anchor, http: c.http, oversells: c.oversells}
}

// Addresses returns those of the nodes that c calls.
func (c *Client) Addresses() []string { return slices.Clone(c.nodes) }

// WithToken returns a client that has another token, and shares c's connections.
func (c *Client) WithToken(secret string) *Client {
	return &Client{nodes: c.nodes, token: secret, anchor: c.anchor, http: c.http, oversells: c.oversells}
}

// Overselling returns a client whose sales are taken even if the homes could not meet them now, and shares c's connections.
func (c *Client) Overselling() *Client {
	if c.oversells {
		return c
	}
	other := &Client{nodes: c.nodes, token: c.token, anchor: c.anchor, http: c.http, signingKey: c.signingKey, oversells: true}
	other.current.Store(c.current.Load())
	return other
}

// Prefer makes c try the i-th node first, modulo the number of nodes. Many clients that start together
// use it to spread their load.
func (c *Client) Prefer(i int) { c.current.Store(int64(i % len(c.nodes))) }

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

type request struct {
	method, path string
	body         any
	timeout      time.Duration // defaultTimeout if zero
	change       string        // the [api.ChangeHeader] of every try
	partial      bool          // sends the [api.PartialHeader]
	// removes says that a repeat of the request gets a 404, which then does not show that nothing was done.
	removes    bool
	once       bool    // not idempotent, so never sent again once it may have arrived
	answeredBy *string // if set, takes the address of the node that answers
}

// Call sends in as JSON, unless it is nil, and decodes the answer into out,
// unless that is nil. The request may reach more than one node.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	return c.call(ctx, request{method: method, path: path, body: in}, out)
}

// Open returns the body of an answer, for the caller to read and close.
func (c *Client) Open(ctx context.Context, method, path string) (io.ReadCloser, error) {
	return c.open(ctx, request{method: method, path: path, timeout: longTimeout})
}

// A rawAnswer is a body that its caller decodes.
type rawAnswer []byte

func (c *Client) call(ctx context.Context, r request, out any) error {
	if r.method != http.MethodGet {
		r.change = rand.Text()
	}
	var err error
	for range c.nodes {
		var body io.ReadCloser
		if body, err = c.open(ctx, r); err != nil {
			return err
		}
		var text []byte
		text, err = io.ReadAll(body)
		body.Close()
		switch raw, wanted := out.(*rawAnswer); {
		case err == nil && out == nil:
			return nil
		case err == nil && wanted:
			*raw = text
			return nil
		case err == nil:
			return json.Unmarshal(text, out)
		case r.once || ctx.Err() != nil:
			return err
		}
	}
	return err
}

// open tries each node in turn, until one answers or refuses.
func (c *Client) open(ctx context.Context, r request) (io.ReadCloser, error) {
	var payload []byte
	if r.body != nil {
		var err error
		if payload, err = json.Marshal(r.body); err != nil {
			return nil, err
		}
	}
	first := int(c.current.Load())
	var failure, inDoubt error
	for i := range c.nodes {
		node := (first + i) % len(c.nodes)
		body, err := c.try(ctx, c.nodes[node], r, payload, i == len(c.nodes)-1)
		if r.timeout == quickTimeout {
			r.timeout = failoverTimeout
		}
		problem, answered := errors.AsType[*api.Problem](err)
		if r.removes && inDoubt != nil && answered && problem.Status == http.StatusNotFound {
			c.Prefer(node)
			return nil, fmt.Errorf("%s; an earlier try may have removed it, though that ended with: %w", problem.Detail, inDoubt)
		}
		if err == nil || answered && problem.Status != http.StatusServiceUnavailable {
			c.Prefer(node)
			if answered && inDoubt != nil && r.change != "" {
				problem.Detail += "; but an earlier try, at another node, may have taken effect"
			}
			if r.answeredBy != nil {
				*r.answeredBy = c.nodes[node]
			}
			return body, err
		}
		if answered || failure == nil {
			failure = err
		}
		if !undelivered(err) {
			inDoubt = err
		}
		if ctx.Err() != nil || r.once && !undelivered(err) {
			c.Prefer(node + 1)
			return nil, err
		}
	}
	if errors.As(failure, new(x509.UnknownAuthorityError)) {
		failure = fmt.Errorf("the profile is for another cluster, or is from before a restore; use this cluster's operator/profile.json: %w", failure)
	} else if _, answered := errors.AsType[*api.Problem](failure); !answered {
		failure = fmt.Errorf("no node answered; check that they run, and the addresses in the profile: %w", failure)
	}
	return nil, failure
}

func undelivered(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial" || errors.As(err, new(unsentError))
}

// try asks one node. The last is waited for in full, since there is no other to turn to.
func (c *Client) try(ctx context.Context, node string, r request, payload []byte, last bool) (io.ReadCloser, error) {
	if r.timeout == 0 {
		r.timeout = defaultTimeout
	}
	ctx, cancel := context.WithCancelCause(givingUpIn(ctx, r.timeout))
	if !last && r.timeout > failoverTimeout {
		ctx = watched(ctx, cancel)
	}
	req, err := http.NewRequestWithContext(ctx, r.method, "https://"+node+r.path, bytes.NewReader(payload))
	if err == nil && req.URL.Host != node {
		err = fmt.Errorf("%q is not a host and a port", node) // it may have come from a stolen node
	}
	if err != nil {
		cancel(err)
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat)) // checked before the cluster deletes anything for being old
	if r.change != "" {
		req.Header.Set(api.ChangeHeader, r.change)
	}
	if r.partial {
		req.Header.Set(api.PartialHeader, "true")
	}
	if c.oversells && (strings.HasPrefix(r.path, "/v1/contract") || strings.HasPrefix(r.path, "/v1/continuous")) && r.method != http.MethodGet {
		req.Header.Set(api.OversellHeader, "true")
	}
	timer := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("silent for %v", r.timeout)) })
	resp, err := c.http.Do(req)
	timer.Stop()
	if err != nil {
		cancel(err)
		return nil, err
	}
	body := &timedBody{resp.Body, timer, r.timeout, cancel}
	if resp.StatusCode < http.StatusMultipleChoices {
		return body, nil
	}
	defer body.Close()
	problem := &api.Problem{Title: resp.Status, Status: resp.StatusCode}
	_ = json.NewDecoder(body).Decode(problem) // if this is a proxy's error page, the status is all that we have
	return nil, problem
}

// A timedBody is a response body whose Read fails if the node sends nothing for the timeout.
type timedBody struct {
	body    io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (a *timedBody) Read(p []byte) (int, error) {
	a.timer.Reset(a.timeout)
	defer a.timer.Stop()
	return a.body.Read(p)
}

func (a *timedBody) Close() error {
	defer a.cancel(nil)
	return a.body.Close()
}
