package gateway

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// maxBatches bounds a batcher. Copies are merged, so this holds two requests from
// every device of a shard; what comes beyond it is dropped.
const maxBatches = 2*topology.ShardSize/storm.MaxBatch + 1

// A batcher carries requests to one shard and sends its replies, one batch at a time.
// Whatever arrives meanwhile makes up the next. So batches grow when anything is
// slow: the cores, the shard's disks or the network.
type batcher struct {
	d    *Gateway
	id   shard.ID
	wake chan struct{}

	// The gateway's lock guards these.
	waiting    []*batch
	serving    *batch
	spare      shard.Batch // the memory of a batch that has been served
	stormUntil unit.Instant

	// Only run uses these.
	worker  *worker
	answers []answer
	took    time.Duration // for the shard to answer the last batch
}

type batch struct {
	requests shard.Batch
	pages    []*page // of their requests
	count    int
	begun    unit.Instant
	// An urgent batch has a request that a storm is waiting for.
	urgent bool
	// heldSince is when it was begun, or became urgent.
	heldSince unit.Instant
}

// A page is as many requests as are answered at a time. Pages are used again,
// since fresh memory costs a storm more than the requests in it.
type page [batchSize]request

var pages = sync.Pool{New: func() any { return new(page) }}

func (b *batch) add(c *request, body []byte) {
	if b.count%batchSize == 0 {
		b.pages = append(b.pages, pages.Get().(*page))
	}
	b.pages[b.count/batchSize][b.count%batchSize] = *c
	b.count++
	if cap(b.requests)-len(b.requests) < checkin.MaxBody {
		b.requests = slices.Grow(b.requests, len(b.requests)+checkin.MaxBody) // append would grow it by only a quarter
	}
	b.requests = b.requests.Append(c.sender.Device, body)
}

// add queues a request, unless the batcher is full. It needs the gateway's lock.
func (l *batcher) add(c *request, body []byte, now unit.Instant) bool {
	n := len(l.waiting)
	if n == 0 || l.waiting[n-1].count == storm.MaxBatch {
		if n == maxBatches {
			return false
		}
		l.waiting = append(l.waiting, &batch{requests: l.spare, begun: now, heldSince: now})
		l.spare = nil
		l.nudge()
	}
	b := l.waiting[len(l.waiting)-1]
	b.add(c, body)

	if until := now.Add(storm.Span); c.reporting && until > l.stormUntil {
		l.stormUntil = until
		l.d.stormUntil.Store(int64(until))
	}
	if !b.urgent && !c.renewing && now < l.stormUntil {
		b.urgent = true
		b.heldSince = now
		l.nudge()
	}
	return true
}

func (l *batcher) nudge() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// longestWait returns how long the batcher has had an urgent request with no reply. It needs the gateway's lock.
func (l *batcher) longestWait(now unit.Instant) time.Duration {
	switch {
	case l.serving != nil && l.serving.urgent:
		return now.Sub(l.serving.heldSince)
	case len(l.waiting) > 0 && l.waiting[0].urgent:
		return now.Sub(l.waiting[0].heldSince)
	default:
		return 0
	}
}

func (l *batcher) run() {
	for l.d.ctx.Err() == nil {
		b, delay := l.next()
		if b != nil {
			l.answer(b, l.forward(b))
			continue
		}
		var due <-chan time.Time
		if delay > 0 {
			due = time.After(delay)
		}
		select {
		case <-l.wake:
		case <-due:
		case <-l.d.ctx.Done():
		}
	}
}

// next takes the oldest batch, or says when that is due: zero if there is none.
func (l *batcher) next() (*batch, time.Duration) {
	now, clusterTime := l.d.cfg.Clock.Now(), l.d.cfg.Shards.Time()
	beat := l.d.cfg.Shards.CommitInterval()
	l.d.mu.Lock()
	defer l.d.mu.Unlock()
	if l.serving != nil {
		l.spare = l.serving.requests[:0]
		l.serving = nil
	}
	if len(l.waiting) == 0 {
		return nil, 0
	}
	b := l.waiting[0]
	if delay := storm.ForwardDelay(clusterTime, now.Sub(b.heldSince), beat, b.urgent); delay > 0 {
		return nil, delay
	}
	l.waiting = slices.Delete(l.waiting, 0, 1)
	l.serving = b
	return b, 0
}

// forward returns the shard's answers, or none.
func (l *batcher) forward(b *batch) shard.Answers {
	cfg := &l.d.cfg
	began := cfg.Clock.Now()
	if storm.Abandons(began.Sub(b.begun), l.took) {
		return nil
	}
	// Once asked, the shard will do the work, so its answer is waited for.
	ctx, cancel := context.WithTimeout(l.d.ctx, plan.RequestLife)
	defer cancel()
	answers, err := cfg.Shards.CheckIn(ctx, l.id, b.requests)
	if err != nil {
		l.took = 0
		return nil
	}
	l.took = cfg.Clock.Now().Sub(began)
	return answers
}

// answer sends a batch's replies. Batchers take turns at that by whole batches. If they
// shared the cores evenly, a small shard's homes would overtake a large one's.
func (l *batcher) answer(b *batch, answers shard.Answers) {
	l.d.answering <- struct{}{}
	defer func() { <-l.d.answering }()
	for i, p := range b.pages {
		l.worker.catchUp()
		requests := p[:min(batchSize, b.count-i*batchSize)]
		var outcomes tally
		now := l.d.cfg.Clock.Now()
		answers = l.match(requests, answers, now)
		for _, a := range l.answers {
			if a.outcome == Answered {
				a.waited = now.Sub(b.begun)
				outcomes[l.worker.reply(a, now)]++
			} else {
				outcomes[a.outcome]++
				a.to.turnAway()
			}
		}
		l.d.counts.addAll(&outcomes)
		l.worker.flush()
		clear(requests)
		pages.Put(p)
		runtime.Gosched() // Raft must not wait for a long batch
	}
}

// match pairs requests with the first of the answers, in l.answers, and returns the rest.
func (l *batcher) match(requests []request, answers shard.Answers, now unit.Instant) shard.Answers {
	l.answers = l.answers[:0]
	l.d.mu.Lock()
	defer l.d.mu.Unlock()
	for i := range requests {
		l.d.cache.prefetch(requests[i].position)
	}
	for i := range requests {
		c := &requests[i]
		v := l.d.cache.at(c.position)
		v.land(c)
		a := answer{to: c, outcome: Unheard}
		if len(answers) > 0 {
			var verdict shard.Verdict
			verdict, a.body, answers = answers.Next()
			a.outcome = v.learn(c, verdict, a.body, now)
			a.first = verdict == shard.Accepted
			if verdict == shard.Stale && c.hasNonce {
				a.outcome = Answered
				a.body = v.restart(c)
			}
		}
		l.answers = append(l.answers, a)
	}
	return answers
}
