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
	// quickBatch is the most requests in one call to a quick shard. For each
	// slowAnswer that the last call took, a batch may be that much larger again,
	// up to largestBatch: a slow sync costs the same whatever it holds.
	quickBatch   = 4096
	slowAnswer   = 150 * time.Millisecond
	largestBatch = 4 * quickBatch
	// maxWaiting bounds a lane. Copies are merged, so this holds a request from
	// every device of a shard; what comes beyond it is dropped.
	maxWaiting = 2 * shard.Size

	// In calm a lane forwards on the shard's beat. A report, or a crowd of
	// requests within one beat, is the sign of a storm: for stormFor after it the
	// lane forwards as fast as the shard answers, unless it has only a few renewals.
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

	mu         sync.Mutex
	positions  map[checkin.DeviceID]int32
	visitors   []visitor
	waiting    []*batch
	stormUntil unit.Instant
	took       time.Duration // to answer the last batch; only run changes it
}

type batch struct {
	requests  shard.Batch
	callers   []caller
	positions []int32 // of the callers' visitors
	begun     unit.Instant
	urgent    bool // it does not wait for the beat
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
		if outcome == Repeated || outcome == outdated {
			*before = v.replyTo(c)
		}
		return outcome
	}
	b := l.openBatch(now)
	if b == nil {
		v.land(c)
		return Overflow
	}
	b.requests = b.requests.Append(c.sender.Device, body)
	b.callers, b.positions = append(b.callers, *c), append(b.positions, i)

	crowded := len(b.callers) >= crowd
	if (c.reporting || crowded) && now.Add(stormFor) > l.stormUntil {
		l.stormUntil = now.Add(stormFor)
		l.d.stormUntil.Store(int64(l.stormUntil))
	}
	hurries := !b.urgent && now < l.stormUntil && (crowded || !c.renewing)
	b.urgent = b.urgent || hurries
	if len(b.callers) == 1 || hurries {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	return underway
}

func (l *lane) openBatch(now unit.Instant) *batch {
	n, full := len(l.waiting), min(quickBatch*int(1+l.took/slowAnswer), largestBatch)
	if n > 0 && len(l.waiting[n-1].callers) < full {
		return l.waiting[n-1]
	}
	waiting := 0
	for _, b := range l.waiting {
		waiting += len(b.callers)
	}
	if waiting >= maxWaiting {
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
			b, more := l.next(due)
			if b == nil {
				if more && onBeat == nil {
					onBeat = time.After(shard.UntilBeat(l.d.cfg.Shards.Time()))
				}
				break
			}
			l.forward(b)
			due = false
		}
	}
}

// next takes the oldest batch if it is time to, and says whether any is left.
func (l *lane) next(due bool) (b *batch, more bool) {
	now := l.d.cfg.Clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 && (due || l.waiting[0].urgent || now.Sub(l.waiting[0].begun) >= shard.Beat) {
		b = l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	return b, len(l.waiting) > 0
}

func (l *lane) forward(b *batch) {
	cfg := &l.d.cfg
	// A batch that has waited too long is dropped unasked. Its devices have gone
	// to other doors, and serving it would only delay those that have not.
	var answers shard.Answers
	if now := cfg.Clock.Now(); now.Sub(b.begun) < patience+l.took {
		// Once asked, the shard will do the work, so its answer is waited for.
		ctx, cancel := context.WithTimeout(l.d.ctx, plan.RequestLife)
		heard, err := cfg.Shards.CheckIn(ctx, l.id, b.requests, b.urgent)
		cancel()
		l.mu.Lock()
		if l.took = 0; err == nil {
			answers, l.took = heard, cfg.Clock.Now().Sub(now)
		}
		l.mu.Unlock()
	}
	l.d.post(l.match(b, answers))
}

// match pairs a batch with its answers, and returns the replies to send.
func (l *lane) match(b *batch, answers shard.Answers) []answered {
	var outcomes tally
	now := l.d.cfg.Clock.Now()
	replies := make([]answered, 0, len(b.callers))

	l.mu.Lock()
	for i := range b.callers {
		c, v, outcome := &b.callers[i], &l.visitors[b.positions[i]], Unheard
		v.land(c)
		if len(answers) > 0 {
			verdict, body, rest := answers.Next()
			answers = rest
			outcome = v.learn(c, verdict, body, now)
			if verdict == shard.Stale && c.hasNonce {
				outcome, body = Answered, v.restart(c, nil)
			}
			if outcome == Answered {
				replies = append(replies, answered{caller: c, body: body, first: verdict == shard.Accepted})
			}
		}
		if outcome != Answered {
			outcomes[outcome]++
			c.turnAway()
		}
	}
	l.mu.Unlock()

	l.d.counts.addAll(&outcomes)
	return replies
}
