package apiserver

import (
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
)

func textHeader(name, description string, required bool) *huma.Param {
	return &huma.Param{Name: name, In: "header", Description: description, Required: required, Schema: &huma.Schema{Type: huma.TypeString}}
}

// headers describes those that [Server.guard] reads, and that so are in no handler's input.
func (r route) headers() []*huma.Param {
	if strings.HasPrefix(r.pattern, "GET ") {
		return nil
	}
	return []*huma.Param{
		textHeader(api.TurnHeader, "As GET /healthz gave it. Where it is required, the answer without it is 428. If the same thing has been changed since, the answer is 412: ask for it again.", r.needsTurn()),
		textHeader(api.DeadlineHeader, "The "+api.NowHeader+" of GET /healthz, with the nanoseconds that the sender will wait added to its second number. After that the change is not made.", false),
		textHeader(api.ChangeHeader, "Any text that names one change, and is the same each time that it is sent again.", false),
	}
}

// describeProbes adds the routes that need no token, and so are not served through huma.
func describeProbes(to *huma.OpenAPI) {
	text := map[string]*huma.MediaType{"text/plain": {}}
	anyone := []map[string][]string{{}}
	header := func(description string) *huma.Param {
		return &huma.Param{Description: description, Required: true, Schema: &huma.Schema{Type: huma.TypeString}}
	}
	to.AddOperation(&huma.Operation{
		OperationID: "get-health", Method: "GET", Path: "/healthz", Security: anyone, Summary: "See that the node is up, and get the headers that a change needs",
		Responses: map[string]*huma.Response{"200": {Description: "OK", Content: text, Headers: map[string]*huma.Param{
			api.TurnHeader: header("To send back with a change."),
			api.NowHeader:  header("The id of the node's monotonic clock, a space, and its nanoseconds."),
		}}},
	})
	to.AddOperation(&huma.Operation{
		OperationID: "get-readiness", Method: "GET", Path: "/readyz", Security: anyone, Summary: "See whether the node has caught up",
		Responses: map[string]*huma.Response{"200": {Description: "Ready", Content: text}, "503": {Description: "Not ready", Content: text}},
	})
}
