package door

import (
	"context"
	"slices"

	"prearm/internal/unit"
)

// fewBatches of replies are enough to keep the clerks that answer busy.
const fewBatches = 4

// answered is a caller with the body of its shard's reply.
type answered struct {
	*caller
	body []byte
	// repeated is set if the door has the body from an earlier time.
	repeated bool
	// first is set if the shard had not seen the request before.
	first bool
}

// An outbox holds replies until the network can take them. Those to
// acknowledgements go first. A device then queues once in a storm, not twice,
// and can tell soon that its acknowledgement was lost. The measurements are in
// journal/acknowledgements-first.md.
type outbox struct {
	first, rest *backlog[answered]
}

func newOutbox() outbox { return outbox{newBacklog[answered](), newBacklog[answered]()} }

// put takes over replies, and says how many others it dropped to make room.
func (o outbox) put(replies []answered, now unit.Instant) (dropped int) {
	// A copy waits with the rest, since anyone can replay a request.
	split := 0
	for i, a := range replies {
		if a.ackOnly && !a.repeated {
			replies[i], replies[split] = replies[split], a
			split++
		}
	}
	return post(o.first, replies[:split], now) + post(o.rest, replies[split:], now)
}

func post(to *backlog[answered], replies []answered, now unit.Instant) (dropped int) {
	for batch := range slices.Chunk(replies, batchSize) {
		for _, a := range to.put(batch, now) {
			a.turnAway()
			dropped++
		}
	}
	return dropped
}

// piledUp reports whether more than a few batches wait.
func (o outbox) piledUp() bool { return len(o.first.ready)+len(o.rest.ready) > fewBatches }

// poll returns the backlog to take from next, or nil if both are empty.
func (o outbox) poll() *backlog[answered] {
	for _, b := range [...]*backlog[answered]{o.first, o.rest} {
		select {
		case <-b.ready:
			return b
		default:
		}
	}
	return nil
}

// await is poll, but returns nil only once ctx ends.
func (o outbox) await(ctx context.Context) *backlog[answered] {
	if b := o.poll(); b != nil {
		return b
	}
	select {
	case <-o.first.ready:
		return o.first
	case <-o.rest.ready:
		return o.rest
	case <-ctx.Done():
		return nil
	}
}
