package health

import (
	"strings"
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
)

// O1211.
func TestHomesAreToBeCalledBackOnlyWhileTheAuthorityWouldAgree(t *testing.T) {
	for unconfirmed, want := range map[bool]string{true: "call-homes 7", false: "restore a backup again"} {
		c := &fleet.Config{Epoch: 2, RosterUnconfirmed: unconfirmed, Topology: topology.Topology{Nodes: []topology.Node{{ID: 1}}}}
		w := homeWarnings(c, Nodes{1: {Homes: Homes{SupersededBy: 7}}}, nil, 0)
		if len(w) != 1 || !strings.Contains(w[0].Remedy, want) || strings.Contains(w[0].Remedy, "call-homes") != unconfirmed {
			t.Errorf("the warnings are %+v, want the remedy to say %q", w, want)
		}
	}
}

// O1151. Of 40 homes, the north's 16 have followed another restore.
func TestARegionWhoseHomesHoldAnotherRestoresDirectoryIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		epoch  uint64
		north  shard.Summary
		warned bool
	}{
		"they hold no plans":             {2, shard.Summary{Enrolled: 16}, true},
		"they have just fallen silent":   {2, shard.Summary{Enrolled: 16, Leased: 16, Silent: true}, true},
		"the cluster is the first":       {1, shard.Summary{Enrolled: 16}, true},
		"all are served, so it is a lie": {2, shard.Summary{Enrolled: 16, Leased: 16}, false},
	} {
		config := &fleet.Config{Epoch: c.epoch, Topology: topology.Topology{
			Nodes:   []topology.Node{{ID: 1}},
			Regions: []topology.Region{{Name: "north", Devices: 16, Shards: []shard.ID{1}}, {Name: "coast", Devices: 24, Shards: []shard.ID{2}}},
		}}
		w := homeWarnings(config, Nodes{1: {Homes: Homes{Active: 24, SupersededBy: 7}}}, Shards{1: c.north, 2: {Enrolled: 24, Leased: 24}}, 0)
		if warned := len(w) == 1 && w[0].Code == "directory_superseded"; warned != c.warned {
			t.Errorf("%s: the warnings are %+v", name, w)
		}
	}
}
