package virtual

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// Each drained leader's heir may win the election before any entry has been made with it as a holder.
func TestReportedCapacityHoldsWhileLeadersAreDrained(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := upkeep("heirs")
	s.Duration, s.Frequency.Points = 30*time.Second, s.Frequency.Points[:1]
	o := play(t, s, crash,
		at(2*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""), add(9, ""),
		drain(0), drain(1), drain(2), drain(3), drain(4), spread(25*time.Second, 5, 6, 7, 8, 9),
	)
	for _, r := range o.Regions {
		if r.ReportedMin < 0.97 {
			t.Errorf("%s was reported at %.0f%% of its share", r.Name, 100*r.ReportedMin)
		}
	}
}
