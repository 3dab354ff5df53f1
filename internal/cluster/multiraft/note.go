package multiraft

import (
	"context"
	"math"
	"slices"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// A replica that knew how far it had got would need no census. So before each vote or acknowledgement it
// writes that in a note, which package locker keeps off the disk. Its next run may go by the note, even with an
// old disk, unless another run has had the seat in between. To rule that out, each run claims the seat from the
// peers in its census, and a note counts only if two trusted peers name one of its runs as the holder (promise 6).
// journal/notes.md has the argument.

const (
	methodClaim = "replica.claim"
	// maxRuns is how many of a seat's runs a peer may miss, and still vouch for its note.
	maxRuns = 8
)

// A Locker keeps one note for each group, from one run of a node to the next.
type Locker interface {
	Note(GroupID) []byte
	Keep(group GroupID, note []byte) error
}

// holders names, for each seat, the run that last claimed it, or zero.
type holders [topology.Voters]uint64

func (h holders) append(b []byte) []byte {
	for _, run := range h {
		b = wire.Fixed(b, run)
	}
	return b
}

func readHolders(r *wire.Reader) (h holders) {
	for seat := range h {
		h[seat] = r.Fixed()
	}
	return h
}

// A note is what a seat remembers without its disk. The zero value is none.
type note struct {
	runs      []uint64 // the last few that have kept it, one after another
	barrier   voteBarrier
	loss      uint64
	witnesses [maxFaults]NodeID // of a pledge that may still be held
}

func (n note) exists() bool { return len(n.runs) > 0 }

func (n note) append(b []byte) []byte {
	b = wire.Uint(n.barrier.last.Append(wire.Uint(wire.List(b, n.runs, wire.Fixed), n.barrier.term)), n.loss)
	return wire.Uint(wire.Uint(b, n.witnesses[0]), n.witnesses[1])
}

func readNote(r *wire.Reader) note {
	n := note{runs: wire.ReadList(r, (*wire.Reader).Fixed), barrier: voteBarrier{r.Uint(), raftstore.ReadPosition(r)}, loss: r.Uint()}
	n.witnesses = [maxFaults]NodeID{NodeID(r.UpTo(math.MaxUint16)), NodeID(r.UpTo(math.MaxUint16))}
	return n
}

// A notebook is a replica's note, and what it can vouch for. Its lock is taken before the WAL's, and never held for a sync.
type notebook struct {
	mu      sync.Mutex
	note    note
	holders holders
	heard   [topology.Voters]bool // in this run, and not from a note
	saved   []byte

	// For each seat: its run that was last heard from, the one that has this replica's claim, and the tick at which to try again.
	calling, told, tellAt [topology.Voters]uint64
}

// readNotebook returns the replica's note and holders. It first takes up an earlier run's, if they have come.
func (rep *Replica) readNotebook() (note, holders) {
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.note.exists() && rep.host.Locker != nil {
		r := wire.NewReader(rep.host.Locker.Note(rep.id))
		birth, seat, found, known, processes := r.Uint(), r.Uint(), readNote(&r), readHolders(&r), readLineup(&r)
		if r.End() == nil && birth == rep.birth && seat == uint64(rep.seat) {
			k.note = found
			k.inherit(known)
			rep.host.roster.learn(processes[:]) // if one has replaced this process, peers say so
			rep.saveNotebook()
		}
	}
	return k.note, k.holders
}

// inherit replaces the holders that this run has not heard of for itself.
func (k *notebook) inherit(known holders) {
	for seat, heard := range k.heard {
		if !heard {
			k.holders[seat] = known[seat]
		}
	}
}

// saveNotebook silences the replica if it fails. The caller holds the notebook's lock.
func (rep *Replica) saveNotebook() {
	k := &rep.notebook
	var b []byte
	if k.note.exists() {
		b = rep.lineup().append(k.holders.append(k.note.append(wire.Uint(wire.Uint(make([]byte, 0, 256), rep.birth), rep.seat))))
	}
	if rep.host.Locker == nil || b != nil && slices.Equal(b, k.saved) {
		return
	}
	if err := rep.host.Locker.Keep(rep.id, b); err != nil {
		rep.silence(err)
	}
	k.saved = b
}

// remember brings the note up to what is synced. It comes between a sync and any word that rests on it, and reports whether that may go.
func (rep *Replica) remember() bool {
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	if passed := rep.elector.barrier.Load(); passed != nil && k.note.exists() {
		k.note.barrier = voteBarrier{max(passed.term, rep.term()), raftstore.Later(passed.last, rep.store.LastSynced())}
		k.note.loss, k.note.witnesses = rep.store.Loss().Number, [maxFaults]NodeID{}
		if b := rep.bond.Load(); b != nil {
			copy(k.note.witnesses[:], b.witnesses)
		}
	}
	if k.note.exists() {
		rep.saveNotebook()
	}
	return rep.ctx.Err() == nil
}

// dropNote destroys the note, and any that is yet to come.
func (rep *Replica) dropNote() {
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	k.note = note{}
	k.inherit(holders{})
	rep.saveNotebook()
}

// signNote adds this run to the note, and begins one if there is none. A new one takes the census's barrier.
func (rep *Replica) signNote() {
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	if runs := k.note.runs; !slices.Contains(runs, rep.elector.run) && !rep.will.left.Load() {
		if !k.note.exists() {
			k.note = note{barrier: *rep.elector.barrier.Load(), loss: rep.store.Loss().Number}
		}
		k.note.runs = append(slices.Clone(runs[max(0, len(runs)-maxRuns+1):]), rep.elector.run)
		rep.saveNotebook()
	}
}

// trusted returns the seats whose memory is whole: those past their census, and those whose notes two trusted
// others vouch for. Seats that have restarted together can so vouch for each other.
func (s survey) trusted() (seats []int) {
	for seat, a := range s.answers {
		if a != nil && a.note.exists() && (a.passedCensus || a.note.loss == s.loss().Number) {
			seats = append(seats, seat)
		}
	}
	for {
		doubted := slices.IndexFunc(seats, func(seat int) bool { return !s.answers[seat].passedCensus && !s.isVouchedFor(seat, seats) })
		if doubted < 0 {
			return seats
		}
		seats = slices.Delete(seats, doubted, doubted+1)
	}
}

// isVouchedFor also asks for the witnesses of a pledge, since a run that they had not heard from would leave it standing.
func (s survey) isVouchedFor(seat int, by []int) bool {
	n := s.answers[seat].note
	var vouchers []NodeID
	for _, other := range by {
		if other != seat && slices.Contains(n.runs, s.answers[other].holders[seat]) {
			vouchers = append(vouchers, s.answers[s.self].seats[other])
		}
	}
	unheard := func(witness NodeID) bool { return !nobody(witness) && !slices.Contains(vouchers, witness) }
	return len(vouchers) >= maxFaults && !slices.ContainsFunc(n.witnesses[:], unheard)
}

// notedBarrier returns the barrier of a replica whose note is trusted, or nil. It takes in the others' notes, which makes it
// cover all that is committed. It leaves out their unsynced entries, which another restart could lose.
func (s survey) notedBarrier() *voteBarrier {
	trusted := s.trusted()
	if s.answers[s.self].passedCensus || !slices.Contains(trusted, s.self) || len(s.lostDisks()) > maxFaults {
		return nil
	}
	b := voteBarrier{term: s.voteBarrier().term}
	for _, seat := range trusted {
		noted := s.answers[seat].note.barrier
		b = voteBarrier{max(b.term, noted.term), raftstore.Later(b.last, noted.last)}
	}
	return &b
}

// claim ends a census that has found a barrier. It returns that once all who answered have taken this run for the seat's holder.
func (e *elector) claim(s survey, barrier *voteBarrier) *voteBarrier {
	rep := e.rep
	if barrier == nil || rep.started() {
		return barrier
	}
	if !rep.host.roster.settle(s.answers[s.self].lineup[s.self]) { // or some may have answered an earlier process since
		return nil
	}
	var claimed holders
	claimed[s.self] = e.run
	if trusted := s.trusted(); slices.Contains(trusted, s.self) {
		rep.signNote()
	} else {
		rep.dropNote()
		for seat, a := range s.answers { // a peer with no note could forget this claim, and then go by an older one
			if a != nil && !slices.Contains(trusted, seat) && !s.hasCurrentLeader() {
				claimed[seat] = a.run
			}
		}
	}
	taken, asked := make(chan bool, topology.Voters), 0
	for seat, a := range s.answers {
		if a != nil && seat != s.self {
			asked++
			rep.work.Go(func() { taken <- rep.sendClaim(seat, a, claimed) })
		}
	}
	for range asked {
		if !<-taken {
			return nil
		}
	}
	rep.takeClaim(s.answers[s.self].holders, claimed)
	return barrier
}

// sendClaim names the peer's run and what that has just said, so that a claim which comes late undoes no other.
func (rep *Replica) sendClaim(seat int, peer *peerStatus, claimed holders) (taken bool) {
	ctx, cancel := context.WithTimeout(rep.ctx, voteTimeout)
	defer cancel()
	_, err := rep.call(ctx, seat, methodClaim, func(b []byte) []byte { return claimed.append(peer.holders.append(wire.Fixed(b, peer.run))) })
	if err != nil {
		return false
	}
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	k.told[seat] = peer.run
	return true
}

func (rep *Replica) serveClaim(_ context.Context, _ int, r *wire.Reader) ([]byte, error) {
	run, before, claimed := r.Fixed(), readHolders(r), readHolders(r)
	if r.End() != nil || run != rep.elector.run || !rep.takeClaim(before, claimed) {
		return nil, errNotReady
	}
	return nil, nil
}

func (rep *Replica) takeClaim(before, claimed holders) bool {
	k := &rep.notebook
	k.mu.Lock()
	defer k.mu.Unlock()
	for seat, run := range claimed {
		if held := k.holders[seat]; run != 0 && k.heard[seat] && held != run && held != before[seat] {
			return false
		}
	}
	for seat, run := range claimed {
		if run != 0 {
			k.holders[seat], k.heard[seat] = run, true
		}
	}
	if k.note.exists() {
		rep.saveNotebook()
	}
	return true
}

// hearFrom notes which run of a seat has called.
func (k *notebook) hearFrom(seat int, run uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.calling[seat] != run {
		k.calling[seat], k.tellAt[seat] = run, 0
	}
}

// isToBeTold reports, every claimTicks, whether a seat's present run lacks this replica's claim.
func (k *notebook) isToBeTold(seat int, now uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if now < k.tellAt[seat] || k.told[seat] != 0 && (k.calling[seat] == 0 || k.calling[seat] == k.told[seat]) {
		return false
	}
	k.tellAt[seat] = now + claimTicks
	return true
}

// repeatClaims tells, at every tick, the peers that missed a replica's claim or have restarted since.
func (h *Host) repeatClaims() {
	for _, rep := range h.openReplicas() {
		for seat, node := range rep.seats() {
			if seat == rep.seat || !rep.started() || rep.inDoubt() || !rep.notebook.isToBeTold(seat, h.ticks.Load()) || !h.reaches(node) || !rep.enter() {
				continue
			}
			go func() {
				defer rep.work.Done()
				ctx, cancel := context.WithTimeout(rep.ctx, voteTimeout)
				defer cancel()
				var claimed holders
				claimed[rep.seat] = rep.elector.run
				if peer := rep.elector.askPeerStatus(ctx, seat); peer != nil {
					rep.notebook.hearFrom(seat, peer.run)
					rep.sendClaim(seat, peer, claimed)
				}
			}()
		}
	}
}
