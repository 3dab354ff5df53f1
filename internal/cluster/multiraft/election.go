package multiraft

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
)

// When the node's probes show that the leader is gone, each replica surveys the others,
// and the best placed campaigns at once. The survey does the work of a pre-vote.
// Should that elect nobody, as when all are halted, any that could win campaigns after a random wait.
// Safety rests on none of this.

// runElection works for an election for as long as the replica knows of no leader.
// After losing to a rival it campaigns again at once, within the first 300 ms.
// Otherwise it backs off, from 300 ms and doubling up to leaderTimeout.
func (e *elector) runElection() {
	rep := e.rep
	defer e.abstains.Store(false)
	began := time.Now()
	lastResort := rep.nextResort()
	var backOffUntil time.Time
	var surveyedTerm uint64 // the highest that any replica had before our last campaign
	backOff, latest := yieldDelay, sighting{term: rep.term()}
	for pause := probeInterval / 10; e.needsLeader(); pause = min(pause*3/2, probeInterval) {
		e.reviewLapse()
		e.reviewBarrier()
		overdue, timeout := time.Now().After(lastResort), min(surveyTimeout+rep.slack(), voteTimeout)
		if overdue {
			lastResort, timeout = rep.nextResort(), voteTimeout
		}
		asked := time.Now()
		s := e.surveySound(timeout)
		underWay := latest.age(max(s.voteBarrier().term, rep.term()), asked) < min(rep.slack(), voteTimeout)
		early := time.Since(began) < yieldDelay
		due := time.Since(backOffUntil) >= rep.electionTime() || early && e.lostToRival(s, surveyedTerm)
		if (s.shouldCampaign(ranks(rep.host.Topology(), rep.id), early) || overdue && s.couldWin()) && e.needsLeader() && due && !underWay && !e.yields() {
			surveyedTerm = s.voteBarrier().term
			rep.campaign(surveyedTerm)
			backOffUntil = time.Now().Add(backOff)
			backOff = min(2*backOff, leaderTimeout)
		}
		if !clock.Sleep(rep.ctx, pause) {
			return
		}
	}
}

// A sighting is the highest term that a replica has seen, and when. While links are full, the votes of a
// new term may still be on their way. To spoil that election is costly, since the next may not get through at all.
type sighting struct {
	term uint64
	at   time.Time
}

// age notes a term, and returns how long ago the highest was first seen.
func (s *sighting) age(term uint64, now time.Time) time.Duration {
	if term > s.term {
		*s = sighting{term, now}
	}
	return now.Sub(s.at)
}

// slack returns the longest that full links may hold up another seat's answer.
func (rep *Replica) slack() (most time.Duration) {
	for _, node := range rep.seats() {
		most = max(most, rep.host.Slack(node))
	}
	return most
}

// nextResort returns when the replica will campaign, if nobody has been elected, though it is not the best placed.
func (rep *Replica) nextResort() time.Time {
	return time.Now().Add(leaderTimeout + rand.N(leaderTimeout) + 2*rep.electionTime() + rep.slack())
}

// couldWin reports whether nobody leads, and a majority would vote for the asker.
func (s survey) couldWin() bool {
	own, backers := s.answers[s.self], 0
	for _, a := range s.answers {
		switch {
		case a == nil:
		case a.leading:
			return false
		case a.passedCensus && a.leaderless && !own.last.Before(a.last):
			backers++
		}
	}
	return own.last.Index > 0 && backers > maxFaults
}

// reviewBarrier takes the census again if the replica's own log does not pass the
// barrier. The log that set it may since have been lost, or given up.
func (e *elector) reviewBarrier() {
	old := e.barrier.Load()
	if !e.rep.store.Last().Before(old.last) {
		return
	}
	if found := e.censusRound(); found != nil {
		e.barrier.Store(&voteBarrier{term: old.term, last: found.last})
	}
}

// shouldCampaign reports whether a majority has lost the leader, and the asker is
// the best of them. Early on, it also yields to a better replica that has yet to
// notice, and to an election under way, so that two do not split the vote.
func (s survey) shouldCampaign(rank [topology.Voters]int, early bool) bool {
	own := s.answers[s.self]
	backers := 0
	for seat, a := range s.answers {
		if a == nil {
			continue
		}
		if a.leading && !a.resigned || early && a.passedCensus && a.term > own.term {
			return false
		}
		ready := a.passedCensus && a.leaderless
		if ready {
			backers++
		}
		better := s.better(rank, seat)
		if better && a.electable && (ready || early) {
			return false
		}
	}
	return own.electable && backers > maxFaults
}

// better reports whether a seat would make a better leader than the asker. The newer
// log wins. Of equal logs, the well connected wins. Then one that has not just restarted: the log has a
// reading of its clock, by which the state machine can bound the outage. Then rank decides.
func (s survey) better(rank [topology.Voters]int, seat int) bool {
	switch own, a := s.answers[s.self], s.answers[seat]; {
	case own.last != a.last:
		return own.last.Before(a.last)
	case own.badlyConnected != a.badlyConnected:
		return own.badlyConnected
	case own.appliedSinceStart != a.appliedSinceStart:
		return a.appliedSinceStart
	default:
		return rank[seat] < rank[s.self]
	}
}

// ranks gives each seat its place in line to lead, from zero. Groups differ in their
// first choice, which spreads leaders over the nodes, and in their second, which
// spreads a lost node's share.
func ranks(t topology.Topology, group GroupID) (rank [topology.Voters]int) {
	const n = topology.Voters
	seats := t.Seats(group)
	byNode := []int{0, 1, 2, 3, 4}
	slices.SortStableFunc(byNode, func(a, b int) int { return cmp.Compare(seats[a], seats[b]) })
	first := slices.Index(byNode, t.FirstChoice(group))
	stride := 1 + int(group)/n%(n-1)
	for place, seat := range byNode {
		rank[seat] = (place + n - first) * stride % n
	}
	return rank
}
