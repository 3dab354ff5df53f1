package gateway

import (
	"context"
	"runtime"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A batcher forwards requests to one shard and sends the replies, one batch at a time. Requests that
// arrive meanwhile make up the next batch, so batches grow when the shard's disks or the network are
// slow. If more requests wait than a batch may hold, it takes the newest.
type batcher struct {
	d    *Gateway
	id   shard.ID
	wake chan struct{}

	// The gateway's lock guards these.
	waiting    queue
	serving    queue // the batch that is being forwarded or answered
	stormUntil unit.Instant

	// Only run uses these.
	worker    *worker
	bodies    shard.Batch
	answers   []answer
	forwarded unit.Instant // when the last batch left
}

// add queues a request, and reports whether there was room. The caller holds the gateway's lock.
func (l *batcher) add(c *request, body []byte, now unit.Instant) bool {
	if l.waiting.empty() {
		l.nudge()
	}
	if !l.waiting.add(c, body, now) {
		return false
	}
	if until := now.Add(storm.Span); c.reporting && until > l.stormUntil {
		l.stormUntil = until
		l.d.stormUntil.Store(int64(until))
	}
	if !l.waiting.urgent && !c.renewing && now < l.stormUntil {
		l.waiting.urgent = true
		l.waiting.heldSince = now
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

// longestWait returns how long the oldest urgent request has waited for its reply, or zero if none is
// urgent. The caller holds the gateway's lock.
func (l *batcher) longestWait(now unit.Instant) time.Duration {
	return max(l.serving.urgentWait(now), l.waiting.urgentWait(now))
}

func (l *batcher) run() {
	for l.d.ctx.Err() == nil {
		if abandoned := l.abandon(); len(abandoned) > 0 {
			l.answer(abandoned, nil)
		}
		batch, delay := l.next()
		if len(batch) > 0 {
			l.answer(batch, l.forward(batch))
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

// abandon removes and returns the pages that are older than plan.RequestLife (10 s). Their devices
// have given up on those requests.
func (l *batcher) abandon() []*page {
	now := l.d.cfg.Clock.Now()
	l.d.mu.Lock()
	defer l.d.mu.Unlock()
	stale := 0
	for stale < len(l.waiting.pages) && now.Sub(l.waiting.pages[stale].begun) >= plan.RequestLife {
		stale++
	}
	if stale == 0 {
		return nil
	}
	return l.waiting.take(0, stale).pages
}

// next returns the next batch if it is due, or else the time until it is. It returns neither if the
// queue is empty.
func (l *batcher) next() ([]*page, time.Duration) {
	now, clusterTime := l.d.cfg.Clock.Now(), l.d.cfg.Shards.Time()
	interval := l.d.cfg.Shards.CommitInterval()
	urgentInterval := l.d.describe(l.d.cfg.Topology()).ForwardInterval()
	l.d.mu.Lock()
	defer l.d.mu.Unlock()
	l.serving = queue{}
	if l.waiting.empty() {
		return nil, 0
	}
	if l.waiting.urgent {
		interval = urgentInterval
	}
	held := now.Sub(max(l.waiting.heldSince, l.forwarded))
	if delay := storm.ForwardDelay(clusterTime, held, interval); delay > 0 {
		return nil, delay
	}
	limit := storm.BatchLimit(int(l.d.replying.Load())) / batchSize
	waiting := len(l.waiting.pages)
	l.serving = l.waiting.take(max(waiting-limit, 0), waiting)
	return l.serving.pages, 0
}

// forward sends a batch to the shard's leader and returns the answers, or nil if the call failed.
func (l *batcher) forward(batch []*page) shard.Answers {
	cfg := &l.d.cfg
	l.forwarded = cfg.Clock.Now()
	l.bodies = l.bodies[:0]
	for _, p := range batch {
		l.bodies = append(l.bodies, p.bodies...)
	}
	// The timeout is long, because the shard does the work whether or not the gateway waits for it.
	ctx, cancel := context.WithTimeout(l.d.ctx, plan.RequestLife)
	defer cancel()
	answers, err := cfg.Shards.CheckIn(ctx, l.id, l.bodies)
	if err != nil {
		return nil
	}
	return answers
}

// answer sends a batch's replies, holding one core for the whole batch. If batchers shared the cores
// evenly instead, a small shard's homes would overtake a large one's.
func (l *batcher) answer(batch []*page, answers shard.Answers) {
	l.d.replying.Add(1)
	defer l.d.replying.Add(-1)
	l.d.answering <- struct{}{}
	defer func() { <-l.d.answering }()
	for _, p := range batch {
		l.worker.catchUp()
		var outcomes tally
		now := l.d.cfg.Clock.Now()
		answers = l.match(p.requests, answers, now)
		for _, a := range l.answers {
			if a.outcome == Answered {
				a.took = now.Sub(l.forwarded)
				outcomes[l.worker.reply(a, now)]++
			} else {
				outcomes[a.outcome]++
				a.to.turnAway()
			}
		}
		l.d.counts.addAll(&outcomes)
		l.worker.flush()
		p.release()
		runtime.Gosched() // let Raft's goroutines run during a long batch
	}
}

// match pairs each request with the next of the answers, in l.answers. It returns the unused answers.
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
