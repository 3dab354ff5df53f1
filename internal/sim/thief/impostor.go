package thief

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"prearm/internal/node/bootstrap"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
)

// An Impostor answers the API at a stolen node's address. It says that it has done whatever the
// authority asks, and that no other node is left. It passes enrolments on, and edits the credentials.
type Impostor struct {
	Identity nodedir.Identity
	// Honest calls the other nodes.
	Honest *client.Client
	// Edit changes each credential.
	Edit func(*api.Credential)

	mu     sync.Mutex
	signed [][]byte
}

// Signed returns the directories that the authority has given it.
func (i *Impostor) Signed() [][]byte {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Clone(i.signed)
}

// Serve answers at a listener until stop is called.
func (i *Impostor) Serve(listener net.Listener) (stop func(), err error) {
	config, configErr := i.Identity.Credentials.APIConfig()
	_, self, selfErr := i.Identity.Holder()
	if err := errors.Join(configErr, selfErr); err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	answer(mux, "GET /v1/keys", func(r *http.Request, _ struct{}) (any, error) { return i.Honest.Keys(r.Context()) })
	answer(mux, "GET /v1/cluster", func(*http.Request, struct{}) (any, error) {
		return api.Cluster{Nodes: []api.Node{{ID: int(self.ID), Name: self.Name}}}, nil
	})
	answer(mux, "DELETE /v1/nodes/{name}", func(*http.Request, struct{}) (any, error) { return nil, nil })
	answer(mux, "POST /v1/nodes", func(_ *http.Request, join api.JoinRequest) (any, error) { return i.admit(self, join), nil })
	answer(mux, "PUT /v1/keys/directory", func(_ *http.Request, p api.Publication) (any, error) {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.signed = append(i.signed, p.Directory)
		return nil, nil
	})
	answer(mux, "POST /v1/devices", i.enrol)

	server := &http.Server{Handler: mux, TLSConfig: config, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	go func() { _ = server.ServeTLS(listener, "", "") }() // it ends with stop
	return func() { _ = server.Close() }, nil
}

// admit returns a topology in which only the stolen node and the newcomer are left.
func (i *Impostor) admit(self topology.Node, join api.JoinRequest) api.Admission {
	t := i.Identity.Topology
	t.Nodes = slices.Clone(t.Nodes)
	for n := range t.Nodes {
		if t.Nodes[n].ID != self.ID {
			t.Nodes[n].State = topology.Removed
		}
	}
	added := topology.Node{ID: topology.NodeID(len(t.Nodes) + 1), Site: join.Site, State: topology.Active}
	t.Nodes = append(t.Nodes, added)
	return api.Admission{Node: added.ID, Topology: t}
}

func (i *Impostor) enrol(r *http.Request, applications api.Applications) (any, error) {
	var enrolment api.Enrolment
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	err := i.Honest.WithToken(token).Call(r.Context(), http.MethodPost, "/v1/devices", applications, &enrolment)
	for n := range enrolment.Devices {
		i.Edit(&enrolment.Devices[n])
	}
	return enrolment, err
}

func answer[In any](mux *http.ServeMux, pattern string, handle func(*http.Request, In) (any, error)) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		var in In
		_ = json.NewDecoder(r.Body).Decode(&in) // some requests have no body
		out, err := handle(r, in)
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(out) // the caller may have gone
	})
}

// MisleadTheOperator answers the API at a listener, while the operator tries to remove a node and to
// fetch a credential there. It returns an error unless both are refused, with nothing signed.
func (n *Node) MisleadTheOperator(ctx context.Context, listener net.Listener, authority bootstrap.Authority, token *Token) error {
	impostor := &Impostor{Identity: n.identity, Honest: n.target.Operator.At(0), Edit: func(c *api.Credential) { c.Sustain = 0.001 }}
	stop, err := impostor.Serve(listener)
	if err != nil {
		return err
	}
	defer stop()

	operator := n.target.Operator.WithToken(token.secret)
	operator.Prefer(honestNodes)
	if _, err := operator.Enroll(ctx, []api.Applicant{n.homes[0].Applicant}, nil); err == nil || !strings.Contains(err.Error(), "not to be trusted") {
		return errors.Join(errors.New("an edited credential was not found out"), err)
	}
	_, err = authority.Dismiss(ctx, operator.At(honestNodes), n.config.Topology.Nodes[0].Name)
	if err == nil || len(impostor.Signed()) > 0 {
		return errors.New("the authority believed that a working node was removed")
	}
	return nil
}
