package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
)

// BenchmarkTenYears times a snapshot of six million homes' books: 120 shards, an event a day with three revisions, and twelve million names.
// It fails if a token would have been refused on the way.
func BenchmarkTenYears(b *testing.B) {
	g := founded(b)
	for event := settlement.EventID(1); event <= 3650; event++ {
		g.now = g.now.Add(24 * time.Hour)
		g.Meter.Add(noisyDip(g.now.Add(-time.Hour), time.Minute))
		if g.Statements == nil {
			g.Statements = map[settlement.EventID][]settlement.Revision{}
		}
		for range 3 {
			r := g.cut(event, slices.Repeat([]int{50_000}, 120)...)
			for i := range r.Cuts {
				cut := &r.Cuts[i]
				cut.Digest, cut.FirstMinute = uint64(KeyOf(fmt.Sprint(event, i))), int64(g.now/60_000)
				cut.Totals.Devices[settlement.Delivered], cut.Totals.Devices[settlement.NoShare] = 20_000+i, 30_000-i
				cut.Totals.Notes = settlement.Notes{Records: 50_000, Assumed: 1e9, WayBack: 1e11, UnmeasuredMillis: 1e6}
			}
			g.Statements[event] = append(g.Statements[event], *r)
		}
	}
	snapshot := func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(g.Snapshot()))/1e6, "MB")
		}
	}
	b.Run("statements", snapshot)
	if refusal := g.refuseHeavy(1); refusal != nil {
		b.Fatal(refusal)
	}
	for claimed := 0; claimed < 12_000_000; claimed += maxClaim {
		if refusal := g.Apply(g.entry(largestClaim(claimed))); refusal != nil {
			b.Fatal(refusal)
		}
	}
	b.Run("and names", snapshot)
}

func largestClaim(first int) Command {
	keys, owners := make(NameKeys, maxClaim), make([]KeyOwner, maxClaim)
	for i := range keys {
		keys[i] = KeyOf(fmt.Sprint(first + i))
		owners[i] = KeyOwner{PublicKey: KeyOf(fmt.Sprint("key", first+i)), Name: keys[i]}
	}
	return Command{Claim: NewNames(map[string]NameKeys{"north": keys}), KeyOwners: NewKeyOwners(owners)}
}
