package health

import (
	"fmt"
	"strings"
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/checkin"
)

func TestAHomeThatSeveralGatewaysTakeForImpersonatedCountsOnce(t *testing.T) {
	const gateways = 5
	for name, c := range map[string]struct {
		fleet, each int
		same        bool
		atLeast     int // zero if there is no alarm
	}{
		"a few liars at every gateway":    {fleet: 600, each: 7, same: true},
		"one liar in a small fleet":       {fleet: 20, each: 1, same: true},
		"many homes at every gateway":     {fleet: 600, each: 12, same: true, atLeast: 12},
		"other homes at each gateway":     {fleet: 600, each: 3, atLeast: 15},
		"more liars than a gateway names": {fleet: 1e6, each: 10_000, same: true},
		"more victims than one names":     {fleet: 1e6, each: 4000, atLeast: 4000},
	} {
		config, nodes := new(fleet.Config), Nodes{}
		for n := range gateways {
			homes := Homes{Active: c.fleet / gateways, Impersonated: c.each}
			for i := range min(c.each, MaxNamed) {
				id := checkin.DeviceID(i * gateways)
				if !c.same {
					id += checkin.DeviceID(n)
				}
				homes.Lowest = append(homes.Lowest, id)
			}
			node := topology.Node{ID: topology.NodeID(n + 1)}
			config.Topology.Nodes = append(config.Topology.Nodes, node)
			status := nodes[node.ID]
			status.Homes = homes
			nodes[node.ID] = status
		}
		w := homeWarnings(config, nodes, nil, 0)
		if len(w) != min(c.atLeast, 1) || len(w) == 1 && !strings.Contains(w[0].Message, fmt.Sprintf("at least %d homes", c.atLeast)) {
			t.Errorf("%s: the warnings are %+v, and there should be word of %d homes", name, w, c.atLeast)
		}
	}
}
