package shard_test

import (
	"testing"
	"time"

	"prearm/api/topology"

	"github.com/cespare/xxhash/v2"
)

// BenchmarkComparison is what each replica of a full shard pays at a comparison.
// Only the snapshot holds up its entries.
func BenchmarkComparison(b *testing.B) {
	w := newWorld(b, 1, static, topology.ShardSize)
	w.run(3 * time.Second)
	state := w.regions[0].Snapshot()
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			w.regions[0].Snapshot()
		}
		b.ReportMetric(float64(len(state)), "bytes")
	})
	b.Run("hash", func(b *testing.B) {
		for b.Loop() {
			xxhash.Sum64(state)
		}
	})
}
