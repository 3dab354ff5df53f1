package apiserver

import (
	"context"
	"errors"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// rotationPollInterval is how often a call that waits for a new secret looks for it.
const rotationPollInterval = 10 * time.Millisecond

func (s *Server) keyRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/keys", id: "get-keys", summary: "See the signed directory, and the epochs of the secrets"}, s.getKeys)
	serve(s, route{role: fleet.Administer, pattern: "POST /v1/keys/rotations", id: "rotate-keys", summary: "Make a new secret behind the devices' traffic keys"},
		s.rotateKeys)
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/keys/directory", id: "publish-directory", summary: "Give homes a newer signed directory"},
		func(ctx context.Context, in *body[api.Publication]) (*struct{}, error) {
			if len(in.Body.Directory) == 0 {
				return nil, invalid("the directory is empty: prearm cluster add signs one")
			}
			return nil, s.do(ctx, fleet.Command{Change: &fleet.Publish{Directory: in.Body.Directory, Follows: in.Body.Follows, Recalls: in.Body.Recalls}})
		})
}

type keysQuery struct {
	Confirmed bool `query:"confirmed" doc:"Answer only if this node has a seat in the fleet group, and has just caught up with its leader."`
}

func (s *Server) getKeys(ctx context.Context, in *keysQuery) (*body[api.Keys], error) {
	if in.Confirmed {
		if err := s.catchUp(ctx); err != nil {
			return nil, err
		}
		if !s.cfg.FleetConfig().Topology.Seats(topology.Fleet).Has(s.cfg.Self) {
			return nil, conflict("this node has no seat in the fleet group")
		}
	}
	return reply(s.keys())
}

func (s *Server) keys() (api.Keys, error) {
	keys := s.cfg.FleetConfig().Keys
	listed, err := keys.OpenDirectory()
	if err != nil {
		return api.Keys{}, err
	}
	// The survivors of a loss may not know of an earlier one, nor of what was signed after it. The homes do.
	if heard := s.cfg.ForgottenSerial(); keys.Skip > 0 && heard > listed.Serial {
		keys.Skip = max(keys.Skip, heard-listed.Serial)
	}
	moved := map[string]string{}
	for id, site := range s.cfg.Moved() {
		if n := listed.Node(uint16(id)); n != nil && n.HTTPS != site.API {
			moved[n.HTTPS] = site.API
		}
	}
	return api.Keys{
		Moved: moved, Authority: keys.Authority, Directory: keys.Directory, Serial: listed.Serial, Skip: keys.Skip, Nodes: listed.Nodes,
		Secrets: each(keys.Secrets, func(name fleet.SecretName) api.Secret { return api.Secret{Epoch: name.Epoch, Made: timeOf(name.Made)} }),
	}, nil
}

// rotateKeys returns once the fleet group's leader has made the secret.
func (s *Server) rotateKeys(ctx context.Context, in *body[api.Rotation]) (*body[api.Keys], error) {
	if err := s.doOnce(ctx, fleet.Command{Change: &fleet.Rekey{Discard: in.Body.Discard}}); err != nil {
		return nil, err
	}
	for s.cfg.FleetConfig().Keys.Wanted {
		if !clock.Sleep(ctx, rotationPollInterval) {
			return nil, errors.New("the new secret has been asked for, but not yet made: see prearm keys show")
		}
	}
	return reply(s.keys())
}
