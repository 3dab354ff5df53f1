package multiraft

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A leader does more work than its followers, and elections come only when one is lost. So a node that is new, or
// has restarted, would lead nothing. In calm, a node that leads two groups more than a peer transfers one to it.
// A node that is slow takes none.

// runTransfers moves one group at a time. Its pauses are random, or all nodes would choose the same peer at once.
func (h *Host) runTransfers() {
	for pause := transferInterval; clock.Sleep(h.ctx, pause/2+rand.N(pause)); {
		if pause = transferInterval; !h.calm.Load() {
			continue
		}
		if rep, seat := h.chooseTransfer(); rep != nil && rep.slack() <= transferTimeout && !rep.transfer(seat) {
			pause = transferRetryDelay
		}
	}
}

// chooseTransfer returns a replica that leads and the seat that should, or nil.
func (h *Host) chooseTransfer() (*Replica, int) {
	type option struct {
		rep       *Replica
		seat, led int
	}
	var options []option
	layout := h.Topology()
	h.mu.Lock()
	defer h.mu.Unlock()
	own, reach, now := h.ownClaims(), h.reach(), h.ticks.Load()
	// With a link broken, leaders go where they can be reached (links.go), and must not be moved back.
	if reach < len(h.peers) {
		return nil, 0
	}
	for id := range own {
		if id == topology.Fleet {
			continue // its leader has long jobs, and makes a new secret if it lacks the last
		}
		for seat, holder := range layout.Seats(id) {
			p := h.peers[holder]
			node, _ := layout.Node(holder)
			if p != nil && p.well(now, reach) && now >= p.soundAt && node.State == topology.Active && len(p.claims)+2 <= len(own) {
				options = append(options, option{h.replicas[id], seat, len(p.claims)})
			}
		}
	}
	if len(options) == 0 {
		return nil, 0
	}
	rand.Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] }) // so that one which fails holds up no other
	best := slices.MinFunc(options, func(a, b option) int { return cmp.Compare(a.led, b.led) })
	return best.rep, best.seat
}

// transfer has another seat elected, and reports whether this one has ceased to lead. New proposals wait
// meanwhile, so that the other's log is complete, and no entry is left in doubt.
func (rep *Replica) transfer(seat int) bool {
	lead := rep.leadership.Load()
	if _, leading := rep.Leading(); lead == nil || !leading || !rep.enter() {
		return false
	}
	defer rep.work.Done()
	ctx, cancel := context.WithTimeout(lead.ctx, transferTimeout)
	defer cancel()
	if s := rep.elector.askPeerStatus(ctx, seat); s == nil || !s.electable || s.badlyConnected {
		return false
	}
	lead.transfer.Store(new(ctx.Done()))
	for !rep.isDrainedTo(lead, seat) {
		if !clock.Sleep(ctx, drainPollInterval) {
			return false
		}
	}
	if _, err := rep.call(ctx, seat, methodTakeOver, voteRequest{term: lead.term, last: rep.store.Last()}.append); err == nil {
		<-ctx.Done()
	}
	return lead.ctx.Err() != nil
}

// isDrainedTo reports whether a leader has applied all of its log, and a seat holds it all.
func (rep *Replica) isDrainedTo(lead *leadership, seat int) (drained bool) {
	rep.drive(func(node raftNode) {
		last, p := rep.store.Last(), node.progress()[seat]
		drained = rep.lastApplied() == last && p.Match == last.Index
		if rep.isUntold(&lead.followers[seat], p) {
			rep.callFollower(node, lead, seat, p)
		}
	})
	rep.host.flushLines() // so that it hears of the last commit
	return drained
}

// serveTakeOver campaigns at a leader's request, once the replica could serve at once.
func (rep *Replica) serveTakeOver(ctx context.Context, _ int, r *wire.Reader) ([]byte, error) {
	q := readVoteRequest(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	rep.takingOver.Add(1)
	defer rep.takingOver.Add(-1)
	signal(rep.consensus.committed)
	for rep.lastApplied() != q.last && clock.Sleep(ctx, drainPollInterval) {
	}
	if ctx.Err() != nil || rep.term() != q.term || rep.store.Last() != q.last {
		return nil, errNotReady
	}
	rep.elector.invitedTo.Store(q.term + 1)
	rep.elector.yield()
	rep.campaign(q.term)
	return nil, nil
}

// yield keeps the replica from campaigning while a transfer's election is under way, though the leader has gone.
func (e *elector) yield() {
	e.yieldUntil.Store(int64(e.rep.host.Clock.Now()) + int64(yieldDelay+e.rep.electionTime()))
}

func (e *elector) yields() bool { return int64(e.rep.host.Clock.Now()) < e.yieldUntil.Load() }
