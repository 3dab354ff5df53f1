package apiserver

import (
	"net/http"
	"slices"
	"strings"

	"prearm/api"
	"prearm/api/topology"
)

// Origins returns the address of each node's console, as a browser writes it.
func (s *Server) Origins() []string {
	config := s.cfg.FleetConfig()
	if config == nil {
		return nil
	}
	return each(config.Topology.Members(), func(n topology.Node) string { return "https://" + strings.ToLower(strings.TrimSuffix(n.API, ":443")) })
}

// allowOtherConsoles lets a console call this node once the node that served it has died, and reports
// whether it has answered the request. A page of any other origin can read nothing.
func (s *Server) allowOtherConsoles(w http.ResponseWriter, r *http.Request) (answered bool) {
	origin, h := r.Header.Get("Origin"), w.Header()
	if origin == "" || !slices.Contains(s.Origins(), origin) {
		return false
	}
	h.Set("Vary", "Origin")
	h.Set("Access-Control-Allow-Origin", origin)
	h.Set("Access-Control-Expose-Headers", api.NowHeader+", "+api.TurnHeader)
	if r.Method != http.MethodOptions {
		return false
	}
	h.Set("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE")
	h.Set("Access-Control-Allow-Headers", "Authorization, *")
	h.Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
	return true
}
