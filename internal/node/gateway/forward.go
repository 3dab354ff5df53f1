package gateway

import (
	"context"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/protocol/unit"
)

// A beat is what decides whether a batch is due, and how large it may be.
type beat struct {
	now          unit.Instant
	clusterTime  unit.UTC
	calm, urgent time.Duration
	life         time.Duration // of a request
	pages        int
}

// forward sends all the batches that are due together, so that each node gets one call for the shards that it leads.
func (g *Gateway) forward() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-g.wake:
		case <-timer.C:
		case <-g.ctx.Done():
			return
		}
		due, abandoned, delay := g.takeDue()
		if len(due) > 0 {
			g.tasks.Go(func() { g.send(due) })
		}
		if len(abandoned) > 0 {
			g.tasks.Go(func() { g.answer(abandoned) })
		}
		if delay > 0 {
			timer.Reset(delay)
		}
	}
}

func (g *Gateway) wakeForwarder() { signal(g.wake) }

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// takeDue returns the batchers that have begun to serve a batch, those whose batch is too old to be
// sent, and the time until the next is due, if any waits.
func (g *Gateway) takeDue() (due, abandoned []*batcher, soonest time.Duration) {
	node := g.describe()
	at := beat{
		now: g.cfg.Clock.Now(), clusterTime: g.cfg.Shards.Time(),
		calm: g.cfg.Shards.CommitInterval(), urgent: node.ForwardInterval(), life: node.RequestLife(),
		pages: storm.BatchLimit(int(g.replying.Load())) / batchSize,
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range g.batchers {
		if b.waiting.empty() || !b.serving.empty() {
			continue
		}
		if b.abandon(at) {
			abandoned = append(abandoned, b)
		} else if delay := b.begin(at); delay == 0 {
			due = append(due, b)
		} else if soonest == 0 || delay < soonest {
			soonest = delay
		}
	}
	return due, abandoned, soonest
}

// send forwards the batchers' batches, and answers each as its shard does.
func (g *Gateway) send(due []*batcher) {
	parcels, byShard := make([]shard.Parcel, len(due)), make(map[shard.ID]*batcher, len(due))
	for i, b := range due {
		parcels[i], byShard[b.id] = b.parcel(), b
	}
	// The timeout is long, because a shard does the work whether or not the gateway waits for it.
	ctx, cancel := context.WithTimeout(g.ctx, g.describe().RequestLife())
	defer cancel()
	g.cfg.Shards.CheckIn(ctx, parcels, func(done []shard.Parcel) {
		answered := make([]*batcher, len(done))
		for i, p := range done {
			answered[i] = byShard[p.Shard]
			answered[i].answers = p.Answers
		}
		g.answer(answered)
	})
}

// answer sends the replies to some batches, and lets their batchers go on. It holds one core for them all.
// If batches shared the cores evenly instead, a small shard's homes would overtake a large one's.
func (g *Gateway) answer(answered []*batcher) {
	g.replying.Add(1)
	w := <-g.answering
	for _, b := range answered {
		for _, p := range b.serving.pages {
			b.answers = w.answerPage(p, b.answers, b.forwarded)
		}
		b.answers = nil
	}
	w.flush()
	g.answering <- w
	g.replying.Add(-1)

	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range answered {
		for _, p := range b.serving.pages {
			p.release()
		}
		b.serving = queue{}
	}
	g.wakeForwarder()
}
