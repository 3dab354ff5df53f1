package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"regexp"

	"prearm/internal/fleet"
	"prearm/internal/steward"
)

var validTokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}$`)

// NewSecret returns a secret for a token. The prefix lets scanners find one that has leaked.
func NewSecret() string { return "prearm_" + rand.Text() }

func (s *Server) accessRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/whoami", id: "get-whoami", summary: "See the caller's own token"},
		func(ctx context.Context, _ *struct{}) (*body[Token], error) { return reply(tokenOf(caller(ctx)), nil) })
	serve(s, route{role: fleet.Administer, pattern: "GET /v1/tokens", id: "list-tokens", summary: "List the tokens"},
		func(context.Context, *struct{}) (*body[[]Token], error) {
			return reply(each(s.cfg.Charter().Tokens, tokenOf), nil)
		})
	serve(s, route{role: fleet.Administer, pattern: "POST /v1/tokens", id: "create-token", summary: "Make a token"}, s.createToken)
	serve(s, route{role: fleet.Administer, pattern: "DELETE /v1/tokens/{name}", id: "revoke-token", summary: "End a token"}, s.revokeToken)
	serve(s, route{role: fleet.Administer, pattern: "PUT /v1/keys", id: "rotate-keys", summary: "Raise the generation of the devices' keys by one"}, s.rotateKeys)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/audit", id: "list-changes", summary: "Read the audit log, oldest first"}, s.audit)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/openapi.json", id: "get-openapi", summary: "Get this description"},
		func(context.Context, *struct{}) (*body[json.RawMessage], error) {
			return reply[json.RawMessage](s.OpenAPI())
		})
}

func tokenOf(t fleet.Token) Token {
	return Token{Name: t.Name, Role: t.Role.String(), Created: timeOf(t.Created)}
}

func (s *Server) createToken(ctx context.Context, in *body[Token]) (*body[Token], error) {
	name := in.Body.Name
	if !validTokenName.MatchString(name) || name == steward.Itself {
		return nil, invalid("token name %q: use 1 to 63 letters, digits and . _ @ -, and not %q", name, steward.Itself)
	}
	if in.Body.Secret != "" {
		return nil, invalid("a token's secret is chosen by the node: leave it out")
	}
	role, err := fleet.ParseRole(in.Body.Role)
	if err != nil {
		return nil, invalid("%v", err)
	}
	secret := NewSecret()
	token := fleet.NewToken(name, role, secret, s.now())
	made := tokenOf(token)
	made.Secret = secret
	return reply(made, s.do(ctx, fleet.Command{Grant: &token}))
}

type tokenPath struct {
	Name string `path:"name"`
}

func (s *Server) revokeToken(ctx context.Context, in *tokenPath) (*struct{}, error) {
	return nil, s.do(ctx, fleet.Command{Withdraw: in.Name})
}

func (s *Server) rotateKeys(ctx context.Context, in *body[Keys]) (*body[Keys], error) {
	if in.Body.Generation == 0 {
		return nil, invalid("generations only rise: ask for %d", s.cfg.Charter().Generation+1)
	}
	return reply(in.Body, s.do(ctx, fleet.Command{Rotate: in.Body.Generation}))
}

type auditQuery struct {
	After uint64 `query:"after" doc:"Leave out the changes up to this number."`
}

func (s *Server) audit(ctx context.Context, in *auditQuery) (*body[[]AuditEntry], error) {
	entries, err := s.cfg.Fleet.Audit(ctx, in.After)
	return reply(each(entries, func(e fleet.AuditEntry) AuditEntry {
		return AuditEntry{Number: e.Number, Time: e.Time.Time(), Actor: e.Actor, Action: e.Action}
	}), err)
}
