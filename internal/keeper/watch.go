package keeper

import (
	"time"

	"prearm/internal/shard"
	"prearm/internal/unit"
)

// maxVotesAge is the oldest that a shard's summary may be for its votes to count.
// This, three polls and a request's life fit within shard.QuietAge.
const maxVotesAge = 3 * time.Second

// quiet tells from the devices of every region whether a response could be
// running. Frequency is the same across the grid, so a shard that cannot hear
// its own devices can still learn that they are not held in one.
//
// A summary may have been old when it came, so its date must be recent too. A
// wrong clock can thus withhold the word, but not give it.
func (n *news) quiet(now unit.Instant, date unit.UTC) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	var votes shard.Votes
	for _, b := range n.heard {
		if now.Sub(b.at) <= maxVotesAge && date.Sub(b.Time).Abs() <= maxVotesAge {
			votes.Add(b.Votes)
		}
	}
	return votes.Quiet()
}

// Time returns cluster time, or zero if the node does not know it yet.
func (k *Keeper) Time() unit.UTC { return k.cfg.Mesh.Time() }
