package multiraft

import (
	"fmt"
	"time"
)

// A replica whose machine fails on an entry, or takes too long over it, halts. It
// applies nothing more and campaigns only as a last resort, but it still copies the log
// and votes, so a replica that can apply the entry will lead. If none can, the
// group waits for a mended program or for a skip. The node's other groups go on.

// A Halt says which entry a replica cannot apply, and why.
type Halt struct {
	Index uint64 `json:"index"`
	Cause string `json:"cause"`
	// Running, unless zero, is how long the machine has been at work on the entry. It may yet finish.
	Running time.Duration `json:"running,omitempty"`

	haltedAt uint64 // a tick
}

// asOf returns the halt as it is at a tick.
func (h *Halt) asOf(now uint64) *Halt {
	if h == nil || h.Running == 0 {
		return h
	}
	return &Halt{Index: h.Index, Cause: h.Cause, Running: h.Running + time.Duration(now-h.haltedAt)*probeInterval}
}

func (rep *Replica) halt(index uint64, cause error) {
	rep.halted.Store(&Halt{Index: index, Cause: cause.Error()})
	rep.log.Error("cannot apply a log entry; this seat has halted, and the node's other groups go on",
		"index", index, "cause", cause.Error(), "remedy", "see prearm status")
	rep.resign(index)
}

// haltMeanwhile is halt for an entry that is overdue. The machine that runs it is more often at fault than the entry.
func (rep *Replica) haltMeanwhile(index uint64) *Halt {
	h := &Halt{Index: index, Cause: fmt.Sprint("applying it has not finished in ", applyTimeout), Running: applyTimeout, haltedAt: rep.host.ticks.Load()}
	rep.halted.Store(h)
	rep.log.Warn("a log entry is slow to apply; this seat waits for it, and leaves the leading to another", "index", index)
	rep.resign(index)
	return h
}

// resign ends a leader's service for the rest of its term, and says so in the
// log. That record is the proof that a skip needs: see checkUnconfirmed.
func (rep *Replica) resign(index uint64) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	rep.resignLocked(index)
}

// resignIfHalted is for a replica that has just been elected. It looks and resigns under
// one lock. Otherwise a slow entry could finish in between and later ones be
// confirmed, and the resignation would then deny them.
func (rep *Replica) resignIfHalted() {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	if h := rep.halted.Load(); h != nil {
		rep.resignLocked(h.Index)
	}
}

func (rep *Replica) resignLocked(index uint64) {
	lead := rep.leadership.Load()
	if lead == nil || lead.resigned() {
		return
	}
	lead.resignedAt.Store(index)
	rep.failPending()
	rep.work.Go(func() {
		// A successor could overwrite the record, so none is invited until it is committed.
		_, _ = rep.proposeRecord(lead, record{resignation, index}).Wait()
		lead.replaceable.Store(true)
		rep.host.announce()
	})
}

// replaceable reports whether the replica leads, has resigned, and waits for a successor.
func (rep *Replica) replaceable() bool {
	lead := rep.leadership.Load()
	return lead != nil && lead.replaceable.Load()
}

// A lateResult is what came of a slow entry, after the replica had halted at it.
type lateResult struct {
	halt  *Halt
	entry *logEntry
	applyResult
}

// resumeAfter ends a halt if the entry turns out to have been merely slow.
func (rep *Replica) resumeAfter(h *Halt, entry *logEntry, done <-chan applyResult) {
	var late applyResult
	select {
	case late = <-done:
	case <-rep.ctx.Done():
		return
	}
	if rep.acquire(rep.ctx, rep.applying) != nil {
		return
	}
	defer func() { <-rep.applying }()
	if rep.halted.Load() == h { // or else that machine has been replaced
		rep.log.Warn("a slow log entry has finished", "index", entry.Index)
		rep.finished = &lateResult{h, entry, late}
		rep.resumeIfNotSkipped()
	}
}

// replay applies the committed entries from an index on. The caller holds rep.applying.
func (rep *Replica) replay(from uint64) {
	for index := from; index <= rep.delivered && rep.halted.Load() == nil && rep.ctx.Err() == nil; index++ {
		if entry, err := rep.entry(index); err != nil {
			rep.halt(index, err)
		} else if len(entry.Data) > 0 {
			rep.applyEntry(entry)
		}
	}
}
