// Package console serves the operator's web console. It is static files that
// call the same HTTP API as the CLI, so it needs no quorum to open and fetches
// nothing from any other host.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed static
var embedded embed.FS

// policy allows the console's own files and the nodes' API, and nothing else.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; font-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"

// Files returns the console's files, so that other pages can share its look.
func Files() fs.FS {
	files, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err) // only for a malformed name
	}
	return files
}

// Handler serves the console at the root of a host. Its files hold no data, so
// they need no token. nodes returns the origins to which it may turn if this node dies.
func Handler(nodes func() []string) http.Handler {
	serve := http.FileServerFS(Files())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", strings.Join(append([]string{policy}, nodes()...), " "))
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		// A rolling upgrade must not leave a browser with a mix of versions.
		h.Set("Cache-Control", "no-cache")
		serve.ServeHTTP(w, r)
	})
}
