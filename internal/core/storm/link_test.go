package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestOnlyACrowdThatFillsTheLinkEarnsSlack(t *testing.T) {
	for perSecond, want := range map[int]time.Duration{10_000: 0, 75_000: 2 * time.Second, 5_000_000: maxSlack} {
		now, free := unit.Instant(time.Hour), unit.Instant(0)
		for range 100 {
			now = now.Add(10 * time.Millisecond)
			free = Node{Machine: Machine{Packets: 200_000}}.LinkClear(free, perSecond/100, now)
		}
		if got := free.Sub(now); (got - want).Abs() > 20*time.Millisecond {
			t.Errorf("a second of %d packets gives a slack of %v, want %v", perSecond, got, want)
		}
	}
}

func TestALinkThatIsNotMeasuredIsTakenToBeSlow(t *testing.T) {
	now := unit.Instant(time.Hour)
	if got := (Node{}).LinkClear(0, 1000, now).Sub(now); got != maxSlack {
		t.Errorf("a thousand homes that join give a slack of %v", got)
	}
}
