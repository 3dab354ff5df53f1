package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/unit"
)

// Some homes offer nothing, and say that their load is still off. That is 6% of the
// new share, where plans at 101% leave only 4% of the ceiling free.
func TestPlansMakeWayForResponsesThatNeverEnd(t *testing.T) {
	w := armed(t, 1, static, 400)
	w.drift = 0
	r := w.regions[0]
	share := r.assignment.Share.Percent(85)
	var lies []func()
	var held unit.Watts
	for position := 0; held < share.Percent(6); position++ {
		if h := r.homes[position]; h.Kind.Switched() || h.plan.Curve.Watts == 0 {
			continue
		}
		l := w.liar(position)
		response := l.held.Curve
		held += response.Watts
		lies = append(lies, w.every(time.Second, func() {
			q := claiming(l.held, 0)
			q.Holding = response
			l.ask(q)
		}))
	}
	w.run(time.Minute, lies...)

	w.reorder(r, func(o *directive.Assignment) { o.Share = share })
	least := r.floor()
	w.run(static.Lease, append(lies, func() { least = min(least, r.floor()) })...)
	if s := r.Summary(); !s.Shrunk {
		t.Errorf("a lease later the ceiling is %d W, for a share of %d W", s.Ceiling[len(s.Ceiling)-1], share)
	}
	if least < 97 {
		t.Errorf("the reserve fell to %.1f%%", least)
	}
}
