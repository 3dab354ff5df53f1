package mesh_test

import (
	"testing"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/mesh/meshtest"
)

func TestAPeerIsExcusedForItsFullLinkOnlyWhileItAnswers(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Slacks.Store(mesh.NodeID(2), time.Hour)
		time.Sleep(time.Second)
		if full, other := c.Mesh(1).Slack(2), c.Mesh(1).Slack(3); full != 4*time.Second || other != 0 {
			t.Errorf("node 2 has a slack of %v, and node 3 of %v", full, other)
		}
		c.Net.Pause(2)
		time.Sleep(2100 * time.Millisecond)
		if slack := c.Mesh(1).Slack(2); slack != 0 {
			t.Errorf("a silent node still has a slack of %v", slack)
		}
	})
}
