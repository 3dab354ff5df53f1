package apiserver

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"prearm/internal/core/fleet"
)

func TestAPersonIsNamedByAnAddressOnlyIfItIsVerified(t *testing.T) {
	for verified, want := range map[any]string{true: "ann@example.com", "true": "ann@example.com", false: "7", "false": "7", nil: "7"} {
		if got := personOf(map[string]any{"sub": "7", "email": "ann@example.com", "email_verified": verified}); got != want {
			t.Errorf("with %#v, the name is %q", verified, got)
		}
	}
}

func TestAFailedSignInGivesTheTrueReason(t *testing.T) {
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, `{"issuer": "http://%s/"}`, r.Host) }))
	defer provider.Close()
	s, p := &Server{cfg: Config{Log: slog.New(slog.DiscardHandler)}}, &fleet.Provider{Issuer: provider.URL, GroupsClaim: "groups"}
	if _, err := s.discover(t.Context(), p); !strings.Contains(fmt.Sprint(err), provider.URL+"/") {
		t.Errorf("an issuer that lacks its slash gives %v", err)
	}
	if _, err := groupsWithRoles(p, map[string]any{"_claim_names": map[string]any{"groups": "src1"}}); !strings.Contains(fmt.Sprint(err), "lists no groups") {
		t.Errorf("a token with no room for the groups gives %v", err)
	}
}
