package console_test

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"prearm/internal/node/console"
)

func TestThePageNeedsNoTokenAndAllowsOnlyItself(t *testing.T) {
	answer := httptest.NewRecorder()
	console.Handler(func() []string { return nil }).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
	if answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), `id="login"`) {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
	policy := answer.Header().Get("Content-Security-Policy")
	if !regexp.MustCompile(`^default-src 'none'(; [a-z-]+ '(self|none)')+$`).MatchString(policy) {
		t.Errorf("the policy allows more than the console's own files: %s", policy)
	}
}

// Names and audit entries are other people's text, and the page holds a token.
func TestNoScriptTurnsTextIntoMarkup(t *testing.T) {
	sinks := regexp.MustCompile(`HTML\s*\+?=[^=]|insertAdjacentHTML|document\.write|\beval\(`)
	scripts, err := fs.Glob(console.Files(), "*.js")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("found no scripts: %v", err)
	}
	for _, name := range scripts {
		text, err := fs.ReadFile(console.Files(), name)
		if err != nil {
			t.Fatal(err)
		}
		if sink := sinks.Find(text); sink != nil {
			t.Errorf("%s uses %s: build nodes with el", name, sink)
		}
	}
}
