package mesh_test

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/cluster/mesh/meshtest"
)

func TestOnlyTheNodeThatIsPutBackFindsThatItHasLostTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := meshtest.NewCluster(t, 3)
		time.Sleep(10 * time.Second)
		c.Net.Pause(2)
		c.Clock(3).Jump(time.Hour)
		time.Sleep(5 * time.Second)
		c.Net.Resume(2)
		time.Sleep(5 * time.Second)
		c.Clock(1).Lose(3 * time.Second)
		time.Sleep(10 * time.Second)
		if a, b, d := c.Mesh(1).LostTime(), c.Mesh(2).LostTime(), c.Mesh(3).LostTime(); a != 1 || b != 0 || d != 0 {
			t.Errorf("they have lost time %d, %d and %d times", a, b, d)
		}
	})
}
