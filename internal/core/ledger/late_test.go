package ledger

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Promises 5 and 8. The lease is a minute, and the dip ends a second after it begins.
func TestARequestIsOutdatedOnlyIfItsResponseWasPlausibleAndHasEnded(t *testing.T) {
	const dip, rest, calm, s = 0, 1, 2, time.Second
	line := plan.Curve{Watts: 500, Shape: plan.Line}
	for name, c := range map[string]struct {
		grid          int
		frozen        bool
		made, arrives time.Duration
		outdated      bool
	}{
		"from the dip, it arrives well into the calm": {calm, true, s, 30 * s, true},
		"or after its lease":                          {calm, true, s, 90 * s, true},
		"or well into a rest":                         {rest, true, s, 40 * s, true},
		"its load was off, and all are back":          {calm, false, 20 * s, 55 * s, true},
		"its load may still be off":                   {calm, false, 2 * s, 30 * s, false},
		"it is only a little late":                    {calm, true, s, 10 * s, false},
		"the dip goes on":                             {dip, true, s, 90 * s, false},
		"its sensor is stuck in the calm":             {calm, true, 25 * s, 55 * s, false},
		"though its lease has ended since":            {calm, true, 25 * s, 90 * s, false},
		"its sensor is stuck in the rest":             {rest, true, 30 * s, 55 * s, false},
	} {
		l, ask := oneBattery(contract.Droop)
		note := []func(Calm){dip: func(Calm) {}, rest: func(c Calm) { l.NoteRest(c) }, calm: func(c Calm) { l.NoteCalm(c, false) }}
		pass(l, s, 0, note[dip])
		ask(checkin.Request{OwnRelease: true}, line)
		pass(l, c.arrives, -s, note[c.grid])
		q := checkin.Request{Version: 1, Curve: line, Holding: line, Frozen: c.frozen, Left: time.Minute - c.made}
		if got := l.Outdated(l.Account(0), &q); got != c.outdated {
			t.Errorf("%s: outdated is %v", name, got)
		}
	}
}
