package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
)

// The console sends a browser to the provider, and it comes back with a code. The fleet group's leader
// redeems the code itself, so no other node can vouch for anyone.

const (
	maxSignInBody = 16 << 10
	// Anyone may try to sign in, and each try calls the provider. So a node passes on only this many.
	signInsPerSecond = 2
	signInBurst      = 50
)

var signInCall = rpc.LeaderJSON[redemption, string, *huma.ErrorModel]("api.sign-in")

// A redemption is a provider's code, with what the browser chose before it asked for one.
type redemption struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Nonce    string `json:"nonce"`
	Redirect string `json:"redirect_uri"`
}

func (s *Server) signInRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/provider", id: "get-provider", summary: "See the OpenID Connect provider"},
		func(context.Context, *struct{}) (*body[api.Provider], error) {
			p := cmp.Or(s.cfg.FleetConfig().Provider, new(fleet.Provider))
			shown := api.Provider{Issuer: p.Issuer, ClientID: p.ClientID, Scopes: p.Scopes, GroupsClaim: p.GroupsClaim, Roles: map[string]string{}}
			for group, role := range p.Roles {
				shown.Roles[group] = role.String()
			}
			return reply(shown, nil)
		})
	// A token that could set the provider could let its thief back in after every token was reset.
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/provider", id: "set-provider", summary: "Let people sign in through a provider, and end every session"}, s.setProvider)
	serve(s, route{role: fleet.Authority, pattern: "DELETE /v1/provider", id: "remove-provider", summary: "Turn sign-in off, and end every session"},
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: new(fleet.Provider)})
		})

	s.mux.Handle("GET /sign-in", s.withoutToken(s.beginSignIn))
	s.mux.Handle("POST /sign-in", s.withoutToken(s.finishSignIn))
}

func (s *Server) setProvider(ctx context.Context, in *body[api.Provider]) (*struct{}, error) {
	p := &fleet.Provider{Issuer: in.Body.Issuer, ClientID: in.Body.ClientID, Scopes: in.Body.Scopes, GroupsClaim: in.Body.GroupsClaim, Roles: map[string]fleet.Role{}}
	for group, name := range in.Body.Roles {
		role, err := fleet.ParseRole(name)
		if err != nil {
			return nil, invalid("group %q: %v", group, err)
		}
		p.Roles[group] = role
	}
	if p.Issuer == "" {
		return nil, invalid("there is no issuer: give the provider's address")
	}
	return nil, s.doOnce(ctx, fleet.Command{Change: p})
}

// withoutToken serves a step of signing in.
func (s *Server) withoutToken(step func(context.Context, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), defaultTimeout)
		defer cancel()
		r.Body = http.MaxBytesReader(w, r.Body, maxSignInBody)
		answer, err := step(ctx, r)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "application/json")
		if err != nil {
			refusal := problem(err)
			w.WriteHeader(refusal.GetStatus())
			answer = refusal
		}
		_ = json.NewEncoder(w).Encode(answer) // the browser may have gone
	}
}

var errNoProvider = huma.Error404NotFound("people cannot sign in here: use a token, or see prearm sign-in set")

func (s *Server) provider() (*fleet.Provider, error) {
	switch config := s.cfg.FleetConfig(); {
	case config == nil:
		return nil, huma.Error503ServiceUnavailable("this node has yet to join its cluster: try another")
	case config.Provider == nil:
		return nil, errNoProvider
	default:
		return config.Provider, nil
	}
}

// beginSignIn says where a browser is to go.
func (s *Server) beginSignIn(ctx context.Context, _ *http.Request) (any, error) {
	p, err := s.provider()
	if err != nil {
		return nil, err
	}
	found, err := s.discover(ctx, p)
	if err != nil {
		return nil, err
	}
	scope := strings.Join(append([]string{"openid"}, p.Scopes...), " ")
	return map[string]string{"address": found.Endpoint().AuthURL, "client_id": p.ClientID, "scope": scope}, nil
}

func (s *Server) finishSignIn(ctx context.Context, r *http.Request) (any, error) {
	var in redemption
	if err := json.NewDecoder(r.Body).Decode(&in); err != nil || in.Code == "" || in.Verifier == "" || in.Nonce == "" {
		return nil, invalid("give a code, its verifier, its nonce and its redirect_uri")
	}
	if _, err := s.provider(); err != nil {
		return nil, err
	}
	if s.cfg.Fleet.Leader() == topology.Nobody {
		return nil, huma.Error503ServiceUnavailable("signing in needs a quorum: tokens, and sessions that have begun, still work")
	}
	if !s.signIns.Allow() {
		return nil, huma.Error429TooManyRequests("too many are signing in at once: try again, or use a token")
	}
	secret, err := signInCall.Ask(ctx, s.cfg.Leaders, topology.Fleet, in)
	return map[string]string{"secret": secret}, err
}

// redeem begins a session, and returns its secret. It runs on the fleet group's leader.
func (s *Server) redeem(ctx context.Context, _ topology.GroupID, in redemption) (string, error) {
	p, err := s.provider()
	if err != nil {
		return "", err
	}
	claims, err := s.claims(ctx, p, in)
	if err != nil {
		if problem(err).GetStatus() == http.StatusUnauthorized {
			s.unauthorized.Add(1)
		}
		return "", err
	}
	secret := api.NewSecret()
	signIn := &fleet.SignIn{Issuer: p.Issuer, Name: fleet.SessionName(personOf(claims)), Hash: fleet.HashSecret(secret)}
	if signIn.Groups, err = groupsWithRoles(p, claims); err != nil {
		return "", err
	}
	if err := s.cfg.Fleet.Do(ctx, signIn.Name, fleet.Command{Change: signIn}); err != nil {
		return "", problem(err)
	}
	return secret, nil
}
