package apiserver

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
)

func TestAPersonIsNamedByAnAddressOnlyIfItIsVerified(t *testing.T) {
	for verified, want := range map[any]string{true: "ann@example.com", "true": "ann@example.com", false: "7", "false": "7", nil: "7"} {
		if got := personOf(map[string]any{"sub": "7", "email": "ann@example.com", "email_verified": verified}); got != want {
			t.Errorf("with %#v, the name is %q", verified, got)
		}
	}
}

// A fakeProvider vouches for a member of staff, until a test spoils it.
type fakeProvider struct {
	*httptest.Server
	description, claims map[string]any
	// answers replace those to some paths.
	answers map[string]http.HandlerFunc
	// issuer and secret are as the node has them.
	issuer, secret string
}

func newFakeProvider(t *testing.T) *fakeProvider {
	public, private, _ := ed25519.GenerateKey(nil)
	p, encode := &fakeProvider{answers: map[string]http.HandlerFunc{}}, base64.RawURLEncoding.EncodeToString
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch replaced := p.answers[r.URL.Path]; {
		case replaced != nil:
			replaced(w, r)
		case r.URL.Path == "/.well-known/openid-configuration":
			_ = json.NewEncoder(w).Encode(p.description)
		case r.URL.Path == "/keys":
			fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": %q}]}`, encode(public))
		case r.URL.Path == "/token":
			claims, _ := json.Marshal(p.claims)
			signed := encode([]byte(`{"alg": "EdDSA"}`)) + "." + encode(claims)
			fmt.Fprintf(w, `{"access_token": "a", "id_token": "%s.%s"}`, signed, encode(ed25519.Sign(private, []byte(signed))))
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(p.Close)
	p.issuer = p.URL
	p.description = map[string]any{
		"issuer": p.URL, "authorization_endpoint": p.URL + "/auth", "token_endpoint": p.URL + "/token", "jwks_uri": p.URL + "/keys", "id_token_signing_alg_values_supported": []string{"EdDSA"},
	}
	p.claims = map[string]any{"iss": p.URL, "aud": "console", "sub": "ann", "nonce": "once", "exp": time.Now().Add(time.Hour).Unix(), "groups": []string{"staff"}}
	return p
}

func answering(status int, text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, text)
	}
}

// wanting answers by where the client's secret is.
func wanting(inHeader, inBody http.HandlerFunc) func(*fakeProvider) {
	return func(p *fakeProvider) {
		p.secret, p.answers["/token"] = "s", func(w http.ResponseWriter, r *http.Request) {
			if _, _, basic := r.BasicAuth(); basic {
				inHeader(w, r)
			} else {
				inBody(w, r)
			}
		}
	}
}

func TestAFailedSignInGivesTheTrueReason(t *testing.T) {
	const described = "/.well-known/openid-configuration"
	untrusted := httptest.NewTLSServer(nil)
	defer untrusted.Close()
	gone := httptest.NewServer(nil)
	gone.Close()
	badClient, badCode := answering(401, `{"error": "invalid_client"}`), answering(400, `{"error": "invalid_grant", "error_description": "PKCE failed"}`)
	answers := func(path string, with http.HandlerFunc) func(*fakeProvider) {
		return func(p *fakeProvider) { p.answers[path] = with }
	}
	claiming := func(name string, value any) func(*fakeProvider) {
		return func(p *fakeProvider) { p.claims[name] = value }
	}
	for _, c := range []struct {
		spoil func(*fakeProvider)
		want  string
	}{
		{func(*fakeProvider) {}, "<nil>"},
		{claiming("groups", "staff"), "<nil>"},
		{func(p *fakeProvider) { p.description["issuer"] = p.URL + "/" }, `/": give prearm sign-in set exactly that`},
		{func(p *fakeProvider) { p.issuer += "/realms/mistyped" }, "/realms/mistyped, and it answers 404"},
		{func(p *fakeProvider) { p.issuer = untrusted.URL }, "its certificate is not trusted here"},
		{func(p *fakeProvider) { p.issuer = gone.URL }, "connection refused"},
		{answers(described, answering(200, "<html>")), "no OpenID Connect configuration"},
		{answers(described, answering(403, "")), "it answers 403"},
		{func(p *fakeProvider) { delete(p.description, "token_endpoint") }, "lacks an authorization_endpoint or a token_endpoint"},
		{func(p *fakeProvider) { p.description["token_endpoint"] = untrusted.URL }, "for a token, and its certificate is not trusted"},
		{answers("/token", answering(502, "<html>")), "for a token, and it answers 502"},
		{answers("/token", answering(200, "<html>")), "its answer is no token"},
		{answers("/token", answering(200, `{"access_token": "a"}`)), "sent no ID token"},
		{answers("/token", badClient), "has no PREARM_OIDC_CLIENT_SECRET, and it refuses that client"},
		{wanting(badClient, badClient), "with the secret in its PREARM_OIDC_CLIENT_SECRET, and it refuses that client"},
		{wanting(badCode, badClient), `"invalid_grant", "PKCE failed"`},
		{wanting(badClient, badCode), `"invalid_grant", "PKCE failed"`},
		{answers("/keys", answering(403, "")), "for its signing keys, and it answers 403"},
		{answers("/keys", answering(200, `{"keys": []}`)), "signature"},
		{claiming("exp", time.Now().Add(-time.Hour).Unix()), "one of their clocks is wrong"},
		{claiming("aud", "another"), "expected audience"},
		{claiming("nonce", nil), "leaves out the nonce"},
		{claiming("nonce", "twice"), "to another sign-in"},
		{claiming("sub", nil), "names nobody"},
		{claiming("groups", nil), `either this person is in none, or it does not send the claim "groups". It sent ["aud"`},
		{func(p *fakeProvider) { p.claims["groups"], p.claims["hasgroups"] = nil, true }, "in too many"},
		{func(p *fakeProvider) {
			p.claims["groups"], p.claims["_claim_names"], p.claims["_claim_sources"] = nil, map[string]any{"groups": "a"}, map[string]any{"a": map[string]any{}}
		}, "in too many"},
		{claiming("groups", map[string]any{"staff": true}), "not a list of groups' names"},
		{claiming("groups", []int{7}), "not a list of groups' names"},
		{claiming("groups", []string{"/staff"}), `oidc:ann is in no group that has a role here. The provider lists ["/staff"]`},
	} {
		p := newFakeProvider(t)
		c.spoil(p)
		s := &Server{cfg: Config{
			Log: slog.New(slog.DiscardHandler), ClientSecret: p.secret, FleetConfig: func() *fleet.Config { return new(fleet.Config) }, Clocks: func() mesh.Clocks { return mesh.Clocks{} },
		}}
		set := &fleet.Provider{Issuer: p.issuer, ClientID: "console", GroupsClaim: "groups", Roles: map[string]fleet.Role{"staff": fleet.Read}}
		claims, err := s.claims(t.Context(), set, redemption{Code: "c", Verifier: "v", Nonce: "once"})
		if err == nil {
			_, err = groupsWithRoles(set, claims)
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}
