package multiraft

import (
	"context"
	"errors"
	"slices"

	"prearm/internal/cluster/raftstore"
)

// When the operator accepts a loss, a group goes on from a log that may lack committed entries.
// The replicas that end their census by that decision save a [raftstore.Loss], and every message
// between replicas carries the sender's. A replica takes no entries from a peer that has not heard
// of its loss, and gives it no vote. Any majority includes such a replica. It follows that:
//
//   - Every later leader knows of the loss. Its termStart record tells the machine, before that
//     answers anyone.
//   - Every later term is above the loss's number, so no entry that was given up is ever taken
//     for a new one, and no log that was given up wins an election.
//   - A replica that holds such entries finds that out from the first message, and is emptied.

// termsPerLoss is more elections than a group can have held without the replicas that are left.
const termsPerLoss = 1 << 20

var (
	errGivenUp    = errors.New("this seat holds entries that the group has gone on without")
	errLossUnseen = errors.New("the sender has not heard of an accepted loss")
)

// checkLoss fails unless the replica and the sender of a message belong to the same history.
func (rep *Replica) checkLoss(ctx context.Context, senders raftstore.Loss) error {
	if senders.Number < rep.store.Loss().Number {
		return errLossUnseen
	}
	return rep.hearOfLoss(ctx, senders)
}

// hearOfLoss saves a loss that is new to the replica. If the loss gives up the replica's
// log, the replica steps aside to be refilled instead.
func (rep *Replica) hearOfLoss(ctx context.Context, l raftstore.Loss) error {
	if l.Number <= rep.store.Loss().Number {
		return nil
	}
	last := rep.store.Last()
	if l.Number > rep.store.Loss().Number && l.GivesUp(last) { // it may have saved the loss, and taken new entries, meanwhile
		rep.comparison.givenUpBy.Store(&l)
		rep.stepAside(min(l.Kept.Index+1, last.Index), "it holds entries that were given up when a loss was accepted")
		return errGivenUp
	}
	if err := rep.acquire(ctx, rep.applying); err != nil {
		return err
	}
	defer func() { <-rep.applying }()
	if l.Number <= rep.store.Loss().Number {
		return nil
	}
	// History that was fetched ahead of a snapshot may be of entries that are now given up.
	return rep.store.SaveLoss(l, rep.lastApplied().Index)
}

// GivenUp reports whether the replica has stopped because its group went on without some of its entries.
func (rep *Replica) GivenUp() bool { return rep.comparison.givenUpBy.Load() != nil }

// isConfirmed reports whether a replica that a loss has given up may be emptied. It cannot wait for three
// others, as three such replicas would wait for each other. Nor does it take one peer's word: two must hold
// entries from after the loss. If fewer do, the operator must accept a loss again, and one must hold the kept log.
func (rep *Replica) isConfirmed(l raftstore.Loss) bool {
	var kept, wentOn int
	for _, a := range rep.elector.surveyPeers(censusTimeout, func(survey) bool { return false }).answers {
		if a == nil || a.loss.Number < l.Number || a.last.Before(l.Kept) {
			continue
		}
		kept++
		if a.last.Term > l.Number {
			wentOn++
		}
	}
	return wentOn >= 2 || kept > 0 && rep.elector.decision().AcceptLoss
}

// loss returns the newest loss that any replica in the survey knows of.
func (s survey) loss() (newest raftstore.Loss) {
	for _, a := range s.answers {
		if a != nil && a.loss.Number > newest.Number {
			newest = a.loss
		}
	}
	return newest
}

// dropGivenUp makes each log that was given up count as an empty disk.
func (s *survey) dropGivenUp() {
	newest := s.loss()
	for seat, a := range s.answers {
		if a != nil && a.loss.Number < newest.Number && newest.GivesUp(a.last) {
			s.answers[seat] = &peerStatus{seats: a.seats, run: a.run, holders: a.holders}
		}
	}
}

// acceptedLoss returns the loss that a decision leads to. All replicas arrive at the same one.
// It reports false while a replica leads, since the best log may then still grow. And it reports false
// unless a majority has answered: fewer could not go on, and would only condemn the disks that come back.
func (s survey) acceptedLoss(d Decision) (raftstore.Loss, bool) {
	known, kept := s.loss(), s.voteBarrier().last
	if known.Number != 0 && known.Decided == uint64(d.Time) && !kept.Before(known.Kept) {
		return known, true
	}
	if s.answered() <= maxFaults || slices.ContainsFunc(s.answers[:], func(a *peerStatus) bool { return a != nil && a.leading }) {
		return raftstore.Loss{}, false
	}
	l := raftstore.Loss{Decided: uint64(d.Time), Kept: kept, Previous: known.Previous}
	// The time puts it above losses that no disk here remembers. A clock may have gone back, though.
	l.Number = max(l.Decided, max(known.Number, kept.Term)+termsPerLoss)
	if kept.Term > known.Number {
		l.Previous = known.Number
	}
	return l, true
}
