package apiserver_test

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// Each node is relaying as many enrolments as it may, when one of them is elected, and so relays to itself.
func TestEnrolmentsThatWaitForALeaderEndSoonAfterThereIsOne(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		leader, follower, rest := w.roles()
		others, began := append(rest, follower), time.Now()
		w.isolate(leader, others...)
		var enrolling sync.WaitGroup
		for i, one := range slices.Collect(slices.Chunk(withKeys("coast", 40), 1)) {
			enrolling.Go(func() {
				if _, err := w.At(int(others[i%4]-1)).Enroll(w.ctx, one, nil); err != nil {
					w.Error(err)
				}
			})
		}
		if enrolling.Wait(); time.Since(began) > 10*time.Second {
			w.Errorf("they took %v", time.Since(began))
		}
	})
}
