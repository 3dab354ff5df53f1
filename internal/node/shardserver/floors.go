package shardserver

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Floors that were read apart, however briefly, can count the same watts in two shards (promise 2). So all are given as of
// one moment, that of the asking. A shard cannot know when that was. It sends the least that it has had over several
// stretches of the past, and the asker takes the shortest that is as long as the answer took. No two clocks are compared.

const (
	// mostRuns is enough for each entry to have its own, at the usual beat, for the longest that a summary is waited for.
	mostRuns = int(summaryTimeout/shard.CommitInterval) + 5
	// leastStep is the least by which one of an answer's lows reaches further than the last.
	leastStep = 10 * time.Millisecond
)

// A run is the least floor from one entry's time, on the slow clock, until the entry at last.
type run struct {
	since unit.Instant
	last  uint64
	floor shard.Floor
}

// lows are a replica's latest runs, in order.
type lows struct {
	mu   sync.Mutex
	runs []run
}

// note takes the floor that has held from the time of one entry until the next, which has the given index.
func (l *lows) note(since unit.Instant, index uint64, floor shard.Floor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.runs) == mostRuns {
		i := 0
		if since.Sub(l.runs[1].since) < summaryTimeout {
			i = l.closest(since)
			l.runs[i+1].since, l.runs[i+1].floor = l.runs[i].since, l.runs[i+1].floor.Lesser(l.runs[i].floor)
		}
		l.runs = slices.Delete(l.runs, i, i+1)
	}
	l.runs = append(l.runs, run{since, index, floor})
}

// closest returns the first of the two runs that are together the shortest for their age.
func (l *lows) closest(now unit.Instant) (first int) {
	least := math.Inf(1)
	for i := range len(l.runs) - 2 {
		ended := l.runs[i+2].since
		if part := float64(ended.Sub(l.runs[i].since)) / float64(now.Sub(ended)+leastStep); part < least {
			first, least = i, part
		}
	}
	return first
}

// A low is a floor that held from For before an answer was made until the answer's entry.
type low struct {
	For   time.Duration
	Floor shard.Floor
}

// before returns the lows for an answer that is made now, on the slow clock, from the entry at an index. Its question has
// waited here for some time, so none is shorter than that. Beyond it each reaches twice as far, which leaves a dozen at most.
func (l *lows) before(index uint64, now unit.Instant, waited time.Duration) (found []low) {
	l.mu.Lock()
	defer l.mu.Unlock()
	end := slices.IndexFunc(l.runs, func(r run) bool { return r.last >= index })
	if end < 0 {
		return nil
	}
	floor, next := l.runs[end].floor, waited
	for i, r := range slices.Backward(l.runs[:end+1]) {
		floor = floor.Lesser(r.floor)
		reach := now.Sub(r.since)
		if n := len(found); n > 0 && found[n-1].Floor == floor {
			found[n-1].For = reach
		} else if reach >= next || i == 0 {
			found = append(found, low{reach, floor})
		} else {
			continue
		}
		next = reach + max(reach-waited, leastStep)
	}
	return found
}

// Floors is [Server.Summaries] for a reading of the reserve: its floors all held at one moment of the call, and may be added up.
// A shard that is at rest has no floor, and so answers without an entry.
func (s *Server) Floors(ctx context.Context, ids []shard.ID, timeout time.Duration) map[shard.ID]*shard.Summary {
	return asOfAsking(s.summaries(ctx, ids, forFloors, timeout))
}

// asOfAsking lowers each floor to one that held when the question was asked, and leaves out a shard that cannot say what did.
// If only one shard has any, the moment of its own entry will do.
func asOfAsking(answers map[shard.ID]*summaryAnswer) map[shard.ID]*shard.Summary {
	armed := 0
	for _, a := range answers {
		if a.Summary.Whole().Any() {
			armed++
		}
	}
	heard := make(map[shard.ID]*shard.Summary, len(answers))
	for id, a := range answers {
		if armed > 1 && a.Summary.Whole().Any() {
			i := slices.IndexFunc(a.Lows, func(l low) bool { return l.For >= a.took+2*plan.Drift(a.took) })
			if i < 0 {
				continue
			}
			a.Summary.LowerTo(a.Lows[i].Floor)
		}
		heard[id] = a.Summary
	}
	return heard
}
