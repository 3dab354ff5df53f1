package door

import (
	"testing"
	"time"

	"prearm/internal/topology"
)

func TestAResendWaitsForTheSlowerOfCoresAndNetwork(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		devices, nodes, packetRate int
		report, ack                time.Duration
	}{
		{240_000, 5, 0, leastResend, leastResend},
		{240_000, 5, 264_000, 800 * ms, leastResend},
		{2_400_000, 15, 0, 960 * ms, 960 * ms},
		{2_400_000, 15, 10_000_000, 960 * ms, 960 * ms},
		{2_400_000, 15, 220_000, 3200 * ms, 1067 * ms},
		{2_400_000, 15, 10_000, mostResend, mostResend},
	} {
		layout := topology.Topology{Regions: []topology.Region{{Devices: c.devices}}}
		for range c.nodes {
			layout.Nodes = append(layout.Nodes, topology.Node{State: topology.Active})
		}
		if n := NewNotice(layout, 4, c.packetRate); n.Resend.Round(ms) != c.report || n.AckResend.Round(ms) != c.ack {
			t.Errorf("%+v: got %v and %v", c, n.Resend, n.AckResend)
		}
	}
}
