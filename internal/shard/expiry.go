package shard

import "prearm/internal/unit"

// An Expiry says which of a shard's blocks may be deleted: those up to a log
// entry whose minutes all lie in its ranges. The zero Expiry has none.
type Expiry struct {
	Through uint64
	// Dated and Vague are the first minutes of each part of the index that are kept.
	Dated, Vague int64
}

// Minutes returns the ranges of the index that have expired, both ends included.
func (e Expiry) Minutes() [][2]int64 {
	return [][2]int64{{0, e.Dated - 1}, {VagueMinutes, e.Vague - 1}}
}

// Expiry returns the one that keeps every block that a query from the given time
// on would read. So it changes no later event's statement, whatever the clocks did.
func (s *Shard) Expiry(before unit.UTC, through uint64) Expiry {
	const distantFuture = 1 << 47
	q := Query{From: before, To: distantFuture, Through: through, NoMembers: true}
	ranges := NewExtractWriter(q, s.BeginExtract(q)).Minutes()
	dated, vague := ranges[:len(ranges)-1], ranges[len(ranges)-1]
	e := Expiry{Through: through, Dated: Minute(before), Vague: vague[0]}
	for _, r := range dated {
		e.Dated = min(e.Dated, r[0])
	}
	return e
}
