package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTickersAreInStepWheneverTheyStart(t *testing.T) {
	const period = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		for _, late := range []time.Duration{0, 1, period / 3, period - 1} {
			time.Sleep(late)
			began := time.Now()
			ticker := InStep(t.Context(), NewRuntime(), period)
			if waited := time.Since(began); waited > period {
				t.Errorf("begun %v late, it waited %v", late, waited)
			}
			if at := <-ticker.C; !at.Equal(at.Truncate(period)) {
				t.Errorf("begun %v late, it ticked at %v", late, at)
			}
			ticker.Stop()
		}
	})
}
