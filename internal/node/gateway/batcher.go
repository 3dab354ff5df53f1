package gateway

import (
	"context"
	"runtime"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A batcher forwards requests to one shard and sends the replies, one batch at a time. Requests that
// arrive meanwhile make up the next batch, so batches grow when the shard's disks or the network are
// slow. If more requests wait than a batch may hold, it takes the newest.
type batcher struct {
	gateway *Gateway
	id      shard.ID
	wake    chan struct{}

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

// add queues a request, and reports whether there was room. A report keeps the storm going for span.
// The caller holds the gateway's lock.
func (b *batcher) add(c *request, body []byte, now unit.Instant, span time.Duration) bool {
	if b.waiting.empty() {
		b.wakeUp()
	}
	if !b.waiting.add(c, body, now) {
		return false
	}
	if until := now.Add(span); c.reporting && until > b.stormUntil {
		b.stormUntil = until
		b.gateway.stormUntil.Store(int64(until))
	}
	if !b.waiting.urgent && !c.renewing && now < b.stormUntil {
		b.waiting.urgent = true
		b.waiting.heldSince = now
		b.wakeUp()
	}
	return true
}

func (b *batcher) wakeUp() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// longestWait returns how long the oldest urgent request has waited for its reply, or zero if none is
// urgent. If reports is set, only a backlog of reports counts. The caller holds the gateway's lock.
func (b *batcher) longestWait(now unit.Instant, reports bool) time.Duration {
	return max(b.serving.urgentWait(now, reports), b.waiting.urgentWait(now, reports))
}

func (b *batcher) run() {
	for b.gateway.ctx.Err() == nil {
		if abandoned := b.abandon(); len(abandoned) > 0 {
			b.answer(abandoned, nil)
		}
		batch, delay := b.next()
		if len(batch) > 0 {
			b.answer(batch, b.forward(batch))
			continue
		}
		var due <-chan time.Time
		if delay > 0 {
			due = time.After(delay)
		}
		select {
		case <-b.wake:
		case <-due:
		case <-b.gateway.ctx.Done():
		}
	}
}

// abandon removes and returns the pages that are older than plan.RequestLife (10 s). Their devices
// have given up on those requests.
func (b *batcher) abandon() []*page {
	now := b.gateway.cfg.Clock.Now()
	b.gateway.mu.Lock()
	defer b.gateway.mu.Unlock()
	stale := 0
	for stale < len(b.waiting.pages) && now.Sub(b.waiting.pages[stale].begun) >= plan.RequestLife {
		stale++
	}
	if stale == 0 {
		return nil
	}
	return b.waiting.take(0, stale).pages
}

// next returns the next batch if it is due, or else the time until it is. It returns neither if the
// queue is empty.
func (b *batcher) next() ([]*page, time.Duration) {
	now, clusterTime := b.gateway.cfg.Clock.Now(), b.gateway.cfg.Shards.Time()
	interval := b.gateway.cfg.Shards.CommitInterval()
	urgentInterval := b.gateway.describe().ForwardInterval()
	b.gateway.mu.Lock()
	defer b.gateway.mu.Unlock()
	b.serving = queue{}
	if b.waiting.empty() {
		return nil, 0
	}
	if b.waiting.urgent {
		interval = urgentInterval
	}
	held := now.Sub(max(b.waiting.heldSince, b.forwarded))
	if delay := storm.ForwardDelay(clusterTime, held, interval); delay > 0 {
		return nil, delay
	}
	limit := storm.BatchLimit(int(b.gateway.replying.Load())) / batchSize
	waiting := len(b.waiting.pages)
	b.serving = b.waiting.take(max(waiting-limit, 0), waiting)
	return b.serving.pages, 0
}

// forward sends a batch to the shard's leader and returns the answers, or nil if the call failed.
func (b *batcher) forward(batch []*page) shard.Answers {
	cfg := &b.gateway.cfg
	b.forwarded = cfg.Clock.Now()
	b.bodies = b.bodies[:0]
	for _, p := range batch {
		b.bodies = append(b.bodies, p.bodies...)
	}
	// The timeout is long, because the shard does the work whether or not the gateway waits for it.
	ctx, cancel := context.WithTimeout(b.gateway.ctx, plan.RequestLife)
	defer cancel()
	answers, err := cfg.Shards.CheckIn(ctx, b.id, b.bodies)
	if err != nil {
		return nil
	}
	return answers
}

// answer sends a batch's replies, holding one core for the whole batch. If batchers shared the cores
// evenly instead, a small shard's homes would overtake a large one's.
func (b *batcher) answer(batch []*page, answers shard.Answers) {
	b.gateway.replying.Add(1)
	defer b.gateway.replying.Add(-1)
	b.gateway.answering <- struct{}{}
	defer func() { <-b.gateway.answering }()
	for _, p := range batch {
		b.worker.drainInbox()
		var outcomes tally
		now := b.gateway.cfg.Clock.Now()
		answers = b.match(p, answers, now)
		for _, a := range b.answers {
			switch a.outcome {
			case Answered:
				a.took = now.Sub(b.forwarded)
				outcomes[b.worker.reply(a, now)]++
			case dismissed:
				outcomes[Refused]++
				b.gateway.sendPaced(a.to.returnPath, handshake.AppendNotice(nil, a.to.iv.Request()))
			default:
				outcomes[a.outcome]++
				a.to.answerNothing()
			}
		}
		b.gateway.counts.addAll(&outcomes)
		b.worker.flush()
		p.release()
		runtime.Gosched() // let Raft's goroutines run during a long batch
	}
}

// match pairs each request with the next of the answers, in b.answers. It returns the unused answers.
func (b *batcher) match(p *page, answers shard.Answers, now unit.Instant) shard.Answers {
	requests := p.requests
	b.answers = b.answers[:0]
	b.gateway.mu.Lock()
	defer b.gateway.mu.Unlock()
	for i := range requests {
		b.gateway.cache.prefetch(requests[i].position)
	}
	for i := range requests {
		c := &requests[i]
		v := b.gateway.cache.at(c.position)
		v.land(c)
		a := answer{to: c, outcome: Unheard}
		if len(answers) > 0 {
			var verdict shard.Verdict
			verdict, a.body, answers = answers.Next()
			before := leap{from: v.newest, answered: v.answered}
			a.outcome = v.learn(c, verdict, a.body, now)
			b.gateway.impersonations.noteRise(c, before, v.newest, now)
			if verdict == shard.Stale && now.Sub(p.begun) < maxProofAge {
				b.gateway.impersonations.noteRefusal(c)
			}
			a.first = verdict == shard.Accepted
			if verdict == shard.Stale && c.hasNonce {
				a.outcome = Answered
				a.body = v.restart(c)
			}
		}
		b.answers = append(b.answers, a)
	}
	return answers
}
