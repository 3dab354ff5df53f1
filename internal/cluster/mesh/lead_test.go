package mesh

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestOnlyAPeersClockThatHasGainedShowsLostTime(t *testing.T) {
	at := func(d time.Duration) unit.Instant { return unit.Instant(time.Hour + d) }
	const s, day = time.Second, 24 * time.Hour
	for name, c := range map[string]struct {
		took, reading, now time.Duration // for a ping to reach the peer, and of a later stamp
		clockID, want      uint64
	}{
		"the clocks keep pace":              {0, 10 * s, 10 * s, 1, 0},
		"a stamp is held up":                {0, 10 * s, 60 * s, 1, 0},
		"the ping was held up":              {30 * s, 60 * s, 60 * s, 1, 0},
		"the peer drifts through a day off": {0, day + 4*s, day, 1, 0},
		"the peer has rebooted":             {0, day, 10 * s, 2, 0},
		"this machine is put back":          {0, 12 * s, 10 * s, 1, 1},
	} {
		var l leadBounds
		l.note(2, stamp{clockID: 1, reading: at(c.took)}, at(0))
		for range 2 {
			l.check(2, stamp{clockID: c.clockID, reading: at(c.reading)}, at(c.now))
		}
		if got := l.losses.Load(); got != c.want {
			t.Errorf("%s: %d losses", name, got)
		}
	}
}
