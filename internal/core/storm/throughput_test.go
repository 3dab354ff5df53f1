package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestALinksRateIsTakenOnlyFromAStormThatFillsIt(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond int
		roundTrip time.Duration
		want      PacketRate
	}{
		"a full link":           {80_000, time.Second, 80_000},
		"a link with room":      {80_000, 30 * time.Millisecond, 0},
		"distant peers":         {80_000, 200 * time.Millisecond, 0},
		"late peers, in a lull": {5000, time.Second, 0},
	} {
		var link Throughput
		n, now := even(48_000, 4, 200_000), unit.Instant(time.Hour)
		for range 200 {
			now = now.Add(10 * time.Millisecond)
			link.Note(&n, c.perSecond/100, c.roundTrip, now)
		}
		if got, later := link.Rate(now), link.Rate(now.Add(time.Hour)); got < c.want-1 || got > c.want || later != 0 {
			t.Errorf("%s: the rate is %d, want %d; an hour later it is %d", name, got, c.want, later)
		}
	}
}

func TestAShortStormGivesARateOnceItsLinkHasCleared(t *testing.T) {
	var link Throughput
	n, now := even(1040, 4, 60_000), unit.Instant(time.Hour)
	for range 101 {
		now = now.Add(10 * time.Millisecond)
		link.Note(&n, 8, time.Second, now)
	}
	if during, after := link.Rate(now), link.Rate(now.Add(time.Minute)); during != 0 || after != 800 {
		t.Errorf("the rate is %d in the storm, and %d after it", during, after)
	}
}

func TestHomesArePacedByTheSlowerOfTheTwoRates(t *testing.T) {
	measured := even(48_000, 4, 200_000)
	slower, faster := measured, measured
	slower.Carried, faster.Carried = 60_000, 400_000
	// A report and its reply take the slower link 1.6 s.
	if slower.ResendDelay(0) < 2*time.Second || faster.ResendDelay(0) != measured.ResendDelay(0) {
		t.Errorf("%v becomes %v, and %v", measured.ResendDelay(0), slower.ResendDelay(0), faster.ResendDelay(0))
	}
}

func TestRenewalsWaitForALongStormUnlessTheShardIsInAHurry(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ next, left, want time.Duration }{
		{6 * s, 0, 6 * s}, {18 * s, 10 * s, 18 * s}, {s, 10 * s, s}, {6 * s, 10 * s, 12 * s}, {12 * s, time.Hour, 19 * s},
	} {
		if got := AfterStorm(c.next, c.left, 2*time.Minute); got != c.want {
			t.Errorf("with %v left, %v becomes %v, want %v", c.left, c.next, got, c.want)
		}
	}
}

func TestNoStormMakesAHomeWithAShortLeaseOverdue(t *testing.T) {
	if got := AfterStorm(5*time.Second, time.Minute, 30*time.Second); got != 6*time.Second {
		t.Errorf("it is to renew after %v", got)
	}
}
