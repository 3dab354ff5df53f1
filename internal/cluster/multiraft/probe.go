package multiraft

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"prearm/internal/cluster/laggard"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// Ten times a second each node asks others which groups they lead: watch.go says whom. The
// answers, or their absence, serve all groups at once: they find leaders for
// AskLeader and start elections. A probe is a round trip, so a link that works
// one way only counts as down.
const methodProbe = "replica.probe"

// claims gives the term of each group that a node says it leads.
type claims map[GroupID]uint64

// A probeReply is a node's answer to a probe.
type probeReply struct {
	claims claims
	lag    time.Duration // of its disk
	reach  int           // how many other nodes answer its own probes
	// steadyReach is how many of those are steady.
	steadyReach int
	leaders     int // see [Host.leadersInReach]
	word        laggard.Word
	figures     Figures
	sees        int // see [presence]
}

// A peer is another node. The host's lock guards all but its channel.
type peer struct {
	stop     context.CancelFunc
	probeDue chan struct{}

	up, everUp bool
	upSince    uint64 // the tick at which it came up
	answeredAt uint64 // repliedAt, or a later tick at which it owed no answer
	repliedAt  uint64 // the tick of its last answer, and so of the probeReply
	asked      bool   // a probe of it is in flight
	askedAt    time.Time
	took       time.Duration // the last probe that was answered
	doubtedAt  uint64        // the tick at which it was last reported for being late
	soundAt    uint64        // the tick by which it has not been slow for wellPeerTicks
	probeReply
	lastFigures Figures // of the last probe that was answered
	presence    presence
	hasNews     bool     // our own claims have changed, and it should ask for them now
	doubted     []NodeID // and it should probe these
}

// answeredWithin reports whether the peer's last answer is less than so many ticks old, whatever has happened since.
func (p *peer) answeredWithin(ticks, now uint64) bool { return p.everUp && now-p.answeredAt < ticks }

// note records whether a probe was answered.
func (p *peer) note(answered bool, now uint64) {
	if answered {
		if !p.up {
			p.upSince = now
		}
		p.everUp = true
		p.answeredAt, p.repliedAt = now, now
	}
	p.up = answered
}

func (p *peer) steady(now uint64) bool {
	return p.up && now-p.upSince >= steadyPeerTicks && p.answeredWithin(recentAnswerTicks, now)
}

// comparable reports whether a node may go by what the peer says that it reaches.
func (p *peer) comparable(now uint64) bool { return p.steady(now) && p.repliedAt == p.answeredAt }

// well reports whether the peer has been up for wellPeerTicks, and reaches at least so many nodes.
func (p *peer) well(now uint64, reach int) bool {
	return p.up && now-p.upSince >= wellPeerTicks && p.reach >= reach
}

// signal wakes whoever waits on c, unless a signal is pending already.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (h *Host) runTicker() {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		h.checkLapses()
		h.checkDisk()
		h.checkLinks()
		h.probePeers()
		h.checkPledges()
		h.repeatClaims()
		h.checkLeavers()
		signal(h.rollCallDue)
		select {
		case <-ticker.C:
			h.ticks.Add(1)
			h.checkPace()
		case <-h.ctx.Done():
			return
		}
	}
}

// probePeers has this tick's peers probed, and counts as down those that have not answered for lostPeerTicks.
func (h *Host) probePeers() {
	ring := h.ring()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.setPeers(ring)
	now := h.ticks.Load()
	if h.disk.stalled.Load() >= int64(alertStall) {
		h.rota.alertUntil = now + alertTicks
	}
	h.noteRoundTrip()
	h.noteFigures()
	watched, inTurn := h.rota.choose(ring)
	for _, id := range ring {
		p, watches := h.peers[id], slices.Contains(watched, id)
		if p.up && p.asked && now-p.repliedAt <= uint64(h.Slack(id)/probeInterval) {
			p.answeredAt = now
		}
		silent := now - p.answeredAt
		late, lost := silent == recentAnswerTicks+1 && now >= p.doubtedAt+alertTicks, silent >= lostPeerTicks && !h.Arriving(id)
		if p.up && watches && (late || lost) {
			p.doubtedAt = now
			h.doubt(id)
		}
		if lost && p.well(now, 0) { // so one that comes and goes does not fill the log
			h.Log.Info("a peer is late, and counts as down", "peer", id, "slack", h.Slack(id), "others_take", h.RoundTrip())
		}
		p.up = p.up && !lost
		if silent >= gonePeerTicks {
			p.presence.end()
		}
		if watches || !p.up || now < h.rota.alertUntil || slices.Contains(inTurn, id) {
			signal(p.probeDue)
		} else if !p.asked {
			p.answeredAt = now
		}
	}
	h.reroute()
}

// setPeers starts and stops probing as members come and go. The caller holds h.mu.
func (h *Host) setPeers(others []NodeID) {
	for _, id := range others {
		if h.peers[id] == nil {
			ctx, stop := context.WithCancel(h.ctx)
			p := &peer{stop: stop, probeDue: make(chan struct{}, 1)}
			h.peers[id] = p
			h.work.Go(func() { h.runProbes(ctx, id, p) })
		}
	}
	if len(h.peers) == len(others) {
		return
	}
	for id, p := range h.peers {
		if !slices.Contains(others, id) {
			p.stop()
			delete(h.peers, id)
		}
	}
}

func (h *Host) runProbes(ctx context.Context, id NodeID, p *peer) {
	for {
		select {
		case <-p.probeDue:
		case <-ctx.Done():
			return
		}
		h.mu.Lock()
		request := wire.Flags(wire.Fixed(nil, h.roster.digest()), p.hasNews)
		for _, node := range p.doubted {
			request = wire.Uint(request, node)
		}
		p.hasNews, p.doubted, p.asked = false, nil, true
		p.askedAt = time.Now()
		h.mu.Unlock()

		answer, err := h.probe(ctx, id, request)

		h.mu.Lock()
		changed := p.up != (err == nil) || !maps.Equal(p.claims, answer.claims)
		p.asked = false
		p.note(err == nil, h.ticks.Load())
		p.probeReply = answer
		if err == nil {
			p.took, p.lastFigures = time.Since(p.askedAt), answer.figures
			h.gauge.Hear(id, answer.word)
			p.presence.note(answer.sees, h.ticks.Load())
		} else if !errors.Is(err, context.DeadlineExceeded) {
			p.presence.end()
		}
		if changed {
			h.reroute()
		}
		h.mu.Unlock()
	}
}

func (h *Host) probe(ctx context.Context, id NodeID, request []byte) (probeReply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(probeTimeout, func() { // a storm may have begun meanwhile
		clock.Sleep(ctx, h.Slack(id))
		cancel(context.DeadlineExceeded)
	})
	defer timeout.Stop()
	reply, err := h.Mesh.Call(ctx, id, methodProbe, request)
	if err != nil {
		return probeReply{}, cmp.Or(context.Cause(ctx), err)
	}
	r := wire.NewReader(reply)
	members := wire.ReadList(&r, readMember)
	answer := probeReply{claims: claims{}, lag: time.Duration(r.Uint()), word: laggard.ReadWord(&r), figures: readFigures(&r)}
	answer.reach = int(r.UpTo(math.MaxUint16))
	answer.steadyReach = int(r.UpTo(math.MaxUint16))
	answer.leaders = int(r.UpTo(math.MaxUint16))
	answer.sees = int(r.UpTo(math.MaxUint16))
	for births := h.Topology().Births; r.More(); {
		if group, birth, term := readGroup(&r), r.Uint(), r.Uint(); birth == births[group] {
			answer.claims[group] = term
		}
	}
	if err := r.End(); err != nil {
		return answer, err
	}
	return answer, h.hearOf(members...)
}

func (h *Host) serveProbe(_ context.Context, from NodeID, req []byte) (reply []byte, err error) {
	var news bool
	r := wire.NewReader(req)
	digest := r.Fixed()
	r.Flags(&news)
	if news {
		h.probeNow(from)
	}
	for r.More() {
		h.probeNow(NodeID(r.UpTo(math.MaxUint16)))
	}
	reply = wire.Uint(wire.List(nil, h.roster.newsFor(digest), appendMember), h.disk.lag())
	h.mu.Lock()
	defer h.mu.Unlock()
	reply = h.figures.load().append(h.gauge.Word().Append(reply))
	reply = wire.Uint(wire.Uint(reply, h.reach()), h.steadyReach())
	reply = wire.Uint(wire.Uint(reply, h.leadersInReach()), h.peersThere())
	for group, term := range h.ownClaims() {
		reply = wire.Uint(wire.Uint(wire.Uint(reply, group), h.replicas[group].birth), term)
	}
	return reply, r.End()
}

// probeNow sends a node its next probe now.
func (h *Host) probeNow(id NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.peers[id]; p != nil {
		signal(p.probeDue)
	}
}

// announce tells every node at once that this one has won or lost a group.
func (h *Host) announce() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range h.peers {
		p.hasNews = true
		signal(p.probeDue)
	}
	h.reroute()
}

// ownClaims returns the groups that this node leads. It leaves out one whose leader stands aside
// or has resigned, so that the others replace it.
func (h *Host) ownClaims() claims {
	led := claims{}
	for id, rep := range h.replicas {
		if lead := rep.leadership.Load(); lead != nil && !rep.standsAside() && !lead.replaceable.Load() {
			led[id] = lead.term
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

// reach counts the other nodes that answer this one's probes. The caller holds h.mu.
func (h *Host) reach() (nodes int) {
	for _, p := range h.peers {
		if p.up {
			nodes++
		}
	}
	return nodes
}

// steadyReach counts this node's steady peers. The caller holds h.mu.
func (h *Host) steadyReach() (nodes int) {
	now := h.ticks.Load()
	for _, p := range h.peers {
		if p.steady(now) {
			nodes++
		}
	}
	return nodes
}
