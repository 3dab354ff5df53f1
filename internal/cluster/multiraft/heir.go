package multiraft

import (
	"context"
	"errors"
	"slices"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A seat's new holder could come in by a census, like an emptied disk. But that takes three peers, so a group
// that lost two nodes meanwhile would stop. So the heir of a [topology.SeatMove] takes over the leaver's memory.
//
//  1. It copies the leaver's history, while the leaver still serves.
//  2. Once the other four know of the move, a leaver that restarts hears of it in its census, and must ask the heir's consent.
//     The leaver then promises its estate to one run of the heir, and only after that does the seat pass.
//  3. The leaver, which has now stopped for good, gives that run its vote, snapshot and log.
//
// So one process at a time has the seat, and none has forgotten anything (promise 6). A leaver or an
// heir that restarts breaks the chain. The heir then copies the leaver's disk and takes a census, as if the seat had
// merely restarted. journal/seats.md has the argument.

// inherit returns the barrier of an heir that has taken over from the leaver.
// It returns nil once the replica may take a census in place of that, or is closed.
func (e *elector) inherit() *voteBarrier {
	rep := e.rep
	for again := true; again; again = clock.Sleep(rep.ctx, censusRetryDelay) {
		layout := rep.host.Topology()
		switch move, holds := layout.SeatMove(rep.id), layout.Seats(rep.id)[rep.seat] == rep.host.self; {
		case holds && (move.Heir != rep.host.self || rep.store.HasSucceeded(move.ID)):
			return nil
		case move.Heir != rep.host.self: // it is about to be dropped
		case !holds:
			e.waiting.Store(&waitReason{reason: "it is copying the history from the seat's holder"})
			if rep.preparedFor.Load() != int64(move.ID) && rep.prepare(move) {
				rep.preparedFor.Store(int64(move.ID))
			}
		default:
			e.waiting.Store(&waitReason{"it is taking over from the seat's last holder", []NodeID{move.Leaver}})
			if barrier, err := rep.takeOver(move); err == nil || e.isShutOut(move.Leaver) {
				return barrier
			}
		}
	}
	return nil
}

// isShutOut reports whether a leaver that does not answer can do no more: it is not running, or the other holders take
// this node for the seat's. Of one that has been removed, and so cannot be declared stopped, only those that run must.
func (e *elector) isShutOut(leaver NodeID) bool {
	stopped := e.decision().Stopped
	if slices.Contains(stopped, leaver) {
		return true
	}
	if !e.rep.host.isRemoved(leaver) {
		stopped = nil
	}
	return len(e.surveyPeers(censusTimeout, func(survey) bool { return false }).silent(stopped)) == 0
}

// noteSuccession is called before a replica takes part. A move can stay open for as long as
// a node is down, and an heir that restarts meanwhile must not wait for its leaver again.
func (rep *Replica) noteSuccession() error {
	if move := rep.host.Topology().SeatMove(rep.id); move.Heir == rep.host.self && !rep.store.HasSucceeded(move.ID) {
		return rep.store.MarkSucceeded(move.ID)
	}
	return nil
}

// serveConsent tells a leaver that has restarted that this heir has not taken the seat. It can
// then do so only by stopping that new run, or by seeing it shut out. So it needs a new promise.
func (h *Host) serveConsent(_ context.Context, node NodeID, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	id, asked := readGroup(&r), r.Uint()
	layout, rep := h.Topology(), h.Replica(id)
	move := layout.SeatMove(id)
	if r.End() != nil || uint64(move.ID) != asked || move.Heir != h.self || layout.Seats(id)[move.Seat] != node || rep == nil || rep.elector.quiet() {
		return nil, errNotReady
	}
	rep.preparedFor.Store(0)
	rep.elector.decided.Store(nil) // which may say that the leaver is stopped
	return nil, nil
}

func (rep *Replica) askLeaver(move topology.SeatMove, q heirsRequest) (wire.Reader, error) {
	q.group, q.move, q.run = rep.id, uint64(move.ID), rep.elector.run
	reply, err := rep.host.callHeirsMethod(rep.ctx, move.Leaver, q)
	return wire.NewReader(reply), err
}

// prepare copies the history so far, and reports whether the seat may then pass.
func (rep *Replica) prepare(move topology.SeatMove) (ready bool) {
	r, err := rep.askLeaver(move, heirsRequest{want: wantPromise})
	through := r.Uint()
	r.Flags(&ready)
	return err == nil && r.End() == nil && rep.copyHistory(move, through) == nil && ready && rep.store.MarkHeir(move.ID) == nil
}

func (rep *Replica) copyHistory(move topology.SeatMove, through uint64) error {
	for {
		held, err := rep.historyHeld()
		if err != nil || held >= through {
			return err
		}
		r, err := rep.askLeaver(move, heirsRequest{want: wantHistory, from: held})
		p := readChunk(&r)
		if p.after > held || p.through <= held {
			r.Fail()
		}
		if err := errors.Join(err, r.End()); err != nil {
			return err
		}
		if err := rep.saveHistoryInTurn(rep.ctx, p); err != nil {
			return err
		}
	}
}

// takeOver fetches the leaver's estate. It returns nil, and no error, if the leaver has stopped and has none for this run.
func (rep *Replica) takeOver(move topology.SeatMove) (*voteBarrier, error) {
	barrier, err := rep.fetch(move, wantEstate)
	// A wiped heir may have served. It stays empty, so that a census counts it among the lost disks.
	if barrier == nil && err == nil && rep.store.IsUnusedHeir(move.ID) {
		_, err = rep.fetch(move, wantDisk)
	}
	return barrier, err
}

// fetch adopts what the leaver gives, if anything.
func (rep *Replica) fetch(move topology.SeatMove, want uint64) (*voteBarrier, error) {
	var whole []byte
	for part := (snapshotPart{}); !part.last; whole = append(whole, part.data...) {
		r, err := rep.askLeaver(move, heirsRequest{want: want, from: uint64(len(whole))})
		if err != nil || r.Len() == 0 {
			return nil, err
		}
		if part = readSnapshotPart(&r); r.End() != nil {
			return nil, r.End()
		}
	}
	e, err := decodeEstate(whole)
	used := rep.store.Last().Index != 0 && !rep.store.IsUnusedHeir(move.ID)
	if err != nil || used || e.log.after.Before(rep.store.SnapshotPosition()) || rep.store.Loss().Number > e.loss.Number {
		return nil, err
	}
	if err := rep.copyHistory(move, e.log.after.Index); err != nil {
		return nil, err
	}
	if err := rep.adopt(e); err != nil {
		return nil, err
	}
	return &voteBarrier{e.log.term, raftstore.Later(e.required, rep.store.Last())}, nil
}

// adopt saves an estate. Of the leaver's vote only the term is needed, since the barrier bars any other vote in it.
func (rep *Replica) adopt(e estate) error {
	if err := rep.acquire(rep.ctx, rep.applying); err != nil { // as hearOfLoss does
		return err
	}
	defer func() { <-rep.applying }()
	if held, err := rep.historyHeld(); err != nil || held < e.log.after.Index { // word of a loss has cut it
		return errors.Join(err, errNotReady)
	}
	if e.loss.Number > rep.store.Loss().Number {
		if err := rep.store.SaveLoss(e.loss, e.log.after.Index); err != nil {
			return err
		}
	}
	if err := rep.store.SaveState(e.log.after, e.snapshot); err != nil {
		return err
	}
	rep.store.Log.Reset(e.log.after)
	rep.appendToLog(e.log.entries)
	if err := rep.store.Log.Unsynced().Wait(rep.ctx); err != nil {
		return err
	}
	if err := rep.store.SetWhole(e.whole); err != nil {
		return err
	}
	if e.log.term > rep.term() { // it comes last, since it shows that the copy is complete
		rep.store.Log.SetVote(raftstore.Vote{Term: e.log.term})
	}
	return rep.store.Log.Unsynced().Wait(rep.ctx)
}
