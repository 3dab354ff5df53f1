package multiraft

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// K45.
func TestAHangInASnapshotIsAnnounced(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		c.settle()
		c.snapshotsHang.Store(true)
		defer c.load(1)()
		defer c.snapshotsHang.Store(false)
		time.Sleep(30 * time.Second)
		saved := len(c.promised())
		time.Sleep(90 * time.Second)
		saysWhy := func(id NodeID) bool {
			return c.status(id).Halt != nil || strings.Contains(c.status(id).Waiting, "snapshot")
		}
		if len(c.promised()) == saved && !slices.ContainsFunc(everyone, saysWhy) {
			t.Errorf("the group saves nothing, and no seat says why:%s", c)
		}
	})
}
