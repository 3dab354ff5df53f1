package mesh_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/mesh/meshtest"
)

func TestCallsGoRoundABrokenLinkUntilItIsMended(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Mesh(2).Handle("echo", func(ctx context.Context, from mesh.NodeID, request []byte) ([]byte, error) {
			if from != 1 {
				t.Errorf("the call seems to come from node %d", from)
			}
			return echo(ctx, from, request)
		})
		demand := func(detours int) {
			t.Helper()
			request := noise(1 << 20)
			if reply, err := c.Mesh(1).Call(t.Context(), 2, "echo", request); err != nil || !bytes.Equal(reply, request) {
				t.Fatalf("%d bytes came back: %v", len(reply), err)
			}
			if got, resets := c.Mesh(1).Detours(), c.Mesh(1).Stats().Resets; got != detours || resets > 0 {
				t.Fatalf("%d detours, and %d resets", got, resets)
			}
		}
		time.Sleep(time.Second)
		c.Net.Break(1, 2)
		time.Sleep(2500 * time.Millisecond)
		demand(1)
		time.Sleep(time.Minute)
		demand(1)
		c.Net.Heal()
		time.Sleep(4 * time.Second)
		demand(0)
	})
}

func TestADeathIsKnownAtOnceThroughADetour(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Net.Break(1, 2)
		time.Sleep(5 * time.Second)
		reached := c.Mesh(1).Reachable(2)
		c.Kill(2)
		time.Sleep(50 * time.Millisecond)
		if !reached || c.Mesh(1).Reachable(2) {
			t.Errorf("node 2 was reachable: %v, and is: %v", reached, c.Mesh(1).Reachable(2))
		}
	})
}

// Each of 21 nodes pings an idle peer only once a second.
func TestInALargeClusterACallStillFailsWithinASecondOfACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := meshtest.NewCluster(t, 21)
		time.Sleep(15 * time.Second)
		if resets := c.Mesh(1).Stats().Resets; resets > 0 || c.Mesh(1).Time() == 0 {
			t.Errorf("%d idle connections were closed, and the time is %v", resets, c.Mesh(1).Time())
		}
		c.Net.Pause(2)
		began := time.Now()
		if _, err := c.Mesh(1).Call(t.Context(), 2, "echo", nil); !errors.Is(err, mesh.ErrUnreachable) || time.Since(began) > time.Second+mesh.PingInterval {
			t.Errorf("after %v the call ended with %v", time.Since(began), err)
		}
		time.Sleep(time.Second)
		if c.Mesh(3).Reachable(2) {
			t.Error("an idle peer has not noticed")
		}
	})
}

// This is in real time, since a detour that fails takes no virtual time. A slow machine can only make it pass.
func TestADeadPeerIsNotHeardWhenADetourToItFails(t *testing.T) {
	c := meshtest.NewCluster(t, 3)
	for c.Mesh(1).Lag(3).Answers < 3 { // by then node 3 has said that it reaches node 2
		time.Sleep(time.Millisecond)
	}
	c.Kill(2)
	for c.Mesh(1).Lag(2).Heard {
		runtime.Gosched()
	}
	for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); runtime.Gosched() {
		if c.Mesh(1).Lag(2).Heard {
			t.Fatal("it was heard again")
		}
	}
}
