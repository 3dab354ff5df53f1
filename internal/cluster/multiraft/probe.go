package multiraft

import (
	"context"
	"maps"
	"math"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// Ten times a second each node asks every other which groups it leads. The
// answers, or their absence, serve all groups at once: they find leaders for
// AskLeader and start elections. A beat is a round trip, so a link that works
// one way only counts as down.
const methodBeat = "replica.beat"

// claims gives the term of each group that a node says it leads.
type claims map[GroupID]uint64

// Vitals are a node's answer to a beat.
type vitals struct {
	claims claims
	lag    time.Duration // of its disk
	reach  int           // how many other nodes answer its own beats
}

// A peer is another node. The host's lock guards all but its channel.
type peer struct {
	stop  context.CancelFunc
	nudge chan struct{}

	up    bool
	heard uint64 // the beat of its last answer
	vitals
	untold bool // our own claims have changed, and it should ask for them now
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (h *Host) pulse() {
	ticker := clock.InStep(h.ctx, h.Clock, probeInterval)
	defer ticker.Stop()
	for {
		h.checkDisk()
		h.sound()
		select {
		case <-ticker.C:
			h.beats.Add(1)
		case <-h.ctx.Done():
			return
		}
	}
}

// sound sends a beat to each member, and gives up on those long silent.
func (h *Host) sound() {
	members := make(map[NodeID]bool)
	for _, node := range h.Topology().Members() {
		members[node.ID] = node.ID != h.self
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, other := range members {
		if other && h.peers[id] == nil {
			ctx, stop := context.WithCancel(h.ctx)
			p := &peer{stop: stop, nudge: make(chan struct{}, 1)}
			h.peers[id] = p
			h.work.Go(func() { h.follow(ctx, id, p) })
		}
	}
	for id, p := range h.peers {
		if !members[id] {
			p.stop()
			delete(h.peers, id)
		}
		p.up = p.up && h.beats.Load()-p.heard < lostAfter
		signal(p.nudge)
	}
	h.reroute()
}

func (h *Host) follow(ctx context.Context, id NodeID, p *peer) {
	for {
		select {
		case <-p.nudge:
		case <-ctx.Done():
			return
		}
		h.mu.Lock()
		news := p.untold
		p.untold = false
		h.mu.Unlock()

		answer, err := h.askVitals(ctx, id, news)

		h.mu.Lock()
		changed := p.up != (err == nil) || !maps.Equal(p.claims, answer.claims)
		p.up = err == nil
		p.heard = h.beats.Load()
		p.vitals = answer
		if changed {
			h.reroute()
		}
		h.mu.Unlock()
	}
}

func (h *Host) askVitals(ctx context.Context, id NodeID, news bool) (vitals, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*lostAfter*probeInterval)
	defer cancel()
	reply, err := h.Mesh.Call(ctx, id, methodBeat, wire.Flags(nil, news))
	if err != nil {
		return vitals{}, err
	}
	r := wire.NewReader(reply)
	answer := vitals{claims: claims{}, lag: time.Duration(r.Uint()), reach: int(r.UpTo(math.MaxUint16))}
	for r.More() {
		group := readGroup(&r)
		answer.claims[group] = r.Uint()
	}
	return answer, r.End()
}

func (h *Host) serveBeat(_ context.Context, from NodeID, req []byte) (reply []byte, err error) {
	var news bool
	r := wire.NewReader(req)
	r.Flags(&news)
	if news {
		h.nudge(from)
	}
	reply = wire.Uint(nil, uint64(h.disk.lag()))
	h.mu.Lock()
	defer h.mu.Unlock()
	reply = wire.Uint(reply, h.reach())
	for group, term := range h.ownClaims() {
		reply = wire.Uint(wire.Uint(reply, group), term)
	}
	return reply, r.End()
}

// nudge sends a node its next beat now.
func (h *Host) nudge(id NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.peers[id]; p != nil {
		signal(p.nudge)
	}
}

// announce tells every node at once that this one has won or lost a group.
func (h *Host) announce() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range h.peers {
		p.untold = true
		signal(p.nudge)
	}
	h.reroute()
}

// ownClaims leaves out a group whose disk is slow or whose leader has resigned, so
// that the others replace it. The library would let it lead for ever (hashicorp/raft#503).
func (h *Host) ownClaims() claims {
	led := claims{}
	for id, g := range h.groups {
		if r := g.reign.Load(); r != nil && !g.slow() && !r.replaceable.Load() {
			led[id] = r.term
		}
	}
	return led
}

func (h *Host) reaches(id NodeID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peers[id]
	return p != nil && p.up
}

// reach counts the other nodes that answer this one's beats. It needs the host's lock.
func (h *Host) reach() (nodes int) {
	for _, p := range h.peers {
		if p.up {
			nodes++
		}
	}
	return nodes
}

// WellPeers returns the other nodes that are up, and reach as many nodes as this one does.
func (h *Host) WellPeers() []NodeID {
	h.mu.Lock()
	defer h.mu.Unlock()
	reach := h.reach()
	well := make([]NodeID, 0, reach)
	for id, p := range h.peers {
		if p.up && p.reach >= reach {
			well = append(well, id)
		}
	}
	return well
}
