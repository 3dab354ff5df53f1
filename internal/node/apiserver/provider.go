package apiserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/oauth2"

	"prearm/internal/core/fleet"
)

// These are a node's dealings with the OpenID Connect provider. Each failure names its step and its cause. Anyone
// may be shown those, so they quote no page that the provider sent.

const (
	providerTimeout = 5 * time.Second
	// vouchTimeout ends before the browser's request does, so that a slow provider is not taken for a slow cluster.
	vouchTimeout = defaultTimeout - 2*time.Second
	// discoveryLife is how long the provider's description of itself is kept.
	discoveryLife = time.Minute
)

// A providerCall remembers how its last request ended, which the libraries' errors keep only as text.
type providerCall struct{ last atomic.Pointer[callOutcome] }

type callOutcome struct {
	status int
	err    error
}

func (c *providerCall) RoundTrip(r *http.Request) (*http.Response, error) {
	c.last.Store(&callOutcome{err: context.DeadlineExceeded}) // if it is given up meanwhile
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		c.last.Store(&callOutcome{err: cmp.Or(r.Context().Err(), err)})
		return nil, err
	}
	c.last.Store(&callOutcome{status: answer.StatusCode})
	return answer, nil
}

func (c *providerCall) within(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Transport: c, Timeout: providerTimeout})
}

// fault says why the last request got no proper answer, or is empty if it got one.
func (c *providerCall) fault() string {
	last := cmp.Or(c.last.Load(), &callOutcome{status: http.StatusOK})
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](last.err); ok {
		return fmt.Sprintf("its certificate is not trusted here (%v)", certificate.Err)
	}
	if lookup, ok := errors.AsType[*net.DNSError](last.err); ok {
		return fmt.Sprintf("the name %s cannot be looked up (%s)", lookup.Name, lookup.Err)
	}
	switch {
	case errors.Is(last.err, context.DeadlineExceeded), errors.Is(last.err, context.Canceled):
		return "it does not answer in time"
	case last.err != nil:
		return fmt.Sprintf("it cannot be reached (%v)", last.err)
	case last.status != http.StatusOK:
		return fmt.Sprintf("it answers %d %s", last.status, http.StatusText(last.status))
	}
	return ""
}

// unavailable names this node, since another may have other routes, roots or secrets.
func (s *Server) unavailable(step, cause string) error {
	return huma.Error503ServiceUnavailable(fmt.Sprintf("%s asked the sign-in provider %s, and %s. Tokens still work", s.ownName(), step, cause))
}

func (s *Server) ownName() string {
	node, _ := s.cfg.FleetConfig().Topology.Node(s.cfg.Self)
	return cmp.Or(node.Name, "this node")
}

func (s *Server) discover(ctx context.Context, p *fleet.Provider) (*oidc.Provider, error) {
	return s.discoveries.get(ctx, p.Issuer, discoveryLife, func(ctx context.Context) (*oidc.Provider, error) {
		var call providerCall
		found, err := oidc.NewProvider(call.within(ctx), p.Issuer)
		if other, ok := errors.AsType[*oidc.IssuerMismatchError](err); ok {
			return nil, huma.Error503ServiceUnavailable(fmt.Sprintf("the sign-in provider gives its issuer as %.200q: give prearm sign-in set exactly that", other.Discovered))
		}
		step := "to describe the issuer " + p.Issuer
		if err != nil {
			s.cfg.Log.Warn("asking the OpenID Connect provider", "error", err)
			return nil, s.unavailable(step, cmp.Or(call.fault(), "its answer is no OpenID Connect configuration, so check that address"))
		}
		if at := found.Endpoint(); at.AuthURL == "" || at.TokenURL == "" {
			return nil, s.unavailable(step, "its answer lacks an authorization_endpoint or a token_endpoint")
		}
		return found, nil
	})
}

func notVouched(format string, args ...any) error {
	return huma.Error401Unauthorized("the provider does not vouch for this sign-in: " + fmt.Sprintf(format, args...))
}

// claims redeems a code, and returns the claims of its ID token once that has been verified.
func (s *Server) claims(ctx context.Context, p *fleet.Provider, in redemption) (claims map[string]any, _ error) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	found, err := s.discover(ctx, p)
	if err != nil {
		return nil, err
	}
	raw, err := s.idToken(ctx, found, p.ClientID, in)
	if err != nil {
		return nil, err
	}
	var keys providerCall
	now := s.now().Time()
	token, err := found.VerifierContext(keys.within(ctx), &oidc.Config{ClientID: p.ClientID, Now: func() time.Time { return now }}).Verify(ctx, raw)
	expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err)
	switch {
	case isExpired:
		return nil, notVouched("its token expired at %s, and the cluster's time is %s, so one of their clocks is wrong", expired.Expiry.UTC().Format(time.RFC3339), now.Format(time.RFC3339))
	case err != nil && keys.fault() != "":
		return nil, s.unavailable("for its signing keys", keys.fault())
	case err != nil:
		return nil, notVouched("its token cannot be accepted (%.200v)", err)
	case token.Nonce == "":
		return nil, notVouched("its token leaves out the nonce that was sent")
	case token.Nonce != in.Nonce:
		return nil, notVouched("its answer is to another sign-in")
	}
	if err = token.Claims(&claims); err == nil && personOf(claims) == "" {
		return nil, notVouched("its token names nobody: have it send the claim \"sub\"")
	}
	return claims, err
}

// idToken redeems a code. A client's secret goes in the header or in the body, and only the provider knows which it wants.
func (s *Server) idToken(ctx context.Context, p *oidc.Provider, clientID string, in redemption) (string, error) {
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	if s.cfg.ClientSecret == "" {
		styles = styles[1:]
	}
	var first error
	for _, style := range styles {
		var call providerCall
		config := oauth2.Config{ClientID: clientID, ClientSecret: s.cfg.ClientSecret, Endpoint: p.Endpoint(), RedirectURL: in.Redirect}
		config.Endpoint.AuthStyle = style
		tokens, err := config.Exchange(call.within(ctx), in.Code, oauth2.VerifierOption(in.Verifier))
		refusal, refused := errors.AsType[*oauth2.RetrieveError](err)
		switch {
		case err == nil:
			if raw, _ := tokens.Extra("id_token").(string); raw != "" {
				return raw, nil
			}
			return "", notVouched("it sent no ID token, so let the client have the scope openid")
		case !refused || refusal.ErrorCode == "" && refusal.Response.StatusCode != http.StatusUnauthorized || refusal.Response.StatusCode >= http.StatusInternalServerError:
			return "", cmp.Or(first, s.unavailable("for a token", cmp.Or(call.fault(), "its answer is no token")))
		case refusal.ErrorCode == "invalid_client" || refusal.ErrorCode == "":
			if style == oauth2.AuthStyleInParams {
				return "", cmp.Or(first, s.refusedClient(clientID, refusal))
			}
		case first == nil || refusal.ErrorCode != "invalid_grant": // the first try may have used the code up
			first = notVouched("it says %s", wordsOf(refusal))
		}
	}
	return "", first
}

func wordsOf(refusal *oauth2.RetrieveError) string {
	if refusal.ErrorDescription == "" {
		return fmt.Sprintf("%.100q", cmp.Or(refusal.ErrorCode, refusal.Response.Status))
	}
	return fmt.Sprintf("%.100q, %.300q", refusal.ErrorCode, refusal.ErrorDescription)
}

func (s *Server) refusedClient(clientID string, refusal *oauth2.RetrieveError) error {
	secret := "with the secret in its PREARM_OIDC_CLIENT_SECRET"
	if s.cfg.ClientSecret == "" {
		secret = "with no secret, since it has no PREARM_OIDC_CLIENT_SECRET"
	}
	return s.unavailable(fmt.Sprintf("for a token as the client %q, %s", clientID, secret), "it refuses that client: "+wordsOf(refusal))
}

// groupsWithRoles returns those of a person's groups that have roles, or says why there are none.
func groupsWithRoles(p *fleet.Provider, claims map[string]any) (named []string, _ error) {
	forbidden := func(format string, args ...any) error { return huma.Error403Forbidden(fmt.Sprintf(format, args...)) }
	claim := claims[p.GroupsClaim]
	if elsewhere, _ := claims["_claim_names"].(map[string]any); claim == nil && (elsewhere[p.GroupsClaim] != nil || claims["hasgroups"] == true) {
		return nil, forbidden("the provider's token lists no groups, since this person is in too many: have it send only those that have roles here")
	}
	if claim == nil {
		return nil, forbidden("the provider's token lists no groups: either this person is in none, or it does not send the claim %q. It sent %.500s",
			p.GroupsClaim, fmt.Sprintf("%q", slices.Sorted(maps.Keys(claims))))
	}
	listed, isList := claim.([]any)
	if !isList {
		listed = []any{claim} // some providers give a lone group as a string
	}
	var others []string
	for _, group := range listed {
		switch name, isName := group.(string); {
		case !isName:
		case p.Roles[name] == 0:
			others = append(others, name)
		case !slices.Contains(named, name):
			named = append(named, name)
		}
	}
	switch {
	case named != nil:
		return named, nil
	case len(others) < len(listed):
		return nil, forbidden("the claim %q in the provider's token is not a list of groups' names: have it send one, or choose another claim", p.GroupsClaim)
	}
	return nil, forbidden("%s is in no group that has a role here. The provider lists %.500s, and a name must match exactly", fleet.SessionName(personOf(claims)), fmt.Sprintf("%q", others))
}

// personOf names a person by their address if the provider has verified it, and otherwise by its own id for them.
// People can often choose their other names, and so could pass for each other in the audit log.
func personOf(claims map[string]any) string {
	if email, _ := claims["email"].(string); email != "" && (claims["email_verified"] == true || claims["email_verified"] == "true") {
		return email
	}
	subject, _ := claims["sub"].(string)
	return subject
}
