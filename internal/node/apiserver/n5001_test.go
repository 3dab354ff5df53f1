package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
)

// This is TestAClockThatIsAheadDropsNoBlock, for FCR-N. The second booking may be refused.
func TestAClockThatIsAheadDropsNoContinuousSale(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.allowFCRN()
		sale := func(ahead time.Duration) []api.ContinuousSale {
			from := time.Now().Add(ahead).Truncate(time.Hour)
			return []api.ContinuousSale{{From: from, To: from.Add(time.Hour), Region: "coast", Product: plan.FCRN, Share: share}}
		}
		tomorrow := sale(day)
		must(w.BookContinuous(w.ctx, tomorrow))
		w.restartWithClocksMoved(2 * day)
		_, err := w.BookContinuous(w.ctx, sale(7*day))
		_, unbooked := w.BookContinuous(w.ctx, sale(day+5*time.Hour))
		w.refused(unbooked, 409, "put the clocks right")
		w.restartWithClocksMoved(-2 * day)
		if sales := must(w.Continuous(w.ctx)).Sales; len(sales) == 0 || !sales[0].From.Equal(tomorrow[0].From) {
			w.Errorf("tomorrow's sale is gone, after a booking whose error was %v: the sales are %+v", err, sales)
		}
	})
}
