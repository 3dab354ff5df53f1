package check

import (
	"testing"
	"time"
)

// A dip grazes a timed product's trigger at 60 s, so its event is short, though some homes respond for 30 s.
func TestOnlyARunningTimedResponseMustBeInTheNextEventToo(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		manner     uint8
		ends, next time.Duration
		runs       bool
	}{
		"the next event begins in the response": {timed, 90 * s, 74 * s, true},
		"the response has ended by then":        {timed, 90 * s, 91 * s, false},
		"it should have":                        {timed, 99 * s, 92 * s, false},
		"it is not timed":                       {0, 90 * s, 74 * s, false},
	} {
		a := turn{span: span{60 * s, c.ends}, responded: 60 * s, leastSustain: 30 * s, mostSustain: 30 * s}
		a.answer.Rules.Trigger, a.answer.Rules.Manner = 49_700, c.manner
		d := device{world: &world{}, activations: []activation{{span: a.span}}, turns: []turn{a}}
		d.misreadsFrom = forever
		if got := d.runsInto(new(report), span{c.next, c.next + 5*s}); got != c.runs {
			t.Errorf("%s: runs into it: %v", name, got)
		}
	}
}
