package multiraft

import (
	"cmp"
	"context"
	"errors"
	"time"

	"prearm/api/topology"
)

// The calls between replicas.
const (
	methodAppend     = "replica.append"
	methodVote       = "replica.vote"
	methodTakeOver   = "replica.takeover"
	methodInstall    = "replica.install"
	methodHistory    = "replica.history"
	methodPeerStatus = "replica.status"
)

var (
	errFenced   = errors.New("the seat is held by another node")
	errNotReady = errors.New("the seat is not taking part yet")
	errShunned  = errors.New("the seat has pledged to deal only with two others")
	errNoVote   = errors.New("no vote")
)

// call sends a message to the holder of another seat. The answer counts only
// if the same node still holds it, and this replica has not been silenced.
func (rep *Replica) call(ctx context.Context, to int, method string, body func([]byte) []byte) ([]byte, error) {
	node := rep.seats()[to]
	if err := cmp.Or(rep.checkFence(to, node), rep.checkDoubt(method)); err != nil {
		return nil, err
	}
	request := body(rep.lineup().append(rep.addressOf(to).append(nil)))
	ctx, cancel := context.WithTimeout(ctx, callTimeout+transferTime(len(request)))
	defer cancel()
	reply, err := rep.host.Mesh.Call(ctx, node, method, request)
	if err != nil {
		return nil, err
	}
	return reply, rep.checkFence(to, node)
}

// checkFence fails unless the node holds the seat, this node holds its own, and the replica has not been
// silenced. It is called before and after each message, so a seat's former holder has no say in the group.
// Nor has a node that the replica has pledged not to deal with.
func (rep *Replica) checkFence(seat int, node NodeID) error {
	if rep.ctx.Err() != nil {
		return context.Cause(rep.ctx)
	}
	if seats := rep.seats(); node == topology.Nobody || seats[seat] != node || seats[rep.seat] != rep.host.self || rep.will.left.Load() {
		return errFenced
	}
	if rep.bond.Load().shuns(node) {
		return errShunned
	}
	return nil
}

// checkCaller is checkFence for a call that has come in. Any seat may use the replica as a witness, whatever
// that has pledged itself. Otherwise seats that had pledged in a ring could never take their pledges back.
func (rep *Replica) checkCaller(method string, seat int, caller member) error {
	if rep.host.roster.isBehind(caller) {
		return errEarlierProcess
	}
	if err := rep.checkFence(seat, caller.node); err != nil && (method != methodPledge || !errors.Is(err, errShunned)) {
		return err
	}
	return rep.checkDoubt(method)
}

func (rep *Replica) addressOf(seat int) address {
	return address{rep.id, rep.birth, rep.seat, seat, rep.store.Loss()}
}

// transferTime is how much longer a large request may take.
func transferTime(bytes int) time.Duration {
	return time.Duration(bytes/slowestTransfer) * time.Second
}
