package ledger

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// pass moves a ledger on a second at a time. It gives note the evidence of a spell that began so long before.
func pass(l *Ledger, d, before time.Duration, note func(Calm)) {
	for t := time.Second; t <= d; t += time.Second {
		l.Advance(Stamp{Leader: Reading{At: l.Now.last.Add(time.Second)}})
		note(Calm{Age: time.Second, For: min(max(before+t, 0), plan.QuietAfter)})
	}
}

// Promise 5. The home is heard so long after the rest begins, and its lease ends a minute later. A shift breaks the rest, and begins it so much later.
func TestARestFreesOnlyTheRoomOfResponsesThatItEnds(t *testing.T) {
	line, step := plan.Curve{Watts: 500, Shape: plan.Line}, plan.Curve{Watts: 500, Level: 3}
	const never = -time.Hour
	for name, c := range map[string]struct {
		curve          plan.Curve
		rests, holding bool
		heard, shift   time.Duration
		freed          bool
	}{
		"a line comes to rest":                      {line, true, true, 0, 0, true},
		"though it is heard just before":            {line, true, true, 18 * time.Second, 0, true},
		"unless its sensor is stuck":                {line, true, true, 40 * time.Second, 0, false},
		"or its agent is a released one":            {line, false, true, 0, 0, false},
		"or the rest is too short":                  {line, true, true, 0, -55 * time.Second, false},
		"or there is none":                          {line, true, true, 0, never, false},
		"a step may stay off":                       {step, true, true, 0, 0, false},
		"no idle home begins a response":            {step, false, false, 20 * time.Second, 0, true},
		"unless frequency falls after it was heard": {step, false, false, 20 * time.Second, -30 * time.Second, false},
	} {
		l, ask := oneBattery(contract.Droop)
		rest := func(c Calm) { l.NoteRest(c) }
		pass(l, time.Second, never, rest)
		pass(l, c.heard, 0, rest)
		q := checkin.Request{Frozen: true, Unanswered: true, OwnRelease: c.rests}
		if ask(q, c.curve); c.holding {
			q.Holding, q.Unanswered = c.curve, false
		}
		ask(q, c.curve)
		if pass(l, 59*time.Second, c.heard+c.shift, rest); l.Ceiling.Total == 0 {
			t.Errorf("%s: its room was free within its lease", name)
		}
		if pass(l, 11*time.Second, c.heard+c.shift+59*time.Second, rest); (l.Ceiling.Total == 0) != c.freed {
			t.Errorf("%s: 10 s after its lease, the ceiling counts %d W", name, l.Ceiling.Total)
		}
	}
}

// The quiet spell begins only 25 s after its first evidence. The claim is of a stuck sensor, in a home that waits to move (V1604).
func TestAClaimThatIsFirstHeardLateInACalmIsSoonBelied(t *testing.T) {
	for calm, want := range map[time.Duration]bool{plan.ReleasedAfter: false, plan.QuietAfter: true} {
		l, ask := oneBattery(contract.Static)
		l.Now.Slow = l.Now.Slow.Add(time.Hour)
		for since := range 3 {
			l.Now.Slow = l.Now.Slow.Add(time.Second)
			l.NoteCalm(Calm{For: calm + time.Duration(since)*time.Second, Age: 500 * time.Millisecond}, false)
			ask(checkin.Request{Frozen: true, Unanswered: true}, plan.Curve{})
		}
		if got := l.Belied(l.Account(0)); got != want {
			t.Errorf("first heard after %v of calm, it is belied: %v", calm, got)
		}
	}
}
