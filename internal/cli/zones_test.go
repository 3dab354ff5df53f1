package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"text/tabwriter"

	"prearm/api"
	"prearm/internal/node/bootstrap"
)

func TestTheExampleClusterHasZones(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(path, []byte(exampleCluster), 0o600); err != nil {
		t.Fatal(err)
	}
	if spec, err := bootstrap.LoadSpec(path); err != nil || spec.Nodes[4].Zone != "hill" {
		t.Errorf("got %+v, %v", spec.Nodes, err)
	}
}

func TestStatusSaysWhatEachZonesLossWouldStop(t *testing.T) {
	status := clusterStatus{Cluster: api.Cluster{
		Nodes: []api.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}},
		Zones: []api.Zone{
			{Name: "east", Nodes: []int{1, 2}, Groups: []int{0, 2, 3}, Regions: []string{"north", "coast"}},
			{Name: "hill", Nodes: []int{3}},
		},
	}}
	var out bytes.Buffer
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	status.print(table{w})
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`east +a, b +the fleet group and 2 of the shards of north, coast\nhill +c +nothing\n`).Match(out.Bytes()) {
		t.Errorf("got:\n%s", &out)
	}
}
