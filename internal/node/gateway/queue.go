package gateway

import (
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// maxPages bounds a queue, at two requests from every device of a shard: 100,000. Duplicates are
// merged before they are queued. Requests beyond the bound are dropped.
const maxPages = 2*topology.ShardSize/batchSize + 1

// A page holds up to batchSize requests, which are answered together. Pages are pooled, since in a
// storm allocating one costs more than handling its requests.
type page struct {
	requests []request
	bodies   shard.Batch
	begun    unit.Instant
	reports  int // how many of the requests carry one
}

var pages = sync.Pool{New: func() any { return &page{requests: make([]request, 0, batchSize)} }}

func (p *page) release() {
	clear(p.requests)
	p.requests = p.requests[:0]
	p.bodies = p.bodies[:0]
	p.reports = 0
	pages.Put(p)
}

// A queue holds requests for one shard.
type queue struct {
	pages []*page // oldest first; all but the last are full
	// urgent is set if any of the requests came during a storm and is more than a renewal.
	urgent bool
	// heldSince is when the oldest request came, or when the queue became urgent if that was later.
	heldSince unit.Instant
	// requests counts them, and reports counts those that carry one.
	requests, reports int
}

func (q *queue) empty() bool { return len(q.pages) == 0 }

// add appends a request, and reports whether there was room.
func (q *queue) add(r *request, body []byte, now unit.Instant) bool {
	if q.empty() {
		q.heldSince = now
	}
	if q.empty() || len(q.pages[len(q.pages)-1].requests) == batchSize {
		if len(q.pages) == maxPages {
			return false
		}
		fresh := pages.Get().(*page)
		fresh.begun = now
		if !q.empty() { // it is likely to fill as the last did
			fresh.bodies = slices.Grow(fresh.bodies, len(q.pages[len(q.pages)-1].bodies)*9/8)
		}
		q.pages = append(q.pages, fresh)
	}
	last := q.pages[len(q.pages)-1]
	last.requests = append(last.requests, *r)
	if r.reporting {
		last.reports++
		q.reports++
	}
	q.requests++
	last.bodies = last.bodies.Append(r.sender.Device, body)
	return true
}

// take removes the pages from one index up to another, and returns them as a queue of their own.
func (q *queue) take(from, to int) queue {
	taken := queue{pages: slices.Clone(q.pages[from:to]), urgent: q.urgent}
	taken.heldSince = max(q.heldSince, taken.pages[0].begun)
	for _, p := range taken.pages {
		taken.requests += len(p.requests)
		taken.reports += p.reports
	}
	q.requests -= taken.requests
	q.reports -= taken.reports

	q.pages = slices.Delete(q.pages, from, to)
	if q.empty() {
		q.urgent = false
	} else {
		q.heldSince = max(q.heldSince, q.pages[0].begun)
	}
	return taken
}

// urgentWait returns how long the queue's oldest request has waited while urgent, or zero if it is not
// urgent. If reports is set, it also returns zero unless the requests are mostly reports.
func (q *queue) urgentWait(now unit.Instant, reports bool) time.Duration {
	if !q.urgent || reports && 2*q.reports <= q.requests {
		return 0
	}
	return now.Sub(q.heldSince)
}
