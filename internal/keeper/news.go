package keeper

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/internal/clock"
	"prearm/internal/shard"
	"prearm/internal/topology"
	"prearm/internal/unit"
)

const (
	methodNews = "shard/news"
	// newsEvery is how often leaders tell every node of their shards.
	newsEvery = 500 * time.Millisecond
	// newsLife is how long a shard's appetite is believed. A loan to a shard
	// that has gone silent would be safe, but of no use until it came back.
	newsLife = 4 * newsEvery
)

// news is the newest summary of each shard that this node has come across.
type news struct {
	mu    sync.Mutex
	heard map[shard.ID]bulletin
}

type bulletin struct {
	shard.Summary
	at unit.Instant
}

// LastKnown returns the newest summary of a shard that has reached this node.
// It may be any age, so its floor is not capacity.
func (k *Keeper) LastKnown(id shard.ID) (shard.Summary, bool) {
	k.news.mu.Lock()
	defer k.news.mu.Unlock()
	b, ok := k.news.heard[id]
	return b.Summary, ok
}

func (n *news) note(s shard.Summary, now unit.Instant) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.heard[s.Shard]
	// A shard that has lost entries goes back to a lower index, and perhaps to an earlier epoch.
	if cmp.Or(cmp.Compare(s.Loss, old.Loss), cmp.Compare(s.Orders.Epoch, old.Orders.Epoch), cmp.Compare(s.Index, old.Index)) > 0 {
		n.heard[s.Shard] = bulletin{Summary: s, at: now}
	}
}

// neighbours returns what one shard needs to know of the others.
func (n *news) neighbours(of shard.ID, now unit.Instant) (all []shard.Neighbour) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, b := range n.heard {
		neighbour := b.NewsFor(of)
		if now.Sub(b.at) > newsLife {
			neighbour.Appetite = 0
		}
		if id != of {
			all = append(all, neighbour)
		}
	}
	slices.SortFunc(all, func(a, b shard.Neighbour) int { return cmp.Compare(a.Shard, b.Shard) })
	return all
}

func (k *Keeper) spreadNews() {
	ticker := clock.InStep(k.ctx, k.cfg.Clock, newsEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			k.tellPeers()
		case <-k.ctx.Done():
			return
		}
	}
}

func (k *Keeper) tellPeers() {
	var led []shard.Summary
	for _, s := range k.held() {
		if _, leading := s.group.Leading(); leading {
			if summary, ok := k.LastKnown(s.id); ok {
				led = append(led, summary)
			}
		}
	}
	body, err := cbor.Marshal(led)
	if err != nil || len(led) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(k.ctx, newsEvery)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range k.cfg.Topology().Members() {
		if node.ID != k.cfg.Mesh.Self() {
			// A peer that misses this gets the next.
			calls.Go(func() { _, _ = k.cfg.Mesh.Call(ctx, node.ID, methodNews, body) })
		}
	}
	calls.Wait()
}

func (k *Keeper) hearNews(_ context.Context, _ topology.NodeID, body []byte) ([]byte, error) {
	var summaries []shard.Summary
	if err := cbor.Unmarshal(body, &summaries); err != nil {
		return nil, err
	}
	now := k.cfg.Clock.Now()
	for _, s := range summaries {
		k.news.note(s, now)
	}
	return nil, nil
}
