package multiraft

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
)

// logGrowth is how much log a restart would have to replay.
type logGrowth struct {
	bytes, entries atomic.Uint64
	recent         atomic.Uint64 // bytes since Host.proposeComparisons last looked
	overdue        atomic.Bool   // a snapshot is wanted, whatever the size

	checks atomic.Uint64 // calls of due

	seen uint64 // bytes, when due was last called
	// pace is the most bytes that have lately come between two checks. It forgets a storm in about ten seconds.
	pace uint64
	// sinceBurst counts the checks in a row at which the log was much longer than that pace would have made it.
	sinceBurst int
}

func (g *logGrowth) add(size int) {
	g.bytes.Add(uint64(size))
	g.recent.Add(uint64(size))
	g.entries.Add(1)
}

func (g *logGrowth) reset() {
	g.bytes.Store(0)
	g.entries.Store(0)
	g.checks.Store(0)
	g.overdue.Store(false)
}

// due reports whether to take a snapshot now. In a storm it would only add to the wait, so it is put off
// until the log is four times the limit. Once a burst of entries has passed, one is taken early, so that a restart need
// not replay them. Taking one holds up a replica's machine, so each seat has a limit and a delay of its own.
func (g *logGrowth) due(l limits, seat int, crowded bool) bool {
	bytes := g.bytes.Load()
	grown := bytes - min(g.seen, bytes)
	g.seen, g.pace = bytes, max(grown, g.pace*3/4)
	storm := crowded || grown > l.logBytes/64
	if steady := g.pace * g.checks.Add(1); storm || bytes < steady+l.logBytes/4 {
		g.sinceBurst = 0
	} else {
		g.sinceBurst++
	}
	full := max(float64(bytes)/float64(l.logBytes), float64(g.entries.Load())/float64(l.logEntries))
	return g.overdue.Load() || full >= 4 || full >= 1+float64(seat)/8 && !storm || g.sinceBurst > seat
}

// runSnapshots takes the node's snapshots, one at a time.
func (h *Host) runSnapshots() {
	for clock.Sleep(h.ctx, snapshotCheckInterval) {
		taken := false
		for _, rep := range h.openReplicas() {
			if rep.growth.due(h.limits, rep.seat, h.Crowded()) && !taken && rep.halted.Load() == nil && rep.enter() {
				_ = rep.takeSnapshot() // a failure of the disk has stopped the node, and any other can wait
				taken = true
				rep.work.Done()
			}
		}
	}
}

// takeSnapshot saves the machine's state, and cuts the log.
func (rep *Replica) takeSnapshot() error {
	draft, err := rep.store.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	at, err := rep.writeState(draft)
	// A silenced replica skips entries and writes, so its draft is not what the index says.
	if err := cmp.Or(context.Cause(rep.ctx), err); err != nil {
		return err
	}
	if err := rep.store.SaveSnapshot(at, draft); err != nil {
		return err
	}
	rep.drive(func(raftNode) { // so that the log does not change under the library
		last := rep.store.Log.Last().Index
		rep.store.Log.Cut(min(at.Index, last-min(last, rep.host.limits.trailing)))
	})
	return nil
}

// snapshotPatience is how long, in all, a machine is held for a disk that is slow to take its snapshot.
// The rest then waits in memory, so that entries do not.
const snapshotPatience = 100 * time.Millisecond

// writeState streams the machine's state to a draft. A write that fails silences the replica.
func (rep *Replica) writeState(draft *raftstore.Draft) (at position, err error) {
	var waited time.Duration
	var late [][]byte
	take := func(piece []byte) {
		if waited >= snapshotPatience {
			late = append(late, slices.Clone(piece))
			return
		}
		began := time.Now()
		_ = rep.watch("saving a snapshot", true, func() error {
			_, err := draft.Write(piece)
			return err
		})
		waited += time.Since(began)
	}
	err = Read(rep.ctx, rep, func(m Machine) {
		defer rep.timeSnapshot()()
		if streamed, ok := m.(Streamed); ok {
			streamed.Stream(take)
		} else {
			late = append(late, m.Snapshot())
		}
		at = rep.lastApplied()
		rep.growth.reset()
	})
	for i := 0; i < len(late) && err == nil; i++ {
		_, err = draft.Write(late[i])
	}
	return at, err
}
