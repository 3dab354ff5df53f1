package deposit

import (
	"prearm/internal/core/timeline"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An Expiry says which of a shard's deposits may be deleted: those up to a log
// entry whose minutes all lie in its ranges. The zero Expiry has none.
type Expiry struct {
	Through uint64
	// Dated and Vague are the first minutes that are kept in the index, for dated and for vague reports.
	Dated, Vague int64
}

// Minutes returns the ranges of the index that have expired, both ends included.
func (e Expiry) Minutes() [][2]int64 {
	tallied := e.Dated - int64(TalliesKept.Minutes())
	return [][2]int64{
		{0, e.Dated - 1},
		{VagueMinutes, e.Vague - 1},
		{TallyMinutes, TallyMinutes + tallied},
		{OfferMinutes, OfferMinutes + tallied},
		// A tally's key is the start of its quarter-hour, all of which must have passed.
		{RecordMinutes, RecordMinutes + e.Dated - int64(plan.Quarter.Minutes())},
		{LogMinutes, LogMinutes + tallied},
		{WeightMinutes, WeightMinutes + tallied},
	}
}

// Keeping returns the Expiry that also keeps everything from a minute on.
func (e Expiry) Keeping(minute int64) Expiry {
	return Expiry{Through: e.Through, Dated: min(e.Dated, minute), Vague: min(e.Vague, VagueMinutes+minute)}
}

// Covers reports whether all that has expired by an earlier Expiry has by e too.
func (e Expiry) Covers(earlier Expiry) bool {
	return e.Through >= earlier.Through && e.Dated >= earlier.Dated && e.Vague >= earlier.Vague
}

// CutTo returns e without the entries after one. It is for a log that has lost those, whose
// new entries with the same numbers no earlier export reaches: see [Deposit.OutlastExports].
func (e Expiry) CutTo(through uint64) Expiry {
	e.Through = min(e.Through, through)
	return e
}

// ExpiryOf returns the Expiry that keeps every report which a query from the given time onwards would
// read, however the cluster's clock has stepped.
func ExpiryOf(t timeline.Timeline, before unit.UTC, through uint64, clocks timeline.Evidence) Expiry {
	times := new(t.AsOf(through)).Map(clocks)
	return Expiry{Through: through, Dated: Minute(times.FirstTold(before, MaxCarry)), Vague: VagueMinutes + Minute(times.FirstTold(before, 0))}
}
