package fleet

import (
	"testing"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Promise 5, and K8. The lease was 15 minutes, and became 20 s at half past. No change is taken that those plans would outlast.
func TestASmallerShareTakesOneLeaseThoughTheLeaseHasJustBeenShortened(t *testing.T) {
	const long, short, shortened = 15 * time.Minute, 20 * time.Second, 30 * time.Minute
	selling := func(product contract.Product, share unit.Watts, lease time.Duration) Command {
		standing := sold(product, share, 100)
		standing.Terms = contract.NewTerms(product, lease, standing.Sustain)
		return Command{Change: &Amend{Schedule: contract.Schedule{Standing: standing}}}
	}
	for name, c := range map[string]struct {
		after   time.Duration
		change  Command
		refused bool
	}{
		"a smaller share":                 {time.Second, selling(contract.Static, 100, short), true},
		"a second too soon":               {long - short - time.Second, selling(contract.Static, 100, short), true},
		"another product":                 {time.Second, selling(contract.Droop, 1000, short), true},
		"a lease before those plans end":  {long - short, selling(contract.Static, 100, short), false},
		"with a lease that is as long":    {time.Minute, selling(contract.Static, 100, long-time.Minute), false},
		"with one that is not quite that": {time.Minute, selling(contract.Static, 100, long-2*time.Minute), true},
		"a larger share":                  {time.Second, selling(contract.Static, 2000, short), false},
	} {
		t.Run(name, func(t *testing.T) {
			g := founded(t)
			g.doAt(2*time.Minute, selling(contract.Static, 1000, long))
			g.doAt(shortened, selling(contract.Static, 1000, short))
			err := g.Config.CheckSchedule(c.change.Change.(*Amend).Schedule, zero.Add(shortened+c.after))
			if (err != nil) != c.refused {
				t.Errorf("it is answered with: %v", err)
			}
		})
	}
}
