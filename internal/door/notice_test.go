package door

import (
	"testing"
	"time"

	"prearm/internal/topology"
)

func TestAResendWaitsForTheSlowerOfCoresAndNetwork(t *testing.T) {
	for _, c := range []struct {
		devices, nodes, packetRate int
		want                       time.Duration
	}{
		{240_000, 5, 0, leastResend},
		{240_000, 5, 280_000, 600 * time.Millisecond},
		{2_400_000, 15, 0, 960 * time.Millisecond},
		{2_400_000, 15, 10_000_000, 960 * time.Millisecond},
		{2_400_000, 15, 100_000, mostResend},
	} {
		layout := topology.Topology{Regions: []topology.Region{{Devices: c.devices}}}
		for range c.nodes {
			layout.Nodes = append(layout.Nodes, topology.Node{State: topology.Active})
		}
		if got := NewNotice(layout, 0, 4, c.packetRate).Resend; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
