package mesh_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/mesh/meshtest"
)

func swallow(context.Context, mesh.NodeID, []byte) ([]byte, error) { return nil, nil }

// A node counts as down if it has not answered for half a second.
func TestLargeCallsFillASlowLinkAndItsNodeStillAnswers(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		const rate, size = 800_000, 1_000_000
		c.Net.SetRate(1, rate)
		began := time.Now()
		var large sync.WaitGroup
		for to := mesh.NodeID(2); to <= 5; to++ {
			c.Mesh(to).Handle("swallow", swallow)
			large.Go(func() {
				_, err := c.Mesh(1).Call(t.Context(), to, "swallow", make([]byte, size))
				if took := time.Since(began); err != nil || took > 4*size*time.Second/rate*11/10 {
					t.Errorf("a large call took %v: %v", took, err)
				}
			})
		}
		defer large.Wait()
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			asked := time.Now()
			if _, err := c.Mesh(2).Call(t.Context(), 1, "echo", nil); err != nil || time.Since(asked) >= 500*time.Millisecond {
				t.Fatalf("a small call took %v: %v", time.Since(asked), err)
			}
		}
	})
}

func TestManyLargeCallsShareOneWindow(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Net.SetRate(1, 800_000)
		var large sync.WaitGroup
		defer large.Wait()
		for to := mesh.NodeID(2); to <= 5; to++ {
			c.Mesh(to).Handle("swallow", swallow)
			for range 8 {
				large.Go(func() {
					if _, err := c.Mesh(1).Call(t.Context(), to, "swallow", make([]byte, 330_000)); err != nil {
						t.Error(err)
					}
				})
			}
		}
		for range 30 {
			asked := time.Now()
			if _, err := c.Mesh(2).Call(t.Context(), 1, "echo", nil); err != nil || time.Since(asked) >= 500*time.Millisecond {
				t.Fatalf("a small call took %v: %v", time.Since(asked), err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestALargeCallToADistantNodeTakesFewRoundTrips(t *testing.T) {
	wantFewRoundTrips(t, 80*time.Millisecond)
}

func wantFewRoundTrips(t *testing.T, roundTrip time.Duration) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Net.SetDelay(roundTrip / 2)
		c.Mesh(2).Handle("swallow", swallow)
		for _, trips := range []time.Duration{6, 2} { // the second has the window that the first left
			began := time.Now()
			if _, err := c.Mesh(1).Call(t.Context(), 2, "swallow", make([]byte, 2<<20)); err != nil || time.Since(began) > trips*roundTrip {
				t.Errorf("it took %v: %v", time.Since(began), err)
			}
		}
	})
}
