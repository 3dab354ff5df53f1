// Applying applies the shards' entries that one node synced in a run, as a follower does but for the vouchers. It prints what each
// busy second's entries held, what they cost in the quickest of some rounds, and a hash of the states and deposits.
// The run must have had no faults.
//
// Usage: prearm sim run --keep --out RUN ...; applying [-profile FILE] RUN/cluster/node-0.syncs/*
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"prearm/internal/cluster/packing"
	"prearm/internal/core/shard"
	"prearm/internal/sim/history"
	"prearm/internal/sim/witness"
	"prearm/protocol/checkin"
)

// A second has the entries that were synced in it.
type second struct {
	entries                                 []witness.Entry
	requests, reports, parts, points, bytes int
	took                                    time.Duration
}

var copies = flag.Uint64("copies", 1, "how many copies of each shard to keep, so that a small run's do not fit in the processor's cache")

func main() {
	rounds, profile := flag.Int("rounds", 9, "how often to apply the log"), flag.String("profile", "", "a file for a CPU profile")
	flag.Parse()
	seconds := read(must(os.Open(flag.Arg(0))))
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	var hash uint64
	for range *rounds {
		hash = apply(seconds)
	}
	fmt.Println("second\trequests\treports\tparts\tpoints\tbytes\tms")
	for i, s := range seconds {
		if s.reports+s.parts > s.requests/20 {
			fmt.Printf("%d\t%d\t%d\t%d\t%d\t%d\t%.1f\n", i, s.requests, s.reports, s.parts, s.points, s.bytes, 1000*s.took.Seconds())
		}
	}
	fmt.Printf("hash %016x\n", hash)
}

func read(file *os.File) (seconds []second) {
	var began history.Time
	var q checkin.Request
	must(0, witness.Entries(file, func(e witness.Entry) {
		e.Data = slices.Clone(e.Data)
		entry, err := decode(e, new([]byte))
		if err != nil {
			return // it is one of Raft's own records
		}
		if began == 0 {
			began = e.At
		}
		for len(seconds) <= int(e.At.Sub(began)/time.Second) {
			seconds = append(seconds, second{took: time.Hour})
		}
		s := &seconds[len(seconds)-1]
		s.entries, s.bytes = append(s.entries, e), s.bytes+len(entry.CheckIns)
		for _, body := range entry.CheckIns.Bodies {
			must(0, q.Decode(body))
			s.requests, s.reports = s.requests+1, s.reports+len(q.Reports)
			for i := range q.Reports {
				s.points += len(q.Reports[i].Power)
			}
			if q.Part != nil {
				s.parts++
			}
		}
	}))
	return seconds
}

func decode(e witness.Entry, scratch *[]byte) (shard.Entry, error) {
	plain, err := packing.UnpackInto(scratch, e.Data)
	if err != nil {
		return shard.Entry{}, err
	}
	return shard.DecodeEntry(plain)
}

func apply(seconds []second) uint64 {
	shards, hash, scratch := make([]*shard.Shard, *copies<<16), xxhash.New(), new([]byte)
	for i := range seconds {
		began := time.Now()
		for _, e := range seconds[i].entries {
			for n := range *copies {
				s := &shards[n<<16|e.Shard]
				if *s == nil {
					*s = shard.New(shard.ID(e.Shard))
				}
				entry := must(decode(e, scratch))
				must(hash.Write((*s).Apply(e.Index, entry.Stamp.Term, &entry, false).Saved.Data))
			}
		}
		seconds[i].took = min(seconds[i].took, time.Since(began))
	}
	for _, s := range shards {
		if s != nil {
			must(hash.Write(s.Snapshot()))
		}
	}
	return hash.Sum64()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
