package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestGarbageIsCollectedEarlyInADipAndSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calm, dip = time.Minute, 50 * time.Second
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), calm+dip)
		defer cancel()
		var collected []time.Duration
		inDip := func() bool { return time.Since(began) >= calm }
		prepareForStorms(ctx, inDip, func() { collected = append(collected, time.Since(began)-calm) })
		if len(collected) != 3 || collected[0] < 0 || collected[0] > time.Second {
			t.Errorf("garbage was collected %v after the dip began", collected)
		}
	})
}
