package multiraft

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// While two seats are down, a third that restarts cannot pass the census. It may have saved something with
// those two alone, and have come back with an older disk. So a replica that reaches only two
// others pledges to them, as witnesses, to deal with nobody else. It tells them its term and its last entry.
// All that it votes for or acknowledges after that comes from a witness. So if it restarts, and both still hold
// the pledge, they know all that it may have forgotten, and that is its census (promise 6).
//
// Before it deals with a third, it has one witness forget the pledge. Witnesses keep pledges only in memory, and show
// each only to the seat's next run. Any other census of that run asks one of them too. journal/pledges.md has the argument.

const methodPledge = "replica.pledge"

// A pledge is what a witness is told. The zero value is none.
type pledge struct {
	id      uint64
	barrier voteBarrier // covers all that the replica had voted for or acknowledged
}

func (p pledge) append(b []byte) []byte {
	return p.barrier.last.Append(wire.Uint(wire.Uint(b, p.id), p.barrier.term))
}

func readPledge(r *wire.Reader) pledge {
	return pledge{r.Uint(), voteBarrier{r.Uint(), raftstore.ReadPosition(r)}}
}

// A bond is a replica's own pledge, for as long as that binds it.
type bond struct {
	witnesses []NodeID
	held      atomic.Bool // both said so, when last asked
	void      atomic.Bool // the operator has declared one of them stopped, since the last renewal
}

// shuns reports whether a pledge forbids dealing with a node.
func (b *bond) shuns(node NodeID) bool { return b != nil && !slices.Contains(b.witnesses, node) }

// checkPledges binds, at every tick, the replicas that reach only a bare majority.
func (h *Host) checkPledges() {
	h.mu.Lock()
	whole := h.reach() == len(h.peers)
	h.mu.Unlock()
	if whole {
		return
	}
	for _, rep := range h.openReplicas() {
		if !rep.started() || rep.inDoubt() || rep.bond.Load() != nil {
			continue
		}
		if witnesses := h.recentPeers(rep.seats()); len(witnesses) == maxFaults && h.reaches(witnesses[0]) && h.reaches(witnesses[1]) && rep.enter() {
			b := &bond{witnesses: witnesses}
			rep.bond.Store(b)
			go func() {
				defer rep.work.Done()
				rep.keepPledge(b)
			}()
		}
	}
}

// recentPeers returns the other holders that have not been silent for pledgeTicks.
func (h *Host) recentPeers(seats topology.Seats) []NodeID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(seats[:], func(node NodeID) bool {
		p := h.peers[node]
		return p == nil || h.ticks.Load()-p.answeredAt >= pledgeTicks
	})
}

// keepPledge renews a pledge, since a witness may restart, until another holder is within reach. It then takes it back.
func (rep *Replica) keepPledge(b *bond) {
	rep.remember() // its note must tell of the pledge before a witness holds that
	id, tokens := rand.Uint64()|1, map[NodeID]uint64{}
	outsider := func(node NodeID) bool { return b.shuns(node) && rep.host.reaches(node) }
	for tick := 0; ; tick++ {
		if seats := rep.seats(); slices.ContainsFunc(seats[:], outsider) {
			break
		}
		if tick%renewalTicks == 0 {
			b.held.Store(rep.renewPledge(b, id, tokens))
		}
		if !clock.Sleep(rep.ctx, probeInterval) {
			return
		}
	}
	b.held.Store(false)
	b.void.Store(false) // a witness that was declared stopped may have started since, and been given the pledge again
	forgets := func(witness NodeID) bool {
		_, _, err := rep.tellWitness(witness, 0, pledge{})
		return err == nil || rep.host.isRemoved(witness) // which is as good as declared stopped, and can no longer be
	}
	for !b.void.Load() && !slices.ContainsFunc(b.witnesses, forgets) {
		if !clock.Sleep(rep.ctx, probeInterval) {
			return
		}
	}
	rep.bond.Store(nil)
	rep.remember()
}

// renewPledge reports whether both witnesses hold the pledge.
func (rep *Replica) renewPledge(b *bond, id uint64, tokens map[NodeID]uint64) bool {
	holders := 0
	for _, witness := range b.witnesses {
		for range 2 { // the first may only fetch a token
			if rep.inDoubt() { // what the witnesses hold may be all that it can go by
				return b.held.Load()
			}
			// This is read after the token was given, so it covers all that the witness's earlier runs sent.
			p := pledge{id, voteBarrier{rep.term(), raftstore.Later(rep.store.Last(), rep.elector.barrier.Load().last)}}
			next, held, err := rep.tellWitness(witness, tokens[witness], p)
			if err != nil {
				break
			}
			if tokens[witness] = next; held {
				holders++
				break
			}
		}
	}
	return holders == len(b.witnesses)
}

// tellWitness replaces the pledge that a witness holds. Without the token from its last
// answer the witness only forgets, so no message that comes late can bring a pledge back.
func (rep *Replica) tellWitness(witness NodeID, token uint64, p pledge) (next uint64, held bool, err error) {
	seats := rep.seats()
	seat := slices.Index(seats[:], witness)
	if seat < 0 || !rep.host.reaches(witness) {
		return 0, false, errFenced
	}
	ctx, cancel := context.WithTimeout(rep.ctx, censusTimeout)
	defer cancel()
	reply, err := rep.call(ctx, seat, methodPledge, func(b []byte) []byte { return p.append(wire.Fixed(wire.Fixed(b, rep.elector.run), token)) })
	if err != nil {
		return 0, false, err
	}
	r := wire.NewReader(reply)
	next = r.Fixed()
	r.Flags(&held)
	return next, held, r.End()
}

// A testimony is what a witness remembers of the other seats' pledges.
type testimony struct {
	mu    sync.Mutex
	seats [topology.Voters]witnessed
}

type witnessed struct {
	pledge
	run, token uint64 // who last called, and what its next call must show
	heir       uint64 // the first other run that has asked since
}

func (rep *Replica) servePledge(_ context.Context, from int, r *wire.Reader) ([]byte, error) {
	run, token, p := r.Fixed(), r.Fixed(), readPledge(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	t := &rep.testimony
	t.mu.Lock()
	defer t.mu.Unlock()
	if token == 0 || token != t.seats[from].token {
		p = pledge{}
	}
	t.seats[from] = witnessed{pledge: p, run: run, token: rand.Uint64() | 1}
	return wire.Flags(wire.Fixed(nil, t.seats[from].token), p.id != 0), nil
}

func (t *testimony) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seats = [topology.Voters]witnessed{}
}

// show returns the pledge that a run of a seat inherits, if any. One that is in doubt goes by its own.
func (t *testimony) show(seat int, run uint64) pledge {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &t.seats[seat]
	if run != w.run && w.heir == 0 {
		w.heir, w.token = run, 0
	}
	if run != cmp.Or(w.heir, w.run) {
		return pledge{}
	}
	return w.pledge
}

// pledgedBarrier returns the barrier of a replica whose last run's pledge both witnesses still hold, or nil.
func (s survey) pledgedBarrier() *voteBarrier {
	b, holders := s.voteBarrier(), map[uint64]int{}
	for _, a := range s.answers {
		if a == nil || a.pledge.id == 0 {
			continue
		}
		b = voteBarrier{max(b.term, a.pledge.barrier.term), raftstore.Later(b.last, a.pledge.barrier.last)}
		if holders[a.pledge.id]++; holders[a.pledge.id] == maxFaults {
			return &b
		}
	}
	return nil
}
