package multiraft

import (
	"context"
	"fmt"
	"maps"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// The leader cannot apply the entry, but others may, and a slow one can finish at any moment. What three
// seats have applied must not be skipped: they can put its effects in force, and leave too few with a
// right state. So a skip takes two records. The first, a hold, stops each seat that has it from applying
// the entry. The skip follows, in the same term, only once three seats have said that they are held.
// A hold ends when a skip, a release or an entry of a later term is committed, since no skip can then follow it.

const methodHeld = "replica.held"

// holdMajority returns once three seats are sure not to apply an entry. If it fails, it releases them.
func (rep *Replica) holdMajority(lead *leadership, index uint64) error {
	result, err := rep.proposeRecord(lead, record{hold, index}).Wait()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(lead.ctx, holdTimeout)
	defer cancel()
	held, answers := span{index, result.(uint64)}, make(chan bool, topology.Voters)
	for seat := range topology.Voters {
		rep.work.Go(func() { answers <- rep.awaitHeld(ctx, seat, held, lead.term) })
	}
	seats := 0
	for range topology.Voters {
		if <-answers {
			seats++
		}
		if seats > maxFaults {
			return nil
		}
	}
	return rep.release(lead, fmt.Errorf("only %d seats of %v say that they have not applied entry %d, and a skip takes three: "+
		"it may have been merely slow, so see prearm status", seats, rep.id, index))
}

// release ends a hold, and returns the reason for that.
func (rep *Replica) release(lead *leadership, reason error) error {
	if _, err := rep.proposeRecord(lead, record{kind: release}).Wait(); err != nil {
		return err
	}
	return reason
}

// awaitHeld asks a seat until it is held, or ctx ends.
func (rep *Replica) awaitHeld(ctx context.Context, seat int, held span, term uint64) bool {
	ask := func(b []byte) []byte { return wire.Uint(wire.Uint(wire.Uint(b, held.from), held.to), term) }
	for again := true; again; again = clock.Sleep(ctx, probeInterval) {
		var err error
		if seat == rep.seat {
			err = rep.checkHeld(ctx, held, term)
		} else {
			_, err = rep.call(ctx, seat, methodHeld, ask)
		}
		if err == nil {
			return true
		}
	}
	return false
}

func (rep *Replica) serveHeld(ctx context.Context, _ int, r *wire.Reader) ([]byte, error) {
	held, term := span{r.Uint(), r.Uint()}, r.Uint()
	if err := r.End(); err != nil {
		return nil, err
	}
	return nil, rep.checkHeld(ctx, held, term)
}

// checkHeld fails unless the replica has the hold in its log, and has applied none of its entries.
func (rep *Replica) checkHeld(ctx context.Context, held span, term uint64) error {
	if err := rep.acquire(ctx, rep.applying); err != nil { // so that no attempt is about to be published
		return err
	}
	defer func() { <-rep.applying }()
	applied := max(rep.lastApplied().Index, rep.store.SnapshotPosition().Index)
	if applied >= held.from || !rep.store.Holds(position{Term: term, Index: held.to}) {
		return fmt.Errorf("the seat is not held before entry %d", held.from)
	}
	return nil
}

// endHolds forgets the holds that a committed entry ends. A skip ends its own, as it is carried out.
func (rep *Replica) endHolds(entry *logEntry, r record) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	maps.DeleteFunc(rep.skipsAhead, func(s span, term uint64) bool {
		return s.to < entry.Index && (r.kind == release || term < entry.Term)
	})
}
