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

// A batcher carries requests to one shard and sends its replies, one batch at a time.
// Whatever arrives meanwhile makes up the next. So batches grow when the shard's disks
// or the network are slow. If a batch cannot take all that waits, it takes the newest.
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

// add queues a request, unless the batcher is full. It needs the gateway's lock.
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

// longestWait returns how long the batcher has had an urgent request with no reply. It needs the gateway's lock.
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

// abandon takes the pages that have waited so long that their devices have given up on them.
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

// next takes the next batch, or says when that is due: zero if nothing waits.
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

// forward returns the shard's answers, or none.
func (l *batcher) forward(batch []*page) shard.Answers {
	cfg := &l.d.cfg
	l.forwarded = cfg.Clock.Now()
	l.bodies = l.bodies[:0]
	for _, p := range batch {
		l.bodies = append(l.bodies, p.bodies...)
	}
	// Once asked, the shard will do the work, so its answer is waited for.
	ctx, cancel := context.WithTimeout(l.d.ctx, plan.RequestLife)
	defer cancel()
	answers, err := cfg.Shards.CheckIn(ctx, l.id, l.bodies)
	if err != nil {
		return nil
	}
	return answers
}

// answer sends a batch's replies. Batchers take turns at that by whole batches. If they
// shared the cores evenly, a small shard's homes would overtake a large one's.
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
