package apiserver

import (
	"context"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
)

func (s *Server) upgradeRoutes() {
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/format", id: "commit-upgrade", summary: "Commit the cluster to a newer format, for good"},
		s.commitUpgrade)
}

// commitUpgrade asks every node first. One that gets an older program between its
// answer and the commit stops by itself, as it would at any later time.
func (s *Server) commitUpgrade(ctx context.Context, in *body[api.Upgrade]) (*struct{}, error) {
	if in.Body.GiveUp != "" { // only the bridge can be held up
		return nil, conflict("no upgrade is held up, so there is no revision to give up")
	}
	to := in.Body.Format
	cluster := s.cluster(ctx)
	if to > cluster.Format {
		for _, n := range cluster.Nodes {
			if !n.Answered() {
				return nil, conflict("node %q does not answer, so its program is unknown: start it, or replace it if it is gone", n.Name)
			}
			if n.NewestFormat < to {
				return nil, conflict("the program on node %q has no format %d, and its newest is %d: upgrade every node first", n.Name, to, n.NewestFormat)
			}
		}
	}
	return nil, s.do(ctx, fleet.Command{Change: &fleet.Upgrade{To: format.Number(to)}})
}
