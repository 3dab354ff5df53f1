package multiraft

import (
	"cmp"
	"context"
	"errors"

	"prearm/protocol/wire"
)

var errNoSeat = errors.New("this node holds no such seat")

// serve routes one kind of message to the replica that it is for. See checkFence.
func (h *Host) serve(method string, handle func(rep *Replica, ctx context.Context, from int, r *wire.Reader) ([]byte, error)) {
	h.Mesh.Handle(method, func(ctx context.Context, node NodeID, req []byte) ([]byte, error) {
		r := wire.NewReader(req)
		e, theirs := readAddress(&r), readLineup(&r)
		if r.Failed() {
			return nil, errNoSeat
		}
		if err := h.checkLineup(method, theirs); err != nil {
			return nil, err
		}
		caller := member{node, theirs[e.from].generation}
		rep, err := h.admit(method, e, caller)
		if err != nil {
			return nil, err
		}
		defer rep.work.Done()
		// Those four change no log, and a replica that was given up needs them to be emptied.
		if method != methodPledge && method != methodClaim {
			if err := rep.checkLoss(ctx, e.loss); err != nil && method != methodPeerStatus && method != methodHash {
				return nil, err
			}
		}
		reply, err := handle(rep, ctx, e.from, &r)
		if err == nil {
			err = cmp.Or(rep.checkCaller(method, e.from, caller), h.checkLineup(method, theirs))
		}
		return reply, err
	})
}

// admit returns the replica that a node's message is for. The caller must call its work.Done.
func (h *Host) admit(method string, e address, caller member) (*Replica, error) {
	rep := h.Replica(e.group)
	if rep == nil || rep.birth != e.birth || rep.seat != e.to || e.from == e.to {
		return nil, errNoSeat
	}
	if err := rep.checkCaller(method, e.from, caller); err != nil {
		return nil, err
	}
	if !rep.enter() {
		return nil, errNoSeat
	}
	return rep, nil
}

// acquire takes a lock that is a channel, so that the wait can be cancelled. The caller unlocks by receiving from it.
func (rep *Replica) acquire(ctx context.Context, lock chan struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-rep.ctx.Done():
		return context.Cause(rep.ctx)
	}
}
