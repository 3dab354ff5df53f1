package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A follower that needs entries which the leader has cut is refilled: it is sent the
// history that it lacks, and then the snapshot, both in parts.

var errPartMissing = errors.New("an earlier part of the snapshot is missing")

// beginRefill refills a seat, unless that is under way. The caller holds the consensus lock.
func (rep *Replica) beginRefill(seat int) {
	lead := rep.leadership.Load()
	if lead == nil || lead.followers[seat].refilling {
		return
	}
	lead.followers[seat].refilling = true
	rep.work.Go(func() {
		answer, _ := rep.refill(lead, seat) // a failure reads as a refusal, and a roll call leads to another try
		rep.drive(func(node raftNode) {
			lead.followers[seat].refilling = false
			rep.takeReply(node, outgoing{rep: rep, lead: lead, seat: seat, appendRequest: appendRequest{term: lead.term}, empty: true}, answer)
			if lead.ctx.Err() == nil {
				node.ReportSnapshot(raftID(seat), raft.SnapshotFailure) // which is ignored if the answer has caught it up
			}
		})
	})
}

func (rep *Replica) refill(lead *leadership, seat int) (answer appendReply, err error) {
	snapshot, err := rep.store.OpenSnapshot()
	if err != nil {
		return answer, err
	}
	defer snapshot.Close()
	at := snapshot.At
	if !rep.awaitCheck(lead, at.Index) {
		return answer, ErrNotLeader
	}
	if err := rep.sendHistory(lead.ctx, seat, at.Index); err != nil {
		return answer, err
	}
	room := make([]byte, min(snapshot.Size, max(rep.host.limits.part, 1)))
	for sent := 0; ; sent += len(room) {
		left := snapshot.Size - sent
		part := snapshotPart{term: lead.term, at: at, offset: sent, data: room[:min(left, len(room))], last: left <= len(room)}
		if _, err := io.ReadFull(snapshot, part.data); err != nil {
			return answer, err
		}
		reply, err := rep.call(lead.ctx, seat, methodInstall, part.append)
		if err != nil {
			return answer, err
		}
		if part.last {
			return decodeAppendReply(reply)
		}
	}
}

// awaitCheck returns once this leader's state and history have been compared with the others', at an
// index or later. It reports false if the leadership ends first. Otherwise a leader that is wrong could fill two
// empty seats, and the three would outvote the two that are right.
//
// A comparison takes a commit. So if the group cannot commit without the seats that wait, as after
// an accepted loss, it is enough that no comparison has gone against this replica.
func (rep *Replica) awaitCheck(lead *leadership, index uint64) bool {
	c := &rep.comparison
	var asked time.Time
	for c.checked.Load() < index {
		if c.disputed.Load() <= c.checked.Load() && !rep.canCommit(lead) {
			break
		}
		if _, ready := rep.Leading(); ready && time.Since(asked) > 2*hashPolls*hashPollInterval {
			asked = time.Now()
			rep.proposeComparison()
		}
		if !clock.Sleep(lead.ctx, probeInterval) {
			return false
		}
	}
	return true
}

// canCommit reports whether a majority can take entries without being sent a snapshot.
func (rep *Replica) canCommit(lead *leadership) bool {
	s := rep.elector.surveyPeers(censusTimeout, func(survey) bool { return false })
	rep.consensus.mu.Lock()
	defer rep.consensus.mu.Unlock()
	able := 0
	for seat, a := range s.answers {
		if a != nil && a.passedCensus && !lead.followers[seat].refilling {
			able++
		}
	}
	return able > maxFaults
}

func (rep *Replica) serveInstall(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	part := readSnapshotPart(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if err := rep.acquire(ctx, rep.following); err != nil {
		return nil, err
	}
	defer func() { <-rep.following }()
	answer := rep.follow(from, appendRequest{term: part.term})
	if answer.outcome != accepted {
		return nil, errNotReady
	}
	if err := rep.arriving.take(rep.store, part); err != nil || !part.last {
		return nil, err
	}
	defer rep.arriving.end()
	if held, err := rep.historyHeld(); err != nil {
		return nil, err
	} else if held < part.at.Index {
		return nil, fmt.Errorf("history is held only to entry %d of %d", held, part.at.Index)
	}
	answer.match.Index = part.at.Index
	return answer.append(nil), rep.install(from, part.at, rep.arriving.draft)
}

// An arrival is as much of a leader's snapshot as has come.
type arrival struct {
	term  uint64
	at    position
	draft *raftstore.Draft // nil if none is under way
}

func (a *arrival) take(store *raftstore.Store, part snapshotPart) error {
	if part.offset == 0 {
		a.end()
		draft, err := store.NewDraft()
		if err != nil {
			return err
		}
		*a = arrival{part.term, part.at, draft}
	}
	if a.draft == nil || part.term != a.term || part.at != a.at || part.offset != a.draft.Len() {
		return errPartMissing
	}
	_, err := a.draft.Write(part.data)
	return err
}

func (a *arrival) end() {
	a.draft.Discard()
	*a = arrival{}
}

// install brings the replica up to a leader's snapshot, and returns once that is on disk. A log that reaches so far is kept.
func (rep *Replica) install(from int, at position, draft *raftstore.Draft) error {
	if err := rep.acquire(rep.ctx, rep.applying); err != nil {
		return err
	}
	defer func() { <-rep.applying }()
	needed := at.Index > rep.consensus.commit.Load() && !rep.store.Holds(at)
	if needed {
		if err := rep.store.SaveSnapshot(at, draft); err != nil {
			return err
		}
	}
	// The term may have risen meanwhile. The snapshot is committed, so it holds in that one too.
	if rep.drive(func(node raftNode) {
		node.step(from, raftpb.MsgSnap, rep.term(), &raftpb.Message{Snapshot: snapshotAt(at)})
	}) == nil {
		return errNotReady
	}
	if needed {
		if err := rep.restore(); err != nil {
			return err
		}
	}
	return rep.store.Log.Unsynced().Wait(rep.ctx)
}
