package multiraft

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// Two processes may have one node's certificate, as when a machine that was given up for lost comes back. Only the later
// may take part (promise 6). So each takes a generation above all that it hears of for its node, and nodes pass on the
// highest that they know. A replica refuses an earlier process before it answers the later one's census, so that census
// covers all that the earlier did with it. A process that hears of a later one stops. journal/one-run-votes.md has the argument.

var (
	errReplaced = errors.New("a later process of this node has been started, and only one may run; " +
		"if that is on another machine, disable the service on this one")
	errEarlierProcess = errors.New("a later process of the sender's node has been started")
	errRosterBehind   = errors.New("the candidate has not heard of a node's latest process")
)

// A generation orders the processes of one node. Zero is none. It begins from the wall clock, which
// puts it above those that nobody within reach remembers.
type generation uint64

// A member is one process of a node.
type member struct {
	node       NodeID
	generation generation
}

func appendMember(b []byte, m member) []byte {
	return wire.Fixed(wire.Uint(b, m.node), uint64(m.generation))
}

func readMember(r *wire.Reader) member {
	return member{NodeID(r.UpTo(math.MaxUint16)), generation(r.Fixed())}
}

// A lineup is the latest process of each seat's holder, as one node knows them.
type lineup [topology.Voters]member

func (l lineup) append(b []byte) []byte {
	for _, m := range l {
		b = appendMember(b, m)
	}
	return b
}

func readLineup(r *wire.Reader) (l lineup) {
	for seat := range l {
		l[seat] = readMember(r)
	}
	return l
}

// A roster is the latest process of each node, as far as this one knows. No other lock is taken under its own.
type roster struct {
	self NodeID

	mu       sync.Mutex
	latest   map[NodeID]generation
	settled  bool // a replica has passed its census, so this process's generation can no longer rise
	replaced bool
}

func newRoster(self NodeID, now time.Time) *roster {
	return &roster{self: self, latest: map[NodeID]generation{self: generation(max(now.UnixNano(), 1))}}
}

func (r *roster) of(node NodeID) member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return member{node, r.latest[node]}
}

func (r *roster) lineup(seats topology.Seats) (l lineup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for seat, node := range seats {
		l[seat] = member{node, r.latest[node]}
	}
	return l
}

// isBehind reports whether any of some processes is known to have been replaced.
func (r *roster) isBehind(members ...member) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(members, func(m member) bool { return m.generation < r.latest[m.node] })
}

// learn takes in what a peer knows, and reports whether this process has been replaced.
func (r *roster) learn(members []member) (replaced bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range members {
		switch {
		case m.generation <= r.latest[m.node]:
		case m.node != r.self:
			r.latest[m.node] = m.generation
		case r.settled:
			r.replaced = true
		default: // at random, so that two which start together differ
			r.latest[m.node] = m.generation + 1 + generation(rand.N(time.Millisecond))
		}
	}
	return r.replaced
}

// settle reports whether this process still has the generation under which a census began, and then keeps it for good.
func (r *roster) settle(own member) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	stands := r.latest[r.self] == own.generation && !r.replaced
	r.settled = r.settled || stands
	return stands
}

// digest lets a probe ask for the roster only where that differs.
func (r *roster) digest() (sum uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for node, g := range r.latest {
		sum += uint64(g) * (2*uint64(node) + 1)
	}
	return sum
}

// newsFor returns what to tell a peer whose roster has the given digest.
func (r *roster) newsFor(digest uint64) (members []member) {
	if digest == r.digest() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range slices.Sorted(maps.Keys(r.latest)) {
		members = append(members, member{node, r.latest[node]})
	}
	return members
}

// hearOf takes in the processes that a peer names. If one has replaced this, it stops the node.
func (h *Host) hearOf(members ...member) error {
	if !h.roster.learn(members) {
		return nil
	}
	for _, rep := range h.openReplicas() {
		rep.silence(errReplaced)
		rep.stepDown()
		rep.dropNote()
	}
	h.stopNode(errReplaced)
	return errReplaced
}

func (rep *Replica) lineup() lineup { return rep.host.roster.lineup(rep.seats()) }

// checkLineup takes in a caller's lineup. A candidate must know of every process that its voter does, or it could count
// the vote of one that has been replaced. So a leader knows of them too, and counts no acknowledgement of theirs.
func (h *Host) checkLineup(method string, theirs lineup) error {
	if err := h.hearOf(theirs[:]...); err != nil {
		return err
	}
	if method == methodVote && h.roster.isBehind(theirs[:]...) {
		return errRosterBehind
	}
	return nil
}
