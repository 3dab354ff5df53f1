package door

import (
	"context"
	"slices"
	"testing"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/shard"
	"prearm/internal/unit"
)

// A bench is the clock and the shard of a lane that the test drives by hand.
type bench struct {
	*lane
	now     unit.Instant
	slow    time.Duration // to answer a batch
	devices checkin.DeviceID
}

func newBench(t *testing.T) *bench {
	b := &bench{}
	b.lane = newLane(&Door{cfg: Config{Shards: b, Clock: b}, outbox: newOutbox(), ctx: t.Context()}, 1)
	return b
}

func (b *bench) Now() unit.Instant { return b.now }
func (b *bench) Wall() time.Time   { return time.Time{} }
func (b *bench) Time() unit.UTC    { return 0 }

func (b *bench) PublicKeys(context.Context, shard.ID, []checkin.DeviceID) ([]checkin.PublicKey, error) {
	return nil, nil
}

func (b *bench) CheckIn(context.Context, shard.ID, shard.Batch, bool) (shard.Answers, error) {
	b.now = b.now.Add(b.slow)
	return nil, nil
}

// ask offers n requests like c, each from a new device, and returns the last's outcome.
func (b *bench) ask(n int, c caller) (last Outcome) {
	for range n {
		b.devices++
		c.sender.Device = b.devices
		last = b.offer(&c, nil, b.now, new(keptReply))
	}
	return last
}

// flush forwards what is due, and returns the size of each batch.
func (b *bench) flush(onBeat bool) (sizes []int) {
	for next, _ := b.next(onBeat); next != nil; next, _ = b.next(onBeat) {
		sizes = append(sizes, len(next.callers))
		b.forward(next)
	}
	return sizes
}

func TestInAStormOnlyAFewRenewalsWaitForTheBeat(t *testing.T) {
	b := newBench(t)
	renewal, ack, report := caller{renewing: true}, caller{ackOnly: true}, caller{reporting: true}
	for _, step := range []struct {
		what  string
		after time.Duration
		n     int
		like  caller
		want  []int
	}{
		{"an acknowledgement in calm", 0, 1, ack, nil},
		{"a report", 0, 1, report, []int{2}},
		{"a few renewals in the storm", time.Second, 3, renewal, nil},
		{"an acknowledgement in the storm", 0, 1, ack, []int{4}},
		{"a device with no lease in the storm", 0, 1, caller{}, []int{1}},
		{"an acknowledgement after the storm", stormFor, 1, ack, nil},
		{"a crowd of renewals", 0, crowd, renewal, []int{crowd + 1}},
	} {
		b.now = b.now.Add(step.after)
		b.ask(step.n, step.like)
		if got := b.flush(false); !slices.Equal(got, step.want) {
			t.Errorf("%s: forwarded batches of %v at once, want %v", step.what, got, step.want)
		}
	}
}

func TestBatchesGrowWhileTheShardIsSlow(t *testing.T) {
	b := newBench(t)
	for _, c := range []struct {
		slow time.Duration
		want int
	}{{slowAnswer, 2 * quickBatch}, {time.Second, largestBatch}, {slowAnswer - 1, quickBatch}} {
		b.slow = c.slow
		b.ask(1, caller{})
		b.flush(true)
		b.ask(c.want+1, caller{})
		if got := b.flush(true); !slices.Equal(got, []int{c.want, 1}) {
			t.Errorf("after an answer that took %v: batches of %v, want %d and 1", c.slow, got, c.want)
		}
	}
}

func TestALaneIsBounded(t *testing.T) {
	b := newBench(t)
	if got := b.ask(maxWaiting, caller{}); got != underway {
		t.Fatalf("request %d is %v", maxWaiting, got)
	}
	if got := b.ask(quickBatch, caller{}); got != Overflow {
		t.Error("a full lane took another batch")
	}
}
