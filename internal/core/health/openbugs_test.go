package health

import (
	"slices"
	"testing"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/known"
)

// Of 40 homes, the north's 16 have followed another restore.
func TestARegionWhoseHomesHoldAnotherRestoresDirectoryIsWarnedOf(t *testing.T) {
	if known.Bug(t, "O1151", "nothing says why") {
		return
	}
	c := &fleet.Config{Epoch: 2, Topology: topology.Topology{
		Nodes:   []topology.Node{{ID: 1}},
		Regions: []topology.Region{{Name: "north", Devices: 16}, {Name: "coast", Devices: 24}},
	}}
	warned := func(heard int) bool {
		warnings := homeWarnings(c, Nodes{1: {Homes: Homes{Active: heard, SupersededBy: 7}}}, 0)
		return slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Code == "directory_superseded" })
	}
	if !warned(0) {
		t.Fatal("there is no warning even with no home heard")
	}
	if !warned(24) {
		t.Error("the north is locked out, and nothing says why")
	}
}
