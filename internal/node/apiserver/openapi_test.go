package apiserver

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"prearm/api"
)

var update = flag.Bool("update", false, "rewrite docs/openapi.json")

func TestTheCommittedDescriptionIsCurrent(t *testing.T) {
	const path = "../../../docs/openapi.json"
	want, err := New(Config{}).OpenAPI()
	if err != nil {
		t.Fatal(err)
	}
	if *update {
		if err := os.WriteFile(path, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is out of date (%v): run go test ./internal/node/apiserver -update", path, err)
	}
}

func TestTheDescriptionSaysWhichChangesNeedATurnAndWhereToGetIt(t *testing.T) {
	type parameter struct {
		Name, In string
		Required bool
	}
	var spec struct {
		Paths map[string]map[string]struct {
			Parameters []parameter
			Responses  map[string]struct{ Headers map[string]parameter }
		}
	}
	if text, err := New(Config{}).OpenAPI(); err != nil || json.Unmarshal(text, &spec) != nil {
		t.Fatal("the description cannot be read:", err)
	}
	for path, needed := range map[string]bool{"/v1/contract/results": true, "/v1/contract/preview": false} {
		if given := spec.Paths[path]["post"].Parameters; !slices.Contains(given, parameter{api.TurnHeader, "header", needed}) {
			t.Errorf("POST %s takes %+v", path, given)
		}
	}
	if given := spec.Paths["/healthz"]["get"].Responses["200"].Headers; !given[api.TurnHeader].Required || !given[api.NowHeader].Required {
		t.Errorf("GET /healthz gives %+v", given)
	}
}

func TestEveryDescriptionIsOfARoute(t *testing.T) {
	var spec struct {
		Paths map[string]map[string]struct{ Description string }
	}
	if text, err := New(Config{}).OpenAPI(); err != nil || json.Unmarshal(text, &spec) != nil {
		t.Fatal("the description cannot be read:", err)
	}
	for _, d := range descriptions {
		method, path, _ := strings.Cut(d.pattern, " ")
		if spec.Paths[path][strings.ToLower(method)].Description != d.text {
			t.Errorf("%s is no route, or is described twice", d.pattern)
		}
	}
}
