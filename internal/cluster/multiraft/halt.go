package multiraft

import (
	"fmt"

	"github.com/hashicorp/raft"
)

// A seat whose machine fails on an entry, or takes too long over it, halts. It
// applies nothing more and stands for no election, but it still copies the log
// and votes, so a seat that can apply the entry will lead. If none can, the
// group waits for a mended program or for a skip. The node's other groups go on.

// A Halt says which entry a seat cannot apply, and why.
type Halt struct {
	Index uint64 `json:"index"`
	Cause string `json:"cause"`
}

// Remedy says what an operator can do about a halt in the given group.
func (h Halt) Remedy(group GroupID) string {
	return fmt.Sprintf("If the group has a leader, upgrade or restart the halted nodes. If it has none, install a version "+
		"that can apply the entry, or leave it out with: prearm cluster skip %v %d", group, h.Index)
}

func (g *Replica) halt(index uint64, cause error) *Halt {
	h := &Halt{Index: index, Cause: cause.Error()}
	g.halted.Store(h)
	g.log.Error("cannot apply a log entry; this seat has halted, and the node's other groups go on",
		"index", index, "cause", h.Cause, "remedy", h.Remedy(g.id))
	g.resign(index)
	return h
}

// resign ends a leader's service for the rest of its term, and says so in the
// log. That record is the proof that a skip needs: see checkUnconfirmed.
func (g *Replica) resign(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.reign.Load()
	if r == nil || r.resignedAt.Load() != 0 {
		return
	}
	r.resignedAt.Store(index)
	g.failPending()
	g.work.Go(func() {
		// A successor could overwrite the record, so none is invited until it is committed.
		_, _ = g.proposeRecord(r, record{resignation, index}).Wait()
		r.replaceable.Store(true)
		g.host.announce()
	})
}

// replaceable reports whether the seat leads, has resigned, and waits for a successor.
func (g *Replica) replaceable() bool {
	r := g.reign.Load()
	return r != nil && r.replaceable.Load()
}

// resumeAfter ends a halt if the entry turns out to have been merely slow.
func (g *Replica) resumeAfter(h *Halt, entry *raft.Log, done <-chan attempt) {
	var late attempt
	select {
	case late = <-done:
	case <-g.ctx.Done():
		return
	}
	if g.hold(g.ctx, g.applying) != nil {
		return
	}
	defer func() { <-g.applying }()
	if !g.halted.CompareAndSwap(h, nil) {
		return // that machine has been replaced
	}
	g.log.Warn("a slow log entry has finished", "index", entry.Index)
	g.conclude(entry, late)
	g.replay(entry.Index + 1)
}

// replay applies the committed entries from an index on. The caller holds g.applying.
func (g *Replica) replay(from uint64) {
	for index := from; index <= g.delivered && g.halted.Load() == nil && g.ctx.Err() == nil; index++ {
		entry := new(raft.Log)
		if err := g.store.log.GetLog(index, entry); err != nil {
			g.halt(index, err)
		} else if entry.Type == raft.LogCommand {
			g.step(entry)
		}
	}
}
