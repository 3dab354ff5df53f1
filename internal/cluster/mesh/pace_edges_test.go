package mesh_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"prearm/internal/cluster/mesh/meshtest"
)

// The sizes lie round the ends of parts, and round the least that is paced. Every third call is given up part way.
func TestPacedCallsArriveWholeBesideOthersThatAreGivenUp(t *testing.T) {
	inCluster(t, func(t *testing.T, c *meshtest.Cluster) {
		c.Net.SetDelay(10 * time.Millisecond)
		random := rand.NewChaCha8([32]byte{})
		var calls sync.WaitGroup
		for i := range 36 {
			body := make([]byte, (3+i/9)<<16+i/3%3-1)
			_, _ = random.Read(body)
			patience := time.Second
			if i%3 == 0 {
				patience = time.Duration(3*i) * time.Millisecond
			}
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				echo, err := c.Mesh(1).Call(ctx, 2, "echo", body)
				if err == nil && !bytes.Equal(echo, body) || err != nil && patience == time.Second {
					t.Errorf("%d bytes came back as %d: %v", len(body), len(echo), err)
				}
			})
		}
		calls.Wait()
	})
}
