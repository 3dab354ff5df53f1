package shard_test

import (
	"runtime"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"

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

// BenchmarkCollection is one run of the garbage collector over a node's 14 full shards.
func BenchmarkCollection(b *testing.B) {
	w := newWorld(b, 1, static, topology.ShardSize)
	w.run(3 * time.Second)
	var held []*shard.Shard
	for state := w.regions[0].Snapshot(); len(held) < 14; {
		s, err := shard.Restore(state)
		if err != nil {
			b.Fatal(err)
		}
		held = append(held, s)
	}
	for runtime.GC(); b.Loop(); {
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc)/float64(len(held)*topology.ShardSize), "bytes/home")
	runtime.KeepAlive(held)
}
