package fleet

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestANameBelongsToTheRegionThatFirstClaimedIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, owners := founded(t), map[NameKey]string{}
		for range 10 {
			region := rapid.SampledFrom([]string{"north", "coast"}).Draw(t, "region")
			var keys NameKeys
			for _, n := range rapid.SliceOfNDistinct(rapid.IntRange(0, 99), 1, 8, rapid.ID).Draw(t, "names") {
				keys = append(keys, KeyOf(fmt.Sprint(n)))
			}
			claim := Command{Change: &Ordering{Claim: NewNames(map[string]NameKeys{region: keys})}}
			if slices.ContainsFunc(keys, func(k NameKey) bool { return owners[k] != "" && owners[k] != region }) {
				g.refuses(claim, "another region")
				continue
			}
			g.must(claim)
			for _, key := range keys {
				owners[key] = region
			}
			if err := g.Restore(g.Snapshot()); err != nil || g.register.count() != len(owners) {
				t.Fatalf("%d names of %d survived a restore: %v", g.register.count(), len(owners), err)
			}
		}
	})
}

// BenchmarkNames times the largest claim, and a snapshot, in a fleet of 2.4 million.
func BenchmarkNames(b *testing.B) {
	g, next := founded(b), 0
	claim := func() []byte {
		next += maxClaim
		return g.entry(largestClaim(next))
	}
	for range 240 {
		if refusal := g.Apply(claim()); refusal != nil {
			b.Fatal(refusal)
		}
	}
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(g.Snapshot())), "bytes")
		}
	})
	b.Run("claim", func(b *testing.B) {
		for range b.N {
			b.StopTimer()
			entry := claim()
			b.StartTimer()
			if refusal := g.Apply(entry); refusal != nil {
				b.Fatal(refusal)
			}
		}
	})
}
