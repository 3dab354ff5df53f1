package host

import (
	"runtime"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
)

// Wait reckons the end of the run from time zero as soon as it is told that
// there is one. Were it told too soon, it would reckon from 1970 and return.
func TestTimeZeroIsKnownOnceItIsAnnounced(t *testing.T) {
	s := scenario.Default()
	for range 10_000 {
		h := &Host{config: Config{Scenario: &s}, zeroSet: make(chan struct{})}
		h.world.Store(new(world))
		go h.SetZero(time.Now())
		for announced := false; !announced; {
			select {
			case <-h.zeroSet:
				announced = true
			default:
				runtime.Gosched()
			}
		}
		if h.world.Load().zero == 0 {
			t.Fatal("time zero was announced before it could be read")
		}
	}
}
