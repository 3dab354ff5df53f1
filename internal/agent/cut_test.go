package agent

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"prearm/device"
)

// keptByACut returns the percentage of their energy that some homes' disks hold, if all lose power together. It has a
// figure for every 10 ms of a dip's first 3 s. The homes' readings are out of step.
func keptByACut(t *testing.T, homes int, write time.Duration) map[time.Duration]float64 {
	t.Helper()
	given, kept := map[time.Duration]float64{}, map[time.Duration]float64{}
	for i := range homes {
		synctest.Test(t, func(t *testing.T) {
			h := armedHome(t)
			h.set(func(f *facts) { f.lag, f.writeTakes = time.Duration(50+i*37%100)*ms, write })
			h.pass(30*time.Second + time.Duration(i)*ms)
			h.set(func(f *facts) { f.hz = dip })
			var joules float64
			for age := ms; age <= 3*time.Second; age += ms {
				joules += h.now().delivering().For(ms).Joules()
				if h.pass(ms); age%(10*ms) != 0 {
					continue
				}
				synctest.Wait()
				var state device.State
				if err := state.Decode(h.now().disk); err != nil {
					t.Fatal(err)
				}
				given[age] += joules
				for _, r := range state.Reports {
					kept[age] += r.Energy.Joules()
				}
			}
		})
	}
	for age := range given {
		kept[age] *= 100 / max(given[age], 1)
	}
	return kept
}

func wantTrueTotalFrom(t *testing.T, from time.Duration, homes int, write time.Duration) {
	t.Helper()
	kept := keptByACut(t, homes, write)
	t.Logf("writes of %v keep %.1f%% after 0.5 s, %.1f%% after 1 s and %.1f%% after 3 s", write, kept[500*ms], kept[time.Second], kept[3*time.Second])
	for age := from; age <= 3*time.Second; age += 10 * ms {
		if math.Abs(kept[age]-100) > 2 {
			t.Errorf("with writes of %v, a cut after %v leaves %.1f%% of the energy", write, age, kept[age])
			return
		}
	}
}

// Promise 10 is about an event's total.
func TestAnEventIsSettledTrulyThoughEveryHomeLosesPowerEarly(t *testing.T) {
	for write, from := range map[time.Duration]time.Duration{2 * ms: 600 * ms, 30 * ms: 600 * ms, 100 * ms: 2500 * ms} {
		wantTrueTotalFrom(t, from, 100, write)
	}
}

// Promise 10. No disk has yet shown any power, so the record says cut_short, and for how long nothing was measured.
func TestAReportThatIsCutBeforeItShowsAnyPowerSaysSo(t *testing.T) {
	for age := 200 * ms; age < 600*ms; age += 10 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := armedHome(t)
			h.grid(dip, age)
			given := max(time.Since(h.now().from)-h.now().lag, 0)
			h.kill()
			h.set(func(f *facts) { f.hz, f.until = calm, time.Time{} })
			h.start()
			h.pass(time.Minute)
			if r := h.now().reports; len(r) != 1 || !r[0].EarlyEnd || r[0].Energy+share.For(r[0].Notes.Unmeasured) < share.For(given) {
				t.Errorf("after a cut at %v, and %v of power, it reports %+v", age, given, r)
			}
		})
	}
}
