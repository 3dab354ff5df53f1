package refmeter

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A machine gives a meter its kernel's clock.
type machine func(*Meter) *Meter

// staysUp is a machine on which only the program restarts.
func staysUp(m *Meter) *Meter {
	m.MachineBoot, m.Uptime = "the only boot", func() unit.Instant { return unit.Instant(time.Now().UnixNano()) }
	return m
}

// restarts is a machine that has just started.
func restarts(m *Meter) *Meter {
	started := time.Now()
	m.MachineBoot, m.Uptime = started.String(), func() unit.Instant { return unit.Instant(time.Since(started)) }
	return m
}

func TestTheMachinesClockDatesADipOfABootThatReachedNoNode(t *testing.T) {
	zero := time.Date(2000, 1, 3, 0, 0, 0, 0, time.UTC)
	slow, _ := undatableDip(t, staysUp)
	holes, _ := beforeTwoOutages(t, staysUp)
	if len(slow.Events) != 1 || len(holes.Events) != 1 {
		t.Fatalf("the events are %+v and %+v", slow.Events, holes.Events)
	}
	for i, e := range append(slow.Events, holes.Events...) {
		out := e.Crossing.Time().Sub(zero) - []time.Duration{2 * time.Minute, 30 * time.Second}[i]
		if out.Abs() > time.Second/5 {
			t.Errorf("the date of event %d is out by %v", i, out)
		}
	}
}

func TestTheMachinesClockPostsADipOnceAndOnlyAtItsTrueTime(t *testing.T) {
	for _, ahead := range []time.Duration{-24 * time.Hour, -time.Hour, -100 * time.Second, time.Hour, 24 * time.Hour} {
		for _, twist := range []string{"none", "a spare saw it", "another boot between", "the machine restarted"} {
			t.Run(fmt.Sprint(ahead, " ", twist), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					time.Sleep(48 * time.Hour)
					books, zero, state, right := new(settlement.Meter), time.Now(), t.TempDir(), stepAt(0, 0, 0)
					measure(t, books, state, zero, time.Minute, right)
					if twist == "a spare saw it" {
						go measure(t, books, t.TempDir(), zero, 170*time.Second, right, 2*time.Minute)
					}
					m := meterOf(t, books, state, zero, stepAt(0, 0, ahead), 2*time.Minute)
					cutOff(m, zero)
					runUntil(t, staysUp(m), zero.Add(3*time.Minute))
					if twist == "another boot between" {
						m = meterOf(t, books, state, zero, stepAt(0, 0, -ahead))
						cutOff(m, zero)
						runUntil(t, staysUp(m), zero.Add(200*time.Second))
					}
					time.Sleep(40 * time.Second)
					m, want := staysUp(meterOf(t, books, state, zero, right)), 1
					if twist == "the machine restarted" {
						m, want = restarts(m), 0
					}
					runUntil(t, m, zero.Add(5*time.Minute))
					e := books.Events
					if len(e) != want || m.holdsRefused() != (want == 0) || want == 1 && (e[0].Crossing.Time().Sub(zero)-2*time.Minute).Abs() > time.Second/5 {
						t.Errorf("the events are %+v; set aside: %v", e, m.holdsRefused())
					}
				})
			})
		}
	}
}

// suspend makes a meter's machine sleep for some time, which the runtime's clock does not count. That clock is
// the true time once the machine has woken, so until then the others are behind it.
func suspend(m *Meter, wakes time.Time, slept time.Duration) *Meter {
	wall, uptime := m.Wall, m.Uptime
	behind := func() time.Duration {
		if time.Now().Before(wakes) {
			return slept
		}
		return 0
	}
	m.Wall = func() time.Time { return wall().Add(-behind()) }
	m.Uptime = func() unit.Instant { return uptime().Add(-behind()) }
	return m
}

// Promise 10. The wall clock is an hour fast, so only the machine's clock can date the dip.
func TestTheMachinesClockDatesADipAfterASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		books, zero, state := new(settlement.Meter), time.Now(), t.TempDir()
		m := staysUp(meterOf(t, books, state, zero, stepAt(0, 0, time.Hour), 2*time.Minute))
		cutOff(m, zero.Add(-time.Second))
		runUntil(t, suspend(m, zero.Add(time.Minute), 45*time.Second), zero.Add(3*time.Minute))
		time.Sleep(time.Minute)
		runUntil(t, staysUp(meterOf(t, books, state, zero, stepAt(0, 0, 0))), zero.Add(5*time.Minute))
		if e := books.Events; len(e) != 1 || (e[0].Crossing.Time().Sub(zero)-2*time.Minute).Abs() > time.Second/5 {
			t.Errorf("the dip was at %v, and the events are %+v", unit.FromTime(zero.Add(2*time.Minute)), e)
		}
	})
}

// Promise 10. The machine falls asleep in one dip, and wakes ten minutes later in another.
func TestASuspensionDoesNotJoinTwoDips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(48 * time.Hour)
		books, zero := new(settlement.Meter), time.Now()
		wakes := zero.Add(65 * time.Second)
		m := staysUp(meterOf(t, books, t.TempDir(), zero, stepAt(0, 0, 0), time.Minute))
		m.ReadClocks = func(context.Context, func() time.Time) []api.Trip { return nil }
		runUntil(t, suspend(m, wakes, 10*time.Minute), zero.Add(2*time.Minute))
		if e := books.Events; len(e) != 2 || e[1].Crossing.Time().Sub(wakes).Abs() > time.Second/5 {
			t.Errorf("it woke at %v, and the events are %+v", unit.FromTime(wakes), e)
		}
	})
}
