package notary

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// A pair key takes as long to work out as a signature to check. So a node works out each only once, in the
// background, and keeps it on disk. A shard that serves homes gets half of its cores for that.
// See journal/pair-keys.md.

const (
	// pageKeys is how many keys are looked over, and stored, at once.
	pageKeys = 1024
	// stint is how many keys a core works out between rests: about 3 ms of work.
	stint = 64
	// calmRest and busyRest are those rests. In a storm pairing takes a tenth of the cores that it uses.
	calmRest = 200 * time.Microsecond
	busyRest = 30 * time.Millisecond
	// passRest is the least time between two readings of a roster.
	passRest = 200 * time.Millisecond
	// An enrolment is over once it has paused for as long as it has lasted, within these bounds. Until then only homes
	// that have checked in are paired, unless cores are idle. The others have not been told their seats, so they can make no tag.
	leastLull, mostLull = time.Second, 3 * time.Second
)

// pairs are the keys that this node shares with homes.
type pairs struct {
	agree func(checkin.PublicKey) handshake.PairKey

	mu     sync.Mutex
	tables map[shard.ID]*table
	// changed has the shards whose rosters are yet to be looked at.
	changed map[shard.ID]bool
	// The last enrolment began and ends at these times, unless it goes on.
	enrollingSince, enrollingUntil unit.Instant

	wake    chan struct{}
	working atomic.Bool
	agreed  atomic.Uint64
}

// A table holds the keys of one replica's members, by their positions in its roster. Those never
// change, but a state that is read from a snapshot may have others. So that gets a table of its own.
type table struct {
	state weak.Pointer[shard.Shard]

	mu   sync.Mutex
	keys []handshake.PairKey
	// unsaved has the first position of each page that has keys which its file lacks.
	unsaved map[int]bool

	// Only [Notary.Pair] uses the rest. sought counts the members that have been looked for in the file.
	sought int
	// done is the first position of the first page that may lack keys.
	done int
}

func (p *pairs) init(own handshake.SigningKey) {
	p.agree, p.wake = own.Pairing(), make(chan struct{}, 1)
	p.tables, p.changed = map[shard.ID]*table{}, map[shard.ID]bool{}
}

// tableOf returns a state's table, with room for all of its members. The state must be held for reading.
func (p *pairs) tableOf(id shard.ID, state *shard.Shard) *table {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.tables[id]
	if t == nil || t.state.Value() != state {
		t = &table{state: weak.Make(state), unsaved: map[int]bool{}}
		p.tables[id] = t
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys = append(t.keys, make([]handshake.PairKey, state.Roster().Len()-len(t.keys))...)
	return t
}

// recall gives claims the keys that are known.
func (t *table) recall(claims []claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range claims {
		if c := &claims[i]; c.public != (checkin.PublicKey{}) {
			c.pair = t.keys[c.position]
		}
	}
}

func (p *pairs) learn(t *table, position int, public checkin.PublicKey) handshake.PairKey {
	key := p.agree(public)
	p.agreed.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys[position], t.unsaved[position-position%pageKeys] = key, true
	return key
}

// lacking returns the positions in a page that have no key, and whether it has any that are not saved.
func (t *table) lacking(first int) (positions []int, unsaved bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := first; i < min(first+pageKeys, len(t.keys)); i++ {
		if t.keys[i] == (handshake.PairKey{}) {
			positions = append(positions, i)
		}
	}
	return positions, t.unsaved[first]
}

// NoteRoster says that a shard may have new members, and whether they have just been enrolled. It does not block.
func (n *Notary) NoteRoster(id shard.ID, enrolled bool) {
	p := &n.pairs
	p.mu.Lock()
	defer p.mu.Unlock()
	p.changed[id] = true
	if now := n.cfg.Clock.Now(); enrolled {
		if now >= p.enrollingUntil {
			p.enrollingSince = now
		}
		p.enrollingUntil = now.Add(min(max(now.Sub(p.enrollingSince), leastLull), mostLull))
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// Forget drops the keys of a shard in which this node has given up its seat.
func (n *Notary) Forget(id shard.ID) {
	n.pairs.mu.Lock()
	delete(n.pairs.tables, id)
	n.pairs.mu.Unlock()
	n.files.remove(id)
}

func (n *Notary) enrolling() bool {
	n.pairs.mu.Lock()
	defer n.pairs.mu.Unlock()
	return n.cfg.Clock.Now() < n.pairs.enrollingUntil
}

// Pairing reports whether the node is working out many keys, and so has less time to spare than it will have in a storm.
func (n *Notary) Pairing() bool { return n.pairs.working.Load() }

// Pair works out new members' keys until the context ends. One that it misses is worked out when its home first reports.
func (n *Notary) Pair(ctx context.Context) {
	p := pairer{Notary: n, unfinished: map[shard.ID]bool{}}
	var pass <-chan time.Time // nil unless one is due
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.pairs.wake:
			p.loadChanged(ctx)
		case <-pass:
			pass = nil
			p.pass(ctx)
			if p.findIdleCores() {
				pass, p.aheadUntil = time.After(passRest), n.cfg.Clock.Now().Add(passRest)
				p.pass(ctx)
			}
		}
		if len(p.unfinished) == 0 {
			n.pairs.working.Store(false)
		} else if pass == nil {
			pass = time.After(passRest)
		}
	}
}

type pairer struct {
	*Notary
	unfinished map[shard.ID]bool
	// Between two passes of an enrolment, which is until aheadUntil, so many cores pair the homes that could wait.
	aheadCores float64
	aheadUntil unit.Instant
}

func (p *pairer) pass(ctx context.Context) {
	for _, id := range slices.Sorted(maps.Keys(p.unfinished)) {
		delete(p.unfinished, id)
		p.pairShard(ctx, id)
	}
}

// findIdleCores reports whether an enrolment leaves a core for the homes that it has put off.
func (p *pairer) findIdleCores() bool {
	if p.cfg.IdleCores == nil || !p.enrolling() || p.cfg.Busy() {
		p.aheadCores = 0
	} else {
		p.aheadCores = steer(p.aheadCores, p.cfg.IdleCores(), float64(runtime.GOMAXPROCS(0)))
	}
	return p.aheadCores >= 1
}

// steer returns how many cores to pair on next, given how many were left idle. It takes only a part of those, since other
// nodes may share the machine. It takes at most half of the node's, since a container may see idle cores that it cannot use.
func steer(taken, idle, cores float64) float64 {
	if idle < cores/32 {
		return taken * 3 / 4
	}
	return min(taken+idle/4, max(cores/2, 1))
}

// loadChanged takes note of the rosters that have changed, and reads the keys that are stored for their new members.
func (p *pairer) loadChanged(ctx context.Context) {
	p.pairs.mu.Lock()
	changed := slices.Sorted(maps.Keys(p.pairs.changed))
	clear(p.pairs.changed)
	p.pairs.mu.Unlock()
	for _, id := range changed {
		p.unfinished[id] = true
		p.load(ctx, id)
	}
}

// load returns a shard's table, with whatever its file has for it, or nil if the shard cannot be read.
// The file may have even a new member's key, since a node that starts applies its log again.
func (p *pairer) load(ctx context.Context, id shard.ID) (t *table) {
	var first int
	var members []checkin.PublicKey
	_ = p.cfg.Read(ctx, id, func(state *shard.Shard) {
		if t = p.pairs.tableOf(id, state); t.sought < state.Roster().Len() {
			first, t.sought = t.sought-t.sought%pageKeys, state.Roster().Len()
			members = state.Roster().EnrolledKeys(first, t.sought)
		}
	})
	if members != nil {
		p.files.read(id, first, members, t.fill)
	}
	return t
}

func (t *table) fill(position int, key handshake.PairKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys[position] = key
}

// pairShard goes once through the pages that may lack keys.
func (p *pairer) pairShard(ctx context.Context, id shard.ID) {
	t := p.load(ctx, id)
	if t == nil {
		return
	}
	for first := t.done; ; first += pageKeys {
		p.loadChanged(ctx) // stored keys wait for no others
		page := p.readPage(ctx, id, t, first)
		if page.putOff {
			p.unfinished[id] = true
		}
		if page.members != nil {
			p.pairPage(ctx, t, page)
			p.files.write(id, first, page.members, t.takePage(first, len(page.members)))
		}
		if !page.full {
			return
		}
		if t.done == first && !page.putOff {
			t.done += pageKeys
		}
	}
}

// A page is the work that one stretch of a roster needs.
type page struct {
	first   int
	members []checkin.PublicKey // nil unless there is something to pair or save
	due     []int               // positions
	// putOff says that others wait for the enrolment to end, and full that the roster does not end in this page.
	putOff, full bool
	cores        int
}

func (p *pairer) readPage(ctx context.Context, id shard.ID, t *table, first int) page {
	page, enrolling := page{first: first, cores: max(runtime.GOMAXPROCS(0)/2, 1)}, p.enrolling()
	ahead := enrolling && p.cfg.Clock.Now() < p.aheadUntil && !p.cfg.Busy()
	enrolling = enrolling && !ahead
	_ = p.cfg.Read(ctx, id, func(state *shard.Shard) {
		if page.putOff = p.pairs.tableOf(id, state) != t || enrolling && state.Deserted(); page.putOff {
			return
		}
		if ahead {
			page.cores = max(int(p.aheadCores), 1)
		} else if state.Deserted() && !p.cfg.Busy() {
			page.cores = runtime.GOMAXPROCS(0)
		}
		lacking, unsaved := t.lacking(first)
		page.due = slices.DeleteFunc(lacking, func(position int) bool { return enrolling && !state.HasCheckedIn(position) })
		page.putOff, page.full = len(page.due) < len(lacking), first+pageKeys <= state.Roster().Len()
		if unsaved || len(page.due) > 0 {
			page.members = state.Roster().EnrolledKeys(first, pageKeys)
		}
	})
	return page
}

func (p *pairer) pairPage(ctx context.Context, t *table, page page) {
	learn := func(position int) { p.pairs.learn(t, position, page.members[position-page.first]) }
	for positions := range slices.Chunk(page.due, page.cores*stint) {
		if len(positions) >= stint {
			p.pairs.working.Store(true)
		}
		inParallel(page.cores, positions, learn, func() bool { return ctx.Err() == nil })
		rest := calmRest
		if p.cfg.Busy() {
			rest = busyRest
		}
		clock.Sleep(ctx, rest)
	}
}

// takePage returns a copy of some keys, and takes them to be saved.
func (t *table) takePage(first, n int) []handshake.PairKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.unsaved, first)
	return slices.Clone(t.keys[first : first+n])
}
