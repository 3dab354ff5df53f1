package gateway

import (
	"runtime"
	"slices"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// A batcher gathers the requests for one shard, which is sent one batch at a time. Requests that
// arrive meanwhile make up the next batch, so batches grow when the shard's disks or the network are
// slow. If more requests wait than a batch may hold, [queue.takeBatch] chooses.
type batcher struct {
	gateway *Gateway
	id      shard.ID

	// The gateway's lock guards these.
	waiting   queue
	serving   queue        // the batch that is being forwarded or answered
	forwarded unit.Instant // when the last batch left

	// These belong to whoever is serving the batch.
	bodies  shard.Batch
	answers shard.Answers
}

// add queues a request, and reports whether there was room. The caller holds the gateway's lock.
func (b *batcher) add(c *request, body []byte, now unit.Instant, node *storm.Node) bool {
	if b.waiting.empty() {
		b.gateway.wakeForwarder()
	}
	if !b.waiting.add(c, body, now) {
		return false
	}
	if c.reporting {
		b.gateway.progress.Queued(node, now)
	}
	if (c.reporting || c.patient) && b.gateway.surge.Add(node, now) {
		b.gateway.stormUntil.Store(int64(b.gateway.surge.Until))
	}
	if !b.waiting.urgent && !c.renewing && now < b.gateway.surge.Until {
		b.waiting.urgent = true
		b.waiting.heldSince = now
		b.gateway.wakeForwarder()
	}
	return true
}

// longestWait returns how long the oldest urgent request has waited for its reply, or zero if none is
// urgent. If reports is set, only a backlog of reports counts. The caller holds the gateway's lock.
func (b *batcher) longestWait(now unit.Instant, reports bool) time.Duration {
	return max(b.serving.urgentWait(now, reports), b.waiting.urgentWait(now, reports))
}

// abandon begins to serve the pages that are older than a request's life, and reports whether there
// are any. Their devices have given up on those requests. The caller holds the gateway's lock.
func (b *batcher) abandon(at beat) bool {
	stale := func(p *page) bool { return at.now.Sub(p.begun) >= at.life }
	if stale(b.waiting.pages[0]) {
		b.serving = b.waiting.take(stale)
	}
	return !b.serving.empty()
}

// begin begins to serve the next batch if it is due, or else returns the time until it is. The caller holds the gateway's lock.
func (b *batcher) begin(at beat) time.Duration {
	interval := at.calm
	if b.waiting.urgent {
		interval = at.urgent
	}
	held := at.now.Sub(max(b.waiting.heldSince, b.forwarded))
	if delay := storm.ForwardDelay(at.clusterTime, held, interval); delay > 0 {
		return delay
	}
	b.serving, b.forwarded = b.waiting.takeBatch(at.pages), at.now
	return 0
}

// parcel returns the batch that is being served.
func (b *batcher) parcel() shard.Parcel {
	size := 0
	for _, p := range b.serving.pages {
		size += len(p.bodies)
	}
	b.bodies = slices.Grow(b.bodies[:0], size)
	for _, p := range b.serving.pages {
		b.bodies = append(b.bodies, p.bodies...)
	}
	return shard.Parcel{Shard: b.id, Batch: b.bodies}
}

// answerPage queues the replies to a page's requests. It returns the unused answers.
func (w *worker) answerPage(p *page, answers shard.Answers, forwarded unit.Instant) shard.Answers {
	var outcomes tally
	now := w.gateway.cfg.Clock.Now()
	answers = w.match(p, answers, now)
	for i, a := range w.answers {
		if ahead := i + keysAhead; ahead < len(w.answers) {
			keyMemory.Fetch(&w.answers[ahead].to.key)
		}
		switch a.outcome {
		case Answered:
			a.took = now.Sub(forwarded)
			outcomes[w.reply(a, now)]++
		case dismissed:
			outcomes[Refused]++
			w.gateway.sendPaced(a.to.returnPath, handshake.AppendNotice(nil, a.to.iv.Request()))
		default:
			outcomes[a.outcome]++
			a.to.answerNothing()
		}
	}
	w.gateway.counts.addAll(&outcomes)
	if len(w.out) >= batchSize/2 {
		w.flush()
		runtime.Gosched() // let Raft's goroutines run during a long batch
		w.drainInbox()
	}
	return answers
}

// match pairs each request with the next of the answers, in w.answers. It returns the unused answers.
func (w *worker) match(p *page, answers shard.Answers, now unit.Instant) shard.Answers {
	requests := p.requests
	w.answers = w.answers[:0]
	w.begin()
	w.gateway.mu.Lock()
	defer w.gateway.mu.Unlock()
	counted := storm.Answers{Reports: p.reports}
	for i := range requests {
		w.gateway.cache.prefetch(requests[i].position)
		switch c := &requests[i]; {
		case c.reporting && c.iv.Attempt() == 0:
			counted.Unrepeated++
		case c.acknowledging && !c.reporting:
			counted.Acknowledgements++
		}
	}
	w.gateway.notePackets(&w.node, len(requests), now)
	w.gateway.crowd.Add(counted.Reports+counted.Acknowledgements, w.node.Cores, now)
	w.gateway.crowdedUntil.Store(int64(w.gateway.crowd.Until))
	w.gateway.progress.Answered(&w.node, counted, now)
	w.gateway.perReport.Store(int64(w.gateway.progress.PerReport()))
	ackDelay := w.gateway.progress.AckDelay(&w.node, now)
	longestResend := max(ackDelay, w.node.ResendDelay(0))
	stormLeft, roundTrip := w.gateway.progress.Booked(now), w.gateway.cfg.RoundTrip()
	if now < w.gateway.surge.Until {
		stormLeft = max(stormLeft, w.gateway.progress.Left(&w.node, now))
	}
	for i := range requests {
		c := &requests[i]
		v := w.gateway.cache.at(c.position)
		v.land(c)
		a := answer{to: c, outcome: Unheard, ackDelay: ackDelay, stormLeft: stormLeft}
		if len(answers) > 0 {
			var verdict shard.Verdict
			verdict, a.body, answers = answers.Next()
			before := leap{from: v.newest, answered: v.answered}
			a.outcome = v.learn(c, verdict, a.body, now)
			w.gateway.impersonations.noteRise(c, before, v.newest, now)
			if verdict == shard.Stale && now.Sub(p.begun) < maxProofAge {
				w.gateway.impersonations.noteRefusal(c)
			}
			a.first = verdict == shard.Accepted
			if a.outcome == Answered && c.reporting && v.unhurried && !w.slow {
				a.hold = w.gateway.progress.Hold(&w.node, roundTrip, now)
			}
			if a.first && c.reporting { // if the shard had seen it, another gateway has answered it, or it is a replay
				w.awaitAcknowledgement(c, v, longestResend, now.Add(a.hold))
			}
			if verdict == shard.Stale && c.hasNonce {
				a.outcome = Answered
				a.body = v.restart(c)
			}
		}
		w.answers = append(w.answers, a)
	}
	return answers
}
