package multiraft

import (
	"context"
	"sync"
	"time"

	"prearm/internal/sys/overlap"
	"prearm/protocol/wire"
)

// All the appends that a node's leaders have for one peer go in one call. The peer takes them all,
// syncs once, and answers them all. Calls overlap, so that none waits for a round trip or for a slow sync.
// The mesh may then hand them over in any order, which Raft would mend only by sending again. So they are numbered.

// A line carries appends between this node and one other.
type line struct {
	host *Host
	peer NodeID
	wake chan struct{}

	mu       sync.Mutex
	queue    []outgoing
	sent     uint64 // the number of the last call
	inFlight int
	large    map[uint64]largeCall // those in flight, by their numbers

	peersRun   generation    // tells its calls from those before a restart
	taken      uint64        // the number of the peer's last call that was taken in
	takenRises chan struct{} // nil if nobody waits
}

// An outgoing append is for the holder of a seat.
type outgoing struct {
	rep  *Replica
	lead *leadership
	seat int
	// Its entries are let go once they are in a call, or a node that catches up its peers would hold them twice.
	appendRequest
	omitted []byte // names the preview that its last entry lacks, if any
	empty   bool
}

// lineTo returns nil if the node is stopping.
func (h *Host) lineTo(peer NodeID) *line {
	h.linesMu.Lock()
	defer h.linesMu.Unlock()
	if h.lines[peer] == nil && h.ctx.Err() == nil {
		l := &line{host: h, peer: peer, wake: make(chan struct{}, 1), large: make(map[uint64]largeCall)}
		h.lines[peer] = l
		h.work.Go(func() {
			overlap.Run(h.ctx, l.wake, overlap.Limits{Running: maxCallsInFlight, Gap: maxCallGap}, l.begin)
		})
	}
	return h.lines[peer]
}

// sendAppend queues an append. An empty one waits for the end of the roll call.
// One that is dropped is made good after the next. The caller holds the consensus lock.
func (rep *Replica) sendAppend(seat int, q appendRequest) {
	lead, peer := rep.leadership.Load(), rep.seats()[seat]
	if lead == nil || lead.term != q.term || nobody(peer) {
		return
	}
	l := rep.host.lineTo(peer)
	if l == nil {
		return
	}
	o := outgoing{rep: rep, lead: lead, seat: seat, appendRequest: q, empty: len(q.entries) == 0}
	o.entries, o.omitted = rep.previews.shorten(q.entries, peer)
	l.mu.Lock()
	if len(l.queue) < maxQueuedAppends {
		l.queue = append(l.queue, o)
	}
	l.mu.Unlock()
	f := &lead.followers[seat]
	f.told = min(q.commit, q.after.Index+uint64(len(q.entries)))
	if len(q.entries) > 0 {
		f.busyUntil = rep.host.ticks.Load() + busyTicks
		signal(l.wake)
	}
}

func (h *Host) flushLines() {
	h.linesMu.Lock()
	defer h.linesMu.Unlock()
	for _, l := range h.lines {
		l.mu.Lock()
		if len(l.queue) > 0 {
			signal(l.wake)
		}
		l.mu.Unlock()
	}
}

// begin takes appends from the queue, and returns the work of sending them.
func (l *line) begin() func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var batch []outgoing
	size, taken := 0, 0
	for ; taken < len(l.queue) && size < maxAppend; taken++ {
		if o := l.queue[taken]; o.lead.ctx.Err() == nil && o.rep.checkFence(o.seat, l.peer) == nil {
			batch = append(batch, o)
			size += o.size()
		}
	}
	clear(l.queue[:taken])
	if l.queue = l.queue[taken:]; len(l.queue) > 0 {
		signal(l.wake)
	}
	if len(batch) == 0 {
		return nil
	}
	l.sent++
	l.inFlight++
	number, follows := l.sent, l.inFlight > 1
	if size > maxSmallCall {
		l.large[number] = largeCall{time.Now(), batch}
	}
	return func() {
		from, to := l.host.roster.of(l.host.self).generation, l.host.roster.of(l.peer).generation
		ends := wire.Fixed(wire.Fixed(make([]byte, 0, size), uint64(from)), uint64(to))
		l.call(number, wire.Flags(wire.Uint(ends, number), follows), batch)
	}
}

func (l *line) call(number uint64, request []byte, batch []outgoing) {
	for _, o := range batch {
		request = wire.Bytes(o.append(o.rep.addressOf(o.seat).append(request)), o.omitted)
	}
	l.mu.Lock()
	for i := range batch {
		batch[i].entries = nil
	}
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(l.host.ctx, appendTimeout+transferTime(len(request)))
	defer cancel()
	reply, _ := l.host.Mesh.Call(ctx, l.peer, methodAppend, request) // a failure reads as refusals
	l.mu.Lock()
	l.inFlight--
	delete(l.large, number)
	l.mu.Unlock()
	r := wire.NewReader(reply)
	for _, o := range batch {
		answer := readAppendReply(&r)
		if r.Failed() || o.rep.checkFence(o.seat, l.peer) != nil {
			answer = appendReply{outcome: refused}
		}
		o.rep.drive(func(node raftNode) {
			if asksAgain(node, o, answer) && l.overtook(number, o) {
				o.lead.followers[o.seat].refusing = false
			} else {
				o.rep.takeReply(node, o, answer)
			}
		})
	}
}

func (h *Host) serveAppends(ctx context.Context, peer NodeID, request []byte) (reply []byte, err error) {
	r := wire.NewReader(request)
	caller, called := member{peer, generation(r.Fixed())}, member{h.self, generation(r.Fixed())}
	run, number, follows := caller.generation, r.Uint(), false
	r.Flags(&follows)
	var batch []incoming
	for r.More() {
		batch = append(batch, incoming{address: readAddress(&r), appendRequest: readAppendRequest(&r), omitted: r.Bytes()})
	}
	if err := r.End(); err != nil {
		return nil, err
	}
	if err := h.hearOf(caller, called); err != nil {
		return nil, err
	}
	l := h.lineTo(peer)
	if l == nil {
		return nil, errClosed
	}
	if follows {
		l.awaitTaken(ctx, run, number-1)
	}
	for i := range batch {
		h.takeAppend(ctx, caller, &batch[i])
	}
	l.noteTaken(run, number)
	for _, in := range batch {
		reply = in.awaitReply(ctx, caller).append(reply)
	}
	return reply, nil
}

// awaitTaken waits for an earlier call, but not for long, as it may have been lost.
func (l *line) awaitTaken(ctx context.Context, run generation, number uint64) {
	for deadline := time.Now().Add(reorderTimeout + l.host.Slack(l.peer)); ; {
		l.mu.Lock()
		if l.peersRun == run && l.taken >= number {
			l.mu.Unlock()
			return
		}
		if l.takenRises == nil {
			l.takenRises = make(chan struct{})
		}
		rises := l.takenRises
		l.mu.Unlock()
		select {
		case <-rises:
		case <-time.After(time.Until(deadline)):
			return
		case <-ctx.Done():
			return
		}
	}
}

func (l *line) noteTaken(run generation, number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number > l.taken || run != l.peersRun {
		l.peersRun, l.taken = run, number
	}
	if l.takenRises != nil {
		close(l.takenRises)
		l.takenRises = nil
	}
}
