package apiserver

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// The library would let "ROLE" pass unchecked beside "role", and JSON's decoder then takes it for that field.
func init() { huma.ValidateStrictCasing = true }

// wellFormed refuses the requests that the library would take, but not as their senders mean them.
func (s *Server) wellFormed(r route, takesBody bool) func(huma.Context, func(huma.Context)) {
	return func(h huma.Context, next func(huma.Context)) {
		request, _ := humago.Unwrap(h)
		if err := checkForm(request, r, takesBody); err != nil {
			s.refuse(h, problem(err))
			return
		}
		next(h)
	}
}

func checkForm(request *http.Request, r route, takesBody bool) error {
	if r.media != "" && !request.ProtoAtLeast(1, 1) {
		return huma.NewError(http.StatusUpgradeRequired, "use HTTP/1.1 or later, in any proxy too: over HTTP/1.0 an answer that breaks off looks whole")
	}
	if request.Method == http.MethodGet {
		return nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return invalid("the query cannot be read: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 || values[0] == "" {
			return invalid("the parameter %q must have one value", name)
		}
	}
	if !takesBody && saysSomething(request.Body) {
		return invalid("%s takes no body", r.pattern)
	}
	return nil
}

// saysSomething reports whether a body is more than what clients send for "no arguments".
func saysSomething(body io.Reader) bool {
	const enough = 16
	start, err := io.ReadAll(io.LimitReader(body, enough))
	return err != nil || len(start) == enough || !slices.Contains([]string{"", "{}", "null"}, string(bytes.Join(bytes.Fields(start), nil)))
}
