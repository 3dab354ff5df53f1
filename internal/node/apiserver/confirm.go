package apiserver

import (
	"context"
	"strings"

	"prearm/api"
	"prearm/internal/core/fleet"
)

func (s *Server) confirm(ctx context.Context, in *body[api.Confirmation]) (*struct{}, error) {
	if len(in.Body.Tokens) == 0 && !in.Body.Roster {
		return nil, invalid("that confirms nothing: name tokens, or the roster")
	}
	return nil, s.do(ctx, fleet.Command{Confirm: &fleet.Confirmation{Tokens: in.Body.Tokens, Roster: in.Body.Roster}})
}

func unconfirmedWarnings(c *fleet.Config) (w warnings) {
	if c.RosterUnconfirmed {
		w.add("roster_unconfirmed", api.Degraded, "", "Run prearm device confirm, with --audit and your copy of the old audit log.",
			"A restore or an accepted loss may have forgotten that some devices were revoked.")
	}
	var names []string
	for _, t := range c.Tokens {
		if t.Unconfirmed {
			names = append(names, t.Name)
		}
	}
	if names != nil {
		w.add("tokens_unconfirmed", api.Notice, "", "Run prearm token confirm for those that had not been revoked, the meter's first, and revoke the rest.",
			"These tokens are from before a restore or an accepted loss, and are refused: %s.", strings.Join(names, ", "))
	}
	return w
}
