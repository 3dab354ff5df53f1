package demo

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"time"

	"prearm/api"
	"prearm/internal/sim/rig"
)

// front returns the handler that a browser talks to. It serves the buttons under /demo, and proxies
// everything else to a node that is up. So the page outlives any node, there is no certificate to
// accept, and nodes contain no code to break themselves.
func (d *demo) front() (http.Handler, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(d.cluster.Profile.CA)) {
		return nil, errors.New("the profile holds no certificate")
	}
	routes := http.NewServeMux()
	routes.Handle("/", &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			n := max(0, slices.IndexFunc(d.cluster.Nodes, (*rig.Node).Up))
			r.Out.URL.Scheme = "https"
			r.Out.URL.Host = d.cluster.Profile.Nodes[n]
		},
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: d.cluster.Profile.ServerName, MinVersion: tls.VersionTLS13}},
		ErrorLog:  log.New(io.Discard, "", 0), // the page says so when no node answers
	})
	routes.Handle("GET /demo", d.button(func(*http.Request) error { return nil }))
	routes.Handle("POST /demo/trip", d.button(d.pressTrip))
	routes.Handle("POST /demo/nodes/{id}/{action}", d.button(d.pressNode))
	routes.Handle("POST /demo/regions/{name}/{action}", d.button(d.pressRegion))
	return routes, nil
}

// serve returns when ctx has ended.
func serve(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	_ = server.Serve(listener) // only closing ends it
}

// button returns a handler that checks the token, calls press, and answers with the state
// of the nodes and regions.
func (d *demo) button(press func(*http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var answer any
		status := http.StatusOK
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+d.cluster.Profile.Token)) != 1 {
			status = http.StatusForbidden // a 401 would sign out a visitor who has another token
			answer = api.Problem{Status: status, Title: "open the address that the demo printed"}
		} else if err := press(r); err != nil {
			status = http.StatusConflict
			answer = api.Problem{Status: status, Title: http.StatusText(status), Detail: err.Error()}
		} else {
			answer = d.world()
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(answer) // the browser may have gone
	}
}

func (d *demo) world() any {
	var nodes, regions []map[string]any
	for i, n := range d.cluster.Nodes {
		nodes = append(nodes, map[string]any{"id": strconv.Itoa(i + 1), "up": n.Up()})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.scenario.Regions {
		regions = append(regions, map[string]any{"name": r.Name, "cut": d.cut[r.Name]})
	}
	return map[string]any{"nodes": nodes, "regions": regions}
}

func (d *demo) pressTrip(*http.Request) error {
	select {
	case d.trips <- struct{}{}:
		return nil
	default:
		return errors.New("the fleet is still being armed, or the last event settled: try again in a moment")
	}
}

// pressNode kills or starts a node. It counts nodes from 1, as the console does.
func (d *demo) pressNode(r *http.Request) error {
	id, err := strconv.Atoi(r.PathValue("id"))
	if err != nil || id < 1 || id > len(d.cluster.Nodes) {
		return fmt.Errorf("there is no node %q", r.PathValue("id"))
	}
	d.nodesMu.Lock()
	defer d.nodesMu.Unlock()
	switch n, action := d.cluster.Nodes[id-1], r.PathValue("action"); {
	case action == "kill" && n.Up():
		n.Kill()
		d.say("Node %d is killed.", id)
	case action == "start" && !n.Up():
		d.say("Node %d starts again.", id)
		return n.Start()
	case action != "kill" && action != "start":
		return fmt.Errorf("cannot %s a node: use kill or start", action)
	}
	return nil
}

func (d *demo) pressRegion(r *http.Request) error {
	name, action := r.PathValue("name"), r.PathValue("action")
	if d.scenario.Region(name) < 0 || action != "cut" && action != "heal" {
		return fmt.Errorf("cannot %s %q: use cut or heal, and a region's name", action, name)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cut[name] = action == "cut"
	d.homes.Cut(name, d.cut[name])
	if d.cut[name] {
		d.say("The homes of %s are cut off. Their plans stay valid for up to %v.", name, d.scenario.Contract.Lease)
	} else {
		d.say("The homes of %s are connected again.", name)
	}
	return nil
}
