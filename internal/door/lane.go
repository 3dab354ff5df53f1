package door

import (
	"context"
	"slices"
	"sync"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/plan"
	"prearm/internal/shard"
	"prearm/internal/unit"
)

const (
	// maxBatch is the most requests in one call to a shard.
	maxBatch = 4096
	// maxBatches bounds a lane. Copies are merged, so this holds a request from
	// every device of a shard; what comes beyond it is dropped.
	maxBatches = 2 * shard.Size / maxBatch

	// In calm a lane forwards on the shard's beat. A report, or a crowd of
	// requests within one beat, is the sign of a storm: for stormFor after it the
	// lane forwards as fast as the shard answers.
	crowd    = 512
	stormFor = 2 * time.Second

	// patience is how long a request may wait to be forwarded, beyond the time
	// that the shard took over the batch before.
	patience = 3 * time.Second
)

// A lane carries requests to one shard, one batch at a time. Whatever arrives
// meanwhile makes up the next.
type lane struct {
	d    *Door
	id   shard.ID
	wake chan struct{}
	took time.Duration // to answer the last batch

	mu         sync.Mutex
	positions  map[checkin.DeviceID]int32
	visitors   []visitor
	waiting    []*batch
	stormUntil unit.Instant
}

type batch struct {
	requests  shard.Batch
	callers   []caller
	positions []int32 // of the callers' visitors
	begun     unit.Instant
}

func newLane(d *Door, id shard.ID) *lane {
	return &lane{d: d, id: id, wake: make(chan struct{}, 1), positions: map[checkin.DeviceID]int32{}}
}

// offer queues a request if it is admitted. If it is Repeated, the reply that it
// got is copied to before.
func (l *lane) offer(c *caller, body []byte, now unit.Instant, before *keptReply) Outcome {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, known := l.positions[c.sender.Device]
	if !known {
		i = int32(len(l.visitors))
		l.positions[c.sender.Device], l.visitors = i, append(l.visitors, visitor{})
	}
	v := &l.visitors[i]
	if outcome := v.admit(c, now); outcome != underway {
		*before = v.reply
		return outcome
	}
	b := l.openBatch(now)
	if b == nil {
		v.land(c)
		return Overflow
	}
	b.requests = b.requests.Append(c.sender.Device, c.sender.Generation, body)
	b.callers, b.positions = append(b.callers, *c), append(b.positions, i)

	calm := now >= l.stormUntil
	if (c.reporting || len(b.callers) >= crowd) && now.Add(stormFor) > l.stormUntil {
		l.stormUntil = now.Add(stormFor)
		l.d.stormUntil.Store(int64(l.stormUntil))
	}
	if len(b.callers) == 1 || calm && now < l.stormUntil {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	return underway
}

func (l *lane) openBatch(now unit.Instant) *batch {
	n := len(l.waiting)
	switch {
	case n > 0 && len(l.waiting[n-1].callers) < maxBatch:
		return l.waiting[n-1]
	case n == maxBatches:
		return nil
	}
	l.waiting = append(l.waiting, &batch{begun: now})
	return l.waiting[n]
}

func (l *lane) run() {
	var onBeat <-chan time.Time
	for {
		due := false
		select {
		case <-l.wake:
		case <-onBeat:
			due, onBeat = true, nil
		case <-l.d.ctx.Done():
			return
		}
		for {
			b, urgent, more := l.next(due)
			if b == nil {
				if more && onBeat == nil {
					onBeat = time.After(shard.UntilBeat(l.d.cfg.Shards.Time()))
				}
				break
			}
			l.forward(b, urgent)
			due = false
		}
	}
}

// next takes the oldest batch if it is time to, and says whether any is left.
func (l *lane) next(due bool) (b *batch, urgent, more bool) {
	now := l.d.cfg.Clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	urgent = now < l.stormUntil
	if len(l.waiting) > 0 && (due || urgent || now.Sub(l.waiting[0].begun) >= shard.Beat) {
		b = l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	return b, urgent, len(l.waiting) > 0
}

func (l *lane) forward(b *batch, urgent bool) {
	cfg := &l.d.cfg
	// A batch that has waited too long is dropped unasked. Its devices have gone
	// to other doors, and serving it would only delay those that have not.
	var answers shard.Answers
	if now := cfg.Clock.Now(); now.Sub(b.begun) < patience+l.took {
		// Once asked, the shard will do the work, so its answer is waited for.
		ctx, cancel := context.WithTimeout(l.d.ctx, plan.RequestLife)
		heard, err := cfg.Shards.CheckIn(ctx, l.id, b.requests, urgent)
		if l.took = 0; err == nil {
			answers, l.took = heard, cfg.Clock.Now().Sub(now)
		}
		cancel()
	}
	l.d.post(l.match(b, answers))
}

// match pairs a batch with its answers, and returns the replies to send.
func (l *lane) match(b *batch, answers shard.Answers) []answered {
	var outcomes tally
	var quiet, fresh int
	now := l.d.cfg.Clock.Now()
	replies := make([]answered, 0, len(b.callers))

	l.mu.Lock()
	for i := range b.callers {
		c, v, outcome := &b.callers[i], &l.visitors[b.positions[i]], Unheard
		v.land(c)
		if len(answers) > 0 {
			verdict, body, rest := answers.Next()
			if outcome, answers = v.learn(c, verdict, body, now), rest; outcome == Answered {
				replies = append(replies, answered{caller: c, body: body})
			}
			if verdict == shard.Accepted {
				if fresh++; c.quiet {
					quiet++
				}
			}
		}
		if outcome != Answered {
			outcomes[outcome]++
			c.turnAway()
		}
	}
	l.mu.Unlock()

	l.d.counts.addAll(&outcomes)
	if now.Sub(b.begun) <= patience {
		l.d.cfg.Shards.Vouch(now, quiet, fresh)
	}
	return replies
}
