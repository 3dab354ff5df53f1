package apiserver

import (
	"strings"
	"testing"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/shard"
)

func TestASnapshotThatCannotBeSentIsNamed(t *testing.T) {
	config := &fleet.Config{Topology: topology.Topology{Nodes: []topology.Node{{ID: 1}}}}
	warn := func(bytes int64) []api.Warning {
		statuses := map[topology.NodeID]NodeStatus{1: {Seats: []multiraft.Status{{Group: 1, Phase: multiraft.Leader, SnapshotBytes: bytes}}}}
		return health.Facts{Cluster: &api.Cluster{CanLose: 2, Nodes: []api.Node{{Reachable: true}}}, Config: config, Oversized: oversizedSnapshot(config, statuses)}.Warnings()
	}
	if w := warn(shard.MaxMembers * 1000); len(w) > 0 {
		t.Errorf("a full shard does not fit: %v", w)
	}
	if w := warn(306e6); len(w) != 1 || w[0].Severity != api.Critical || !strings.Contains(w[0].Message, "a snapshot of 306 MB") {
		t.Errorf("the warnings are %v", w)
	}
}
