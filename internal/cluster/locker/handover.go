package locker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A note leaves one locker before it is sent to another, and is put back only if that says that it has not taken it.
// So a call that fails loses it. To make that rare, the sender first asks with no notes. A peer that agrees stays for the answer.

const (
	methodHand = "locker.hand"
	// handTimeout bounds each of those two calls, and stayFor is how long a node that has answered one puts off its own stop.
	handTimeout = time.Second
	stayFor     = 250 * time.Millisecond
	// leaveTimeout is how long a node that stops goes on looking for a peer, in each of its two ways.
	leaveTimeout = time.Second
)

// Leave hands all the notes to peers, if they will take them. Nothing may be kept afterwards.
// Each owner's are first offered to peers that hold no other's, so that one crash puts only one node's notes out of reach.
func (l *Locker) Leave() {
	l.mu.Lock()
	l.leaving = true
	l.mu.Unlock()
	ctx, end := context.Background(), time.Now().Add(leaveTimeout)
	offer := func(wanted func(item) bool, apart bool) {
		l.compareClocks()
		for _, peer := range l.peers() {
			if time.Now().Before(end) && l.hand(ctx, peer, wanted, apart) {
				l.cfg.Log.Info("left its notes with a peer", "peer", peer)
			}
		}
	}
	for _, owner := range l.owners() {
		offer(ownedBy(owner), true)
	}
	for end = time.Now().Add(leaveTimeout); len(l.pick(all)) > 0 && time.Now().Before(end); time.Sleep(tick / 10) {
		offer(all, false)
	}
	l.mu.Lock()
	stay := time.Until(l.stayUntil)
	l.mu.Unlock()
	clock.Sleep(ctx, stay)
}

// peers returns the other members. Those in this node's zone come first: if the zone is lost, the notes are not missed.
func (l *Locker) peers() (peers []topology.NodeID) {
	layout := l.cfg.Topology()
	self, _ := layout.Node(l.self)
	var far []topology.NodeID
	for _, n := range layout.Nodes {
		switch {
		case n.ID == l.self || n.State == topology.Removed:
		case n.Zone == self.Zone:
			peers = append(peers, n.ID)
		default:
			far = append(far, n.ID)
		}
	}
	return append(peers, far...)
}

// returnNotes gives peers that are back their notes.
func (l *Locker) returnNotes(ctx context.Context) {
	for _, owner := range l.owners() {
		if owner != l.self {
			l.hand(ctx, owner, ownedBy(owner), false)
		}
	}
}

// owners returns the nodes whose notes are here.
func (l *Locker) owners() (owners []topology.NodeID) {
	for _, held := range l.pick(all) {
		owners = append(owners, held.owner)
	}
	return slices.Compact(owners)
}

func all(item) bool { return true }

func ownedBy(owner topology.NodeID) func(item) bool {
	return func(it item) bool { return it.owner == owner }
}

func (l *Locker) pick(wanted func(item) bool) []item {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.picked(wanted)
}

func (l *Locker) picked(wanted func(item) bool) (items []item) {
	for it := range maps.Values(l.items) {
		if wanted(it) {
			items = append(items, it)
		}
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.group, b.group)) })
	return items
}

// hand moves some notes to a peer, and reports whether that took them. With apart, it refuses if it holds a third node's.
func (l *Locker) hand(ctx context.Context, to topology.NodeID, wanted func(item) bool, apart bool) bool {
	l.handing <- struct{}{}
	defer func() { <-l.handing }()
	if !l.cfg.Mesh.Reachable(to) || len(l.pick(wanted)) == 0 {
		return false
	}
	if willing, _ := l.send(ctx, to, apart, nil); !willing {
		return false
	}
	items := l.withdraw(wanted)
	if len(items) == 0 {
		return false
	}
	taken, err := l.send(ctx, to, apart, items)
	if err == nil && !taken {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, it := range items {
			_ = l.put(it) // Fatal has been told
		}
	}
	return taken
}

// withdraw removes some notes, and returns them.
func (l *Locker) withdraw(wanted func(item) bool) []item {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubted != nil {
		return nil
	}
	items := l.picked(wanted)
	for _, it := range items {
		if l.put(item{key: it.key}) != nil {
			return nil
		}
	}
	return items
}

func (l *Locker) send(ctx context.Context, to topology.NodeID, apart bool, items []item) (taken bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, handTimeout)
	defer cancel()
	reply, err := l.cfg.Mesh.Call(ctx, to, methodHand, wire.List(wire.Flags(nil, apart), items, appendItem))
	if err != nil {
		return false, err
	}
	r := wire.NewReader(reply)
	r.Flags(&taken)
	return taken, r.End()
}

func (l *Locker) serveHand(_ context.Context, _ topology.NodeID, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	var apart bool
	r.Flags(&apart)
	items := wire.ReadList(&r, readItem)
	if err := r.End(); err != nil {
		return nil, err
	}
	l.compareClocks() // so that the notes are not kept without readings
	l.mu.Lock()
	defer l.mu.Unlock()
	crowded := apart && len(l.picked(func(it item) bool { return it.owner != l.self })) > 0
	if crowded || l.leaving || l.doubted != nil || len(l.items)+len(items) > maxNotes {
		return wire.Flags(nil, false), nil
	}
	l.stayUntil = time.Now().Add(stayFor)
	for _, it := range items {
		if err := l.accept(it); err != nil {
			return nil, err
		}
	}
	return wire.Flags(nil, true), nil
}
