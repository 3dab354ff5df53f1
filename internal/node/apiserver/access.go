package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/node/fleetserver"
)

func (s *Server) accessRoutes() {
	serve(s, route{pattern: "GET /v1/whoami", id: "get-whoami", summary: "See the caller's own token"},
		func(ctx context.Context, _ *struct{}) (*body[api.Token], error) {
			return reply(tokenOf(caller(ctx).Token), nil)
		})
	serve(s, route{role: fleet.Administer, pattern: "GET /v1/tokens", id: "list-tokens", summary: "List the tokens, and people's sessions"},
		func(context.Context, *struct{}) (*body[[]api.Token], error) {
			config := s.cfg.FleetConfig()
			return reply(each(slices.Concat(config.Tokens, config.Sessions), tokenOf), nil)
		})
	serve(s, route{role: fleet.Administer, pattern: "POST /v1/tokens", id: "create-token", summary: "Make a token"}, s.createToken)
	serve(s, route{role: fleet.Administer, pattern: "DELETE /v1/tokens/{name}", id: "revoke-token", summary: "End a token"}, s.revokeToken)
	serve(s, route{role: fleet.Authority, pattern: "POST /v1/token-resets", id: "reset-tokens", summary: "End every token, and make one that may administer"}, s.resetTokens)
	serve(s, route{role: fleet.Authority, pattern: "POST /v1/confirmations", id: "confirm", summary: "Confirm tokens or the roster, after a restore or a loss"}, s.confirm)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/audit", id: "list-changes", summary: "Read up to 1,000 entries of the audit log, oldest first"}, s.audit)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/openapi.json", id: "get-openapi", summary: "Get this description"},
		func(context.Context, *struct{}) (*body[json.RawMessage], error) {
			return reply[json.RawMessage](s.OpenAPI())
		})
}

func tokenOf(t fleet.Token) api.Token {
	return api.Token{Name: t.Name, Role: t.Role.String(), Created: timeOf(t.Created), Expires: timeOf(t.Expires), Unconfirmed: t.Unconfirmed}
}

func (s *Server) createToken(ctx context.Context, in *body[api.TokenRequest]) (*body[api.Token], error) {
	name := in.Body.Name
	if err := fleet.CheckTokenName(name); err != nil {
		return nil, invalid("%v", err)
	}
	role, err := fleet.ParseRole(in.Body.Role)
	if err != nil {
		return nil, invalid("%v", err)
	}
	life := cmp.Or(in.Body.Life, api.InSeconds(fleet.TokenLife))
	if life < api.InSeconds(time.Minute) || life > api.InSeconds(fleet.MaxTokenLife) {
		return nil, invalid("a token cannot last %g s: give it from a minute to %d days", life, fleet.MaxTokenLife/day)
	}
	token, shown := s.newToken(name, role, api.NewSecret(), life.Duration())
	return reply(shown, s.do(ctx, fleet.Command{Change: &fleet.Grant{Token: token}}))
}

func (s *Server) resetTokens(ctx context.Context, in *body[api.TokenReset]) (*body[api.Token], error) {
	token, shown := s.newToken(fleet.FirstToken, fleet.Administer, in.Body.Secret, fleet.TokenLife)
	undated := token // each try has a time of its own
	undated.Created, undated.Expires = 0, 0
	return reply(shown, s.endTokens(ctx, fleet.Command{ID: changeID(ctx, fleet.Command{Change: &fleet.ResetTokens{Token: undated}}), Change: &fleet.ResetTokens{Token: token}}, fleet.OrderFilter{AnyToken: true}))
}

// newToken returns a token as the fleet config keeps it, and as its maker is shown it.
func (s *Server) newToken(name string, role fleet.Role, secret string, life time.Duration) (kept fleet.Token, shown api.Token) {
	kept = fleet.NewToken(name, role, secret, s.now())
	kept.Expires = kept.Created.Add(life)
	shown = tokenOf(kept)
	shown.Secret = secret
	return kept, shown
}

func (m metricWriter) access(s *Server) {
	m.counter("api_unauthorized_total", "Requests refused for a missing, unknown, expired or weak token.", s.unauthorized.Load())
	now := s.now()
	for _, t := range s.cfg.FleetConfig().Tokens {
		m.flag("token_ends_soon", "Whether a token is near its expiry, or past it.", t.EndsSoon(now), "token", t.Name, "role", t.Role.String())
	}
}

type tokenPath struct {
	Name string `path:"name"`
}

func (s *Server) revokeToken(ctx context.Context, in *tokenPath) (*struct{}, error) {
	c := fleet.Command{Change: &fleet.Withdraw{Name: in.Name}}
	c.ID = changeID(ctx, c)
	return nil, s.endTokens(ctx, c, fleet.OrderFilter{Token: in.Name})
}

type auditQuery struct {
	After  uint64 `query:"after" doc:"Leave out the changes up to this number."`
	Newest uint64 `query:"newest" doc:"Leave out all but this many of the latest."`
}

func (s *Server) audit(ctx context.Context, in *auditQuery) (*body[[]api.AuditEntry], error) {
	entries, err := s.cfg.Fleet.Audit(ctx, fleetserver.AuditQuery{After: in.After, Newest: in.Newest})
	return reply(each(entries, func(e fleet.AuditEntry) api.AuditEntry {
		return api.AuditEntry{Number: e.Number, Time: e.Time.Time(), Actor: e.Actor, Action: e.Action, Hash: e.Hash}
	}), err)
}
