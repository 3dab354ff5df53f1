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
const maxPages = 2*topology.ShardSize/batchSize + 2

// A page holds up to batchSize requests, which are answered together. Pages are pooled, since in a
// storm allocating one costs more than handling its requests.
type page struct {
	requests []request
	bodies   shard.Batch
	begun    unit.Instant
	reports  int  // how many of the requests carry one
	patient  bool // as all of its requests are, or none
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
	pages []*page // oldest first
	// filling are the pages that have room: one for patient requests, and one for the rest. Either may be nil.
	filling, fillingPatient *page
	// urgent is set if any of the requests came during a storm and is more than a renewal.
	urgent bool
	// heldSince is when the oldest request came, or when the queue became urgent if that was later.
	heldSince unit.Instant
}

func (q *queue) empty() bool { return len(q.pages) == 0 }

// add appends a request, and reports whether there was room.
func (q *queue) add(r *request, body []byte, now unit.Instant) bool {
	if q.empty() {
		q.heldSince = now
	}
	filling := &q.filling
	if r.patient {
		filling = &q.fillingPatient
	}
	if full := *filling; full == nil || len(full.requests) == batchSize {
		if len(q.pages) == maxPages {
			return false
		}
		fresh := pages.Get().(*page)
		fresh.begun, fresh.patient = now, r.patient
		if full != nil { // it is likely to fill as the last did
			fresh.bodies = slices.Grow(fresh.bodies, len(full.bodies)*9/8)
		}
		q.pages, *filling = append(q.pages, fresh), fresh
	}
	p := *filling
	p.requests = append(p.requests, *r)
	if r.reporting {
		p.reports++
	}
	p.bodies = p.bodies.Append(r.sender.Device, body)
	return true
}

// take removes the pages that are wanted, and returns them as a queue of their own. It asks about the oldest first.
func (q *queue) take(wanted func(*page) bool) queue {
	taken := queue{urgent: q.urgent, heldSince: q.heldSince}
	q.pages = slices.DeleteFunc(q.pages, func(p *page) bool {
		if !wanted(p) {
			return false
		}
		taken.pages = append(taken.pages, p)
		switch p {
		case q.filling:
			q.filling = nil
		case q.fillingPatient:
			q.fillingPatient = nil
		}
		return true
	})
	if q.empty() {
		q.urgent = false
	} else {
		q.heldSince = max(q.heldSince, q.pages[0].begun)
	}
	return taken
}

// takeBatch takes up to so many pages. It takes the newest, since those are from the slowest links, and their replies
// will be slow too. Patient pages get the room that is left, in order, so that their homes can be told how long to wait.
func (q *queue) takeBatch(room int) queue {
	for _, p := range q.pages {
		if !p.patient {
			room--
		}
	}
	return q.take(func(p *page) bool {
		switch {
		case p.patient && room > 0:
			room--
			return true
		case !p.patient && room < 0:
			room++
			return false
		}
		return !p.patient
	})
}

// urgentWait returns how long the queue's oldest request has waited while urgent, or zero if it is not
// urgent. A patient request is meant to wait, so only half of its time counts. If reports is set, only pages that are mostly reports do.
func (q *queue) urgentWait(now unit.Instant, reports bool) (longest time.Duration) {
	for _, p := range q.pages {
		switch waited := now.Sub(max(q.heldSince, p.begun)); {
		case !q.urgent, reports && 2*p.reports <= len(p.requests):
		case p.patient:
			longest = max(longest, waited/2)
		default:
			return max(longest, waited)
		}
	}
	return longest
}
