package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
)

// BenchmarkTenYears times the pauses of six million homes' books: 120 shards, twenty events a day with two revisions, thirteen
// months of reports, and twelve million names. It fails if a token would have been refused on the way.
func BenchmarkTenYears(b *testing.B) {
	const events, online, apart = 73_000, 7_900, 72 * time.Minute
	g := newShelver(b)
	for event := settlement.EventID(1); event <= events; event++ {
		g.now = g.now.Add(apart)
		trace := noisyDip(g.now.Add(-time.Hour), 15*time.Second)
		if refusal := cmp.Or(g.roomFor(trace, 1), g.refuseHeavy(event)); refusal != nil {
			b.Fatal(refusal)
		}
		// A live meter leaves no holes, and adding each dip would take hours.
		kept := slices.DeleteFunc(slices.Clone(trace), func(s settlement.Sample) bool { return (s.At-trace[0].At)%200 != 0 })
		e := settlement.Event{ID: event, Start: kept[310].At, Crossing: kept[315].At, End: kept[365].At, Nadir: 49_600, Over: true, Closed: true}
		g.Meter.Trace, g.Meter.Events, g.Meter.LastID = append(g.Meter.Trace, kept[110:566]...), append(g.Meter.Events, e), event
		if event <= events-online {
			g.Meter.Trim(settlement.Span{From: kept[0].At, To: g.now})
		}
		if g.Statements == nil {
			g.Statements = map[settlement.EventID][]settlement.Revision{}
		}
		for number := range 2 {
			r := settlement.Revision{Number: number + 1, Made: g.now, Event: e, Closed: number == 1, Cuts: make([]settlement.Cut, 120)}
			for i := range r.Cuts {
				cut := &r.Cuts[i]
				cut.Shard, cut.Through = shard.ID(i+1), uint64(g.now-zero)/200+uint64(i*i+number)
				cut.Digest, cut.FirstMinute = uint64(KeyOf(fmt.Sprint(event, i))), int64(g.now/60_000)
				cut.Totals.Devices[settlement.Delivered], cut.Totals.Devices[settlement.NoShare] = 20_000+i, 30_000-i
				cut.Totals.Notes = settlement.Notes{Records: 50_000, Assumed: 1e9, WayBack: 1e11, UnmeasuredMillis: 1e6}
			}
			g.Statements[event] = append(g.Statements[event], r)
		}
		g.do(Command{})
	}
	shelved := 0
	for _, deposit := range g.history {
		shelved += len(deposit)
	}
	b.Logf("%d samples are kept, and %d MB are shelved", len(g.Meter.Trace), shelved/1e6)
	snapshot := func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(g.Snapshot()))/1e6, "MB")
		}
	}
	b.Run("statements", snapshot)
	for claimed := 0; claimed < 12_000_000; claimed += maxClaim {
		if refusal := g.Apply(g.entry(largestClaim(claimed))); refusal != nil {
			b.Fatal(refusal)
		}
	}
	b.Run("and names", snapshot)
	b.Run("comparison", func(b *testing.B) {
		for b.Loop() {
			g.Comparable()
		}
	})
}

func largestClaim(first int) Command {
	keys, owners := make(NameKeys, maxClaim), make([]KeyOwner, maxClaim)
	for i := range keys {
		keys[i] = KeyOf(fmt.Sprint(first + i))
		owners[i] = KeyOwner{PublicKey: KeyOf(fmt.Sprint("key", first+i)), Name: keys[i]}
	}
	return Command{Change: &Ordering{Claim: NewNames(map[string]NameKeys{"north": keys}), KeyOwners: NewKeyOwners(owners)}}
}
