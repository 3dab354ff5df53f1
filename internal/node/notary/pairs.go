package notary

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// A pair key takes as long to work out as a signature to check, but only once. So a node works out those
// of all its homes in the background, on half of its cores, and keeps them in memory.

const (
	// rosterPage is how many members' keys are read at once.
	rosterPage = 1024
	// stint is how many keys a core works out between rests: about 3 ms of work.
	stint = 64
	// calmRest and busyRest are those rests. In a storm pairing takes a tenth of the cores that it uses.
	calmRest = 200 * time.Microsecond
	busyRest = 30 * time.Millisecond
	// passRest is the least time between two readings of a roster.
	passRest = 200 * time.Millisecond
)

// pairs are the keys that this node shares with homes. They are found by the home's public key, so none goes
// stale, whatever becomes of the home or its shard. There is one for each home that the node has held since it started.
type pairs struct {
	agree func(checkin.PublicKey) handshake.PairKey

	mu   sync.RWMutex
	keys map[checkin.PublicKey]handshake.PairKey
	// changed has each shard whose roster is to be read, once.
	changed []shard.ID

	wake    chan struct{}
	working atomic.Bool
}

func (p *pairs) init(own handshake.SigningKey) {
	p.agree, p.keys, p.wake = own.Pairing(), map[checkin.PublicKey]handshake.PairKey{}, make(chan struct{}, 1)
}

// recall gives claims the keys that are known.
func (p *pairs) recall(claims []claim) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for i := range claims {
		claims[i].pair = p.keys[claims[i].public]
	}
}

func (p *pairs) learn(public checkin.PublicKey) handshake.PairKey {
	key := p.agree(public)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keys[public] = key
	return key
}

func (p *pairs) unknown(keys []checkin.PublicKey) []checkin.PublicKey {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return slices.DeleteFunc(keys, func(public checkin.PublicKey) bool {
		_, known := p.keys[public]
		return known || public == checkin.PublicKey{}
	})
}

// NoteRoster says that a shard may have new members. It does not block.
func (n *Notary) NoteRoster(id shard.ID) {
	p := &n.pairs
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.changed, id) {
		p.changed = append(p.changed, id)
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *pairs) takeChanged() (changed []shard.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	changed, p.changed = p.changed, nil
	return changed
}

// Pairing reports whether the node is working out many keys, and so has less time to spare than it will have in a storm.
func (n *Notary) Pairing() bool { return n.pairs.working.Load() }

// Pair works out new members' keys until the context ends. One that it misses is worked out when its home first reports.
func (n *Notary) Pair(ctx context.Context) {
	for {
		select {
		case <-n.pairs.wake:
		case <-ctx.Done():
			return
		}
		clock.Sleep(ctx, passRest)
		for _, id := range n.pairs.takeChanged() {
			n.pairShard(ctx, id)
		}
		n.pairs.working.Store(false)
	}
}

func (n *Notary) pairShard(ctx context.Context, id shard.ID) {
	cores := max(runtime.GOMAXPROCS(0)/2, 1)
	for from := 0; ; from += rosterPage {
		var page []checkin.PublicKey
		if n.cfg.Read(ctx, id, func(state *shard.Shard) { page = state.PublicKeys(from, rosterPage) }) != nil || len(page) == 0 {
			return
		}
		for keys := range slices.Chunk(n.pairs.unknown(page), cores*stint) {
			if len(keys) >= stint {
				n.pairs.working.Store(true)
			}
			inParallel(cores, keys, func(public checkin.PublicKey) { n.pairs.learn(public) }, func() bool { return ctx.Err() == nil })
			rest := calmRest
			if n.cfg.Busy() {
				rest = busyRest
			}
			if !clock.Sleep(ctx, rest) {
				return
			}
		}
	}
}
