package deposit

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/logbook"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The export went through entry 1000. The log then lost all from entry 10, so its next entries have numbers that the export has claimed.
func TestNoExportFromBeforeALossReachesWhatIsSavedAfterIt(t *testing.T) {
	const then unit.UTC = 1_800_000_000_000
	exported := Expiry{Through: 1000, Dated: Minute(then.Add(time.Hour)), Vague: VagueMinutes + Minute(then.Add(time.Hour))}
	expired := func(d Deposit, e Expiry) bool {
		return !slices.ContainsFunc(d.Minutes, func(key int64) bool {
			return !slices.ContainsFunc(e.Minutes(), func(r [2]int64) bool { return r[0] <= key && key <= r[1] })
		})
	}
	log := &logbook.Book{Index: 10}
	log.Now = then
	log.BeginLostTime(log.LostFromNow())
	log.Index, log.Now = 11, then.Add(61*time.Minute)
	log.EndLostTime()
	for kind, key := range map[string]int64{"reports": Minute(then), "tallies": RecordMinutes + Minute(plan.QuarterOf(then))} {
		d := Deposit{Minutes: []int64{key}}
		if d.OutlastExports(log); expired(d, exported) {
			t.Errorf("late %s count as exported", kind)
		}
		if !expired(d, Expiry{Through: 2000, Dated: Minute(then.Add(2 * time.Hour))}) || HasRecords(d.Minutes) != (kind == "tallies") {
			t.Errorf("no later export takes the %s", kind)
		}
	}
}
