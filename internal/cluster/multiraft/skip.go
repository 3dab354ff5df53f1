package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A skip is the way out for a group whose replicas cannot apply an entry. It is a
// record in the group's own log, so it needs no other group, and every replica
// meets it, however late. It leaves out the entry and those queued behind it,
// none of which was confirmed: their proposers were told to try again.

// A span is the part of a log between two indexes.
type span struct{ from, to uint64 }

func (s span) covers(index uint64) bool { return s.from <= index && index < s.to }

// Skip has a halted group leave out the entry at an index, if this node holds its
// leader. Any error but [ErrNotLeader] is a [Refusal], which says why it must not.
func (h *Host) Skip(id GroupID, index uint64) error {
	rep := h.Replica(id)
	if rep == nil || !rep.enter() {
		return ErrNotLeader
	}
	defer rep.work.Done()
	err := rep.proposeSkip(index)
	if err != nil && !errors.Is(err, ErrNotLeader) {
		return Refusal(err.Error())
	}
	return err
}

func (rep *Replica) proposeSkip(index uint64) error {
	if rep.acquire(rep.ctx, rep.skipping) != nil {
		return ErrNotLeader
	}
	defer func() { <-rep.skipping }()
	lead, halt := rep.leadership.Load(), rep.halted.Load()
	switch {
	case rep.isSkipped(index):
		return nil
	case lead == nil:
		return ErrNotLeader
	case halt == nil && lead.isReady() && !lead.resigned():
		return fmt.Errorf("%v has a leader that applies its entries, so there is nothing to skip", rep.id)
	case halt == nil || !lead.replaceable.Load():
		return ErrNotLeader // it is about to halt, or to be replaced
	case halt.Index != index:
		return fmt.Errorf("%v is halted at entry %d, not %d: see prearm status", rep.id, halt.Index, index)
	}
	if err := rep.checkUnconfirmed(index); err != nil {
		return err
	}
	if err := rep.holdMajority(lead, index); err != nil {
		return err
	}
	if rep.host.InForce(rep.id) {
		return rep.release(lead, fmt.Errorf("entry %d of %v, or one behind it, was applied before a restart and is in force, so it cannot be skipped: "+
			"install a version that can apply it, or see --drop-from in prearm recover", index, rep.id))
	}
	_, err := rep.proposeRecord(lead, record{skip, index}).Wait()
	return err
}

// checkUnconfirmed looks for proof that no entry from an index on was confirmed.
// A leader answers only once it has applied an entry that it proposed for that
// answer, so the proof is a resignation from each term that has such an entry.
func (rep *Replica) checkUnconfirmed(from uint64) error {
	var served, resigned []uint64 // terms
	for index, last := from, rep.store.Last().Index; index <= last; index++ {
		entry, err := rep.entry(index)
		if err != nil {
			return ErrNotLeader // only another leader cuts this part of the log
		}
		if len(entry.Data) > 0 && !isRecord(entry.Data) {
			served = slices.Compact(append(served, entry.Term))
		}
		if r, _ := recordIn(entry); r.kind == resignation && r.number <= from {
			resigned = append(resigned, entry.Term)
		}
	}
	for _, term := range served {
		if !slices.Contains(resigned, term) {
			return fmt.Errorf("the leader of term %d may have applied entry %d of %v and confirmed it, so it cannot be skipped: "+
				"install a version that can apply it, or see --drop-from in prearm recover", term, from, rep.id)
		}
	}
	return nil
}

// carryOutSkip builds the machine again without the skipped entries, since the
// one that failed may have changed it in part. The caller holds rep.applying.
func (rep *Replica) carryOutSkip(skipped span) {
	rep.mu.Lock()
	rep.skipped = append(rep.skipped, skipped)
	maps.DeleteFunc(rep.skipsAhead, func(s span, _ uint64) bool { return s.to <= skipped.to })
	rep.mu.Unlock()
	rep.log.Warn("the operator has skipped log entries, none of which was confirmed", "from", skipped.from, "to", skipped.to)
	if rep.store.SnapshotPosition().Index >= skipped.from {
		rep.comparison.appliedSkipped.Store(true)
		rep.stepAside(skipped.from, "its snapshot includes an entry that has been skipped")
		return
	}
	at, err := rep.rewind(skipped)
	if err != nil {
		return // the disk has failed, and the replica is silent
	}
	rep.replay(at.Index + 1)
	rep.growth.overdue.Store(true) // so that a restart does not meet the entry again
}

// rewind removes the history of skipped entries, if this replica did apply any, and goes back to its snapshot.
func (rep *Replica) rewind(skipped span) (position, error) {
	if err := rep.store.RemoveHistory(skipped.from-1, skipped.to); err != nil {
		return position{}, err
	}
	return rep.replaceMachine()
}

func (rep *Replica) isSkipped(index uint64) bool {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	return slices.ContainsFunc(rep.skipped, func(s span) bool { return s.covers(index) })
}

// A replica that is catching up, or replaying its own log, meets an entry before the record that skips
// it. Trying the entry might leave a goroutine spinning for good, or publish effects that no rewind
// takes back. So the replica looks ahead, and halts at an entry that a record in its log skips.

const skipAsked = "the operator has asked to skip it"

// watchForSkip notes an entry that is in the log, or about to be, if it is a skip or a hold.
func (rep *Replica) watchForSkip(entry *logEntry) {
	if r, _ := recordIn(entry); r.kind == skip || r.kind == hold {
		rep.mu.Lock()
		defer rep.mu.Unlock()
		rep.skipsAhead[span{r.number, entry.Index}] = entry.Term
	}
}

// isSkippedAhead reports whether the log holds a record, committed or not, that skips or holds an entry.
func (rep *Replica) isSkippedAhead(index uint64) bool {
	var records []position
	rep.mu.Lock()
	for s, term := range rep.skipsAhead {
		if s.covers(index) {
			records = append(records, position{Term: term, Index: s.to})
		}
	}
	rep.mu.Unlock()
	return slices.ContainsFunc(records, rep.store.Holds)
}

// resumeIfNotSkipped ends a halt that only a hold or a skip kept up, once that has ended or
// been overwritten. The caller holds rep.applying.
func (rep *Replica) resumeIfNotSkipped() {
	h, late := rep.halted.Load(), rep.finished
	finished := late != nil && late.halt == h
	if h == nil || !finished && h.Cause != skipAsked || rep.isSkippedAhead(h.Index) || !rep.halted.CompareAndSwap(h, nil) {
		return
	}
	next := h.Index
	if finished {
		rep.finished = nil
		rep.finishApply(late.entry, late.applyResult)
		next++
	}
	rep.replay(next)
}
