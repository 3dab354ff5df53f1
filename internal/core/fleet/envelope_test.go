package fleet

import (
	"testing"
	"time"

	"prearm/protocol/contract"
)

func TestASlowClockDoesNotBackdateATimedProduct(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	change := Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}}}
	change.Clocks.Meter = g.Time.Add(time.Minute)
	g.must(change)
	if w := g.Meter.Watches; len(w) != 1 || w[0].Timed == 0 || w[0].From != change.Clocks.Meter {
		t.Errorf("it was sold at %v by the meter, and events are found by %+v", change.Clocks.Meter, w)
	}
}
