package health

import (
	"strings"
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

// O1211.
func TestHomesAreToBeCalledBackOnlyWhileTheAuthorityWouldAgree(t *testing.T) {
	for unconfirmed, want := range map[bool]string{true: "call-homes 7", false: "restore a backup again"} {
		c := &fleet.Config{Epoch: 2, RosterUnconfirmed: unconfirmed, Topology: topology.Topology{Nodes: []topology.Node{{ID: 1}}}}
		w := homeWarnings(c, Nodes{1: {Homes: Homes{SupersededBy: 7}}}, 0)
		if len(w) != 1 || !strings.Contains(w[0].Remedy, want) || strings.Contains(w[0].Remedy, "call-homes") != unconfirmed {
			t.Errorf("the warnings are %+v, want the remedy to say %q", w, want)
		}
	}
}
