package archive

import (
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
)

// BenchmarkAYear stores 300 events of 240,000 reports, 3.6 GB in all, and then
// reopens the archive and reads one event. Run it with -benchtime 1x.
func BenchmarkAYear(b *testing.B) {
	const events, shards, deposits, size = 300, 12, 20, 50_000
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for b.Loop() {
		dir := b.TempDir()
		a, _ := open(b, vfs.Default, dir)
		var slowest time.Duration
		for event := range uint64(events) {
			for i := range uint64(shards * deposits) {
				began := time.Now()
				check(b, a.Shelf(topology.GroupID(i%shards)).Put(1+event*deposits+i/shards, data, []int64{int64(event) * 1000}))
				slowest = max(slowest, time.Since(began))
			}
			check(b, a.Shelf(0).Sync((event+1)*deposits))
			if event == 9 {
				b.ReportMetric(proc("status", "VmHWM")/1000, "MB-peak-at-10")
			}
		}
		b.ReportMetric(proc("io", "wchar")/(events*shards*deposits*size), "writes/byte")
		b.ReportMetric(proc("status", "VmHWM")/1000, "MB-peak-at-300")
		b.ReportMetric(slowest.Seconds()*1000, "ms-slowest-put")
		check(b, a.Close())

		began := time.Now()
		a, _ = open(b, vfs.Default, dir)
		b.ReportMetric(time.Since(began).Seconds()*1000, "ms-open")
		began, read := time.Now(), 0
		for id := range topology.GroupID(shards) {
			check(b, a.Shelf(id).Scan(150_000, 150_001, math.MaxUint64, func(_ uint64, deposit []byte) error {
				read += len(deposit)
				return nil
			}))
		}
		b.ReportMetric(time.Since(began).Seconds()*1000, "ms-scan")
		if read != shards*deposits*size {
			b.Fatalf("one event came to %d bytes", read)
		}
	}
}

// proc reads one of the process's counters: zero, where there is no /proc.
func proc(file, counter string) (n float64) {
	text, _ := os.ReadFile("/proc/self/" + file)
	if m := regexp.MustCompile(counter + `:\s*(\d+)`).FindSubmatch(text); m != nil {
		n, _ = strconv.ParseFloat(string(m[1]), 64)
	}
	return n
}

// BenchmarkPut stores the small deposits of a storm's tail, on nine shelves in turn.
func BenchmarkPut(b *testing.B) {
	const shelves = 9
	a, _ := open(b, vfs.NewMem(), "archive")
	for id := range topology.GroupID(shelves) {
		check(b, a.Shelf(id).Sync(1))
	}
	data := make([]byte, 2000)
	for i := uint64(0); b.Loop(); i++ {
		check(b, a.Shelf(topology.GroupID(i%shelves)).Put(2+i/shelves, data, []int64{1000}))
	}
}
