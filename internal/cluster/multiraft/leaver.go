package multiraft

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// This is the leaver's side of a move. See heir.go.

const (
	methodInherit = "replica.inherit"
	methodConsent = "replica.consent"
)

// What an heir asks for.
const (
	wantPromise = iota
	wantHistory // after an index
	wantEstate  // from an offset
	wantDisk    // the same, with no promise that the leaver has forgotten nothing
)

type heirsRequest struct {
	group                 GroupID
	move, run, want, from uint64
}

func (h *Host) callHeirsMethod(ctx context.Context, leaver NodeID, q heirsRequest) ([]byte, error) {
	if !h.reaches(leaver) {
		return nil, errNotReady
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout+transferTime(h.limits.part))
	defer cancel()
	return h.Mesh.Call(ctx, leaver, methodInherit, wire.Uint(wire.Uint(wire.Fixed(wire.Uint(wire.Uint(nil, q.group), q.move), q.run), q.want), q.from))
}

// An estate is all that a leaver remembers, but for its history.
type estate struct {
	loss     raftstore.Loss
	required position      // by its own barrier
	log      appendRequest // its term, and the entries after its snapshot
	snapshot []byte
	whole    bool
}

// encode adds a checksum, since the parts of a disk may come from two runs of the leaver.
func (e estate) encode() []byte {
	return raftstore.WithChecksum(wire.Flags(wire.Bytes(e.log.append(e.required.Append(e.loss.Append(nil))), e.snapshot), e.whole))
}

func decodeEstate(b []byte) (estate, error) {
	b, err := raftstore.Verify(b)
	if err != nil {
		return estate{}, err
	}
	r := wire.NewReader(b)
	e := estate{raftstore.ReadLoss(&r), raftstore.ReadPosition(&r), readAppendRequest(&r), r.Bytes(), false}
	r.Flags(&e.whole)
	return e, r.End()
}

// A will is a leaver's part in a move.
type will struct {
	promise atomic.Pointer[heirsRequest] // names the move, and the run that is to inherit
	// left says that the seat has passed to another. This run never takes part again, whatever the topology comes to say.
	left   atomic.Bool
	estate []byte // encoded, once it has been asked for; rep.following guards it
}

func (h *Host) serveHeir(ctx context.Context, node NodeID, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	q := heirsRequest{readGroup(&r), r.Uint(), r.Fixed(), r.UpTo(wantDisk), r.Uint()}
	layout, rep := h.Topology(), h.Replica(q.group)
	move := layout.SeatMove(q.group)
	if r.End() != nil || uint64(move.ID) != q.move || move.Heir != node || move.Leaver != h.self || rep == nil || rep.birth != layout.Births[q.group] || rep.ctx.Err() != nil || !rep.enter() {
		return nil, errNoSeat
	}
	defer rep.work.Done()
	switch through := rep.store.SnapshotPosition().Index; {
	case q.want == wantPromise:
		return wire.Flags(wire.Uint(nil, through), rep.promiseEstate(q)), nil
	case q.want == wantHistory && rep.store.Shelf != nil && !rep.comparison.outvoted.Load():
		p, err := rep.nextChunk(min(q.from, through), through)
		return p.append(nil), err
	case q.want >= wantEstate && layout.Seats(q.group)[rep.seat] == node:
		return rep.giveEstate(ctx, q)
	}
	return nil, errNotReady
}

// promiseEstate reports whether the estate is promised, which it is to the first run that asks once the other four know of the move.
func (rep *Replica) promiseEstate(q heirsRequest) bool {
	if rep.will.left.Load() || rep.seats()[rep.seat] != rep.host.self { // the asker may have served, and been wiped
		return false
	}
	old := rep.will.promise.Load()
	if old != nil && old.move == q.move {
		return true
	}
	if !rep.CaughtUp() {
		return false
	}
	s := rep.elector.surveyPeers(censusTimeout, func(survey) bool { return false })
	unaware := func(a *peerStatus) bool { return a == nil || a.move != q.move }
	return !slices.ContainsFunc(s.answers[:], unaware) && rep.will.promise.CompareAndSwap(old, &q)
}

// giveEstate stops the replica for good, and returns a part of its estate, or nothing if the asker is to have none.
func (rep *Replica) giveEstate(ctx context.Context, q heirsRequest) ([]byte, error) {
	w := &rep.will
	w.left.Store(true)
	rep.dropNote()
	p := w.promise.Load()
	// A pledge would bind an heir that took no census, which could not take it back.
	entitled := q.want == wantDisk || p != nil && p.move == q.move && p.run == q.run && rep.bond.Load() == nil && !rep.inDoubt()
	if !entitled || rep.halted.Load() != nil || rep.store.Last().Index == 0 {
		return nil, nil
	}
	if err := rep.acquire(ctx, rep.following); err != nil {
		return nil, err
	}
	defer func() { <-rep.following }()
	if w.estate == nil {
		at, state, err := rep.store.ReadSnapshot()
		if err != nil {
			return nil, err
		}
		entries, err := raftLog{rep.store}.Entries(at.Index+1, rep.store.Last().Index+1, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		log := appendRequest{term: rep.term(), after: at, entries: entries}
		w.estate = estate{rep.store.Loss(), cmp.Or(rep.elector.barrier.Load(), new(voteBarrier)).last, log, state, rep.store.Whole()}.encode()
	}
	return rep.host.limits.partOf(w.estate, int(min(q.from, uint64(len(w.estate))))).append(nil), nil
}

// isLeaving reports whether anyone who answered knows the asker to be the leaver of a move, other than the given one.
func (s survey) isLeaving(self NodeID, but int) bool {
	return slices.ContainsFunc(s.answers[:], func(a *peerStatus) bool { return a != nil && a.leaver == self && a.move != uint64(but) })
}

// heirConsents reports whether this is a leaver in its census, whose heir says that it has not taken the seat.
// It must be asked before the peers are, so that they know of all that an earlier run of the heir did.
func (rep *Replica) heirConsents(move topology.SeatMove) bool {
	if rep.started() || move.Leaver != rep.host.self || !rep.host.reaches(move.Heir) {
		return false
	}
	ctx, cancel := context.WithTimeout(rep.ctx, callTimeout)
	defer cancel()
	_, err := rep.host.Mesh.Call(ctx, move.Heir, methodConsent, wire.Uint(wire.Uint(nil, rep.id), move.ID))
	return err == nil
}

// holdLeaver returns why a replica that has restarted while its seat was moving may not take it up again, or nil. The
// heir may have the seat, and only one process may. A group that has a leader can wait for the move to be called off.
// One that has none may be the very group that must do that.
func (e *elector) holdLeaver(s survey, move topology.SeatMove, consent bool, d Decision) *waitReason {
	h := e.rep.host
	switch {
	case e.rep.started() || !s.isLeaving(h.self, 0):
		return nil
	case s.hasCurrentLeader() || s.isLeaving(h.self, move.ID) || s.answers[s.self].seats[s.self] != h.self:
		return &waitReason{reason: "it has restarted while its seat was moving, and waits for that move to end"}
	case consent:
		return nil
	case (slices.Contains(d.Stopped, move.Heir) || h.isRemoved(move.Heir)) && s.answered() == maxFaults+1: // no majority without it
		s.answers[s.self].whole = false // the seat's newest disk may be the heir's
		return nil
	}
	return &waitReason{"it has restarted while its seat was moving, and the node that was to take it may have done so; " +
		"start that node, or declare it stopped", []NodeID{move.Heir}}
}

// missesHeir reports whether the replica is a leaver that could not get consent, if it restarted now.
func (rep *Replica) missesHeir() bool {
	move := rep.host.Topology().SeatMove(rep.id)
	return move.Leaver == rep.host.self && !rep.host.reaches(move.Heir)
}

// checkLeavers empties, at every tick, any replica that has left its seat and is given it again: by a
// later move, if its node missed the time between, or by an accepted loss that has undone this one.
func (h *Host) checkLeavers() {
	for _, rep := range h.openReplicas() {
		if rep.will.left.Load() && rep.ctx.Err() == nil && isWanted(h.Topology(), rep) {
			rep.silence(errors.New("it had given up this seat, and is being emptied"))
			h.work.Go(func() { h.Refill(rep.id) })
		}
	}
}

func isWanted(layout topology.Topology, rep *Replica) bool {
	return layout.Seats(rep.id)[rep.seat] == rep.host.self || layout.SeatMove(rep.id).Heir == rep.host.self
}
