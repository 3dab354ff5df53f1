package fleet

import (
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A shard that has not answered for the present revision holds what it last could, and no more. What it has in use or on
// loan, less what it has borrowed, never rises above a share that it was given. Its lenders count what it has borrowed.
// So others may grow by whatever that leaves of the contract (promise 5). See journal/bugs/C405-growth-waits-for-a-dead-shard.md.

// Rises is a run of revisions in which regions' shares only grew.
type Rises struct{ From, To uint64 }

// after returns the run once a growth has replaced a revision.
func (run Rises) after(revision uint64) Rises {
	if run.To != revision {
		run.From = revision
	}
	return Rises{run.From, revision + 1}
}

// stillBounds reports whether a shard's region has only been told to grow since an earlier summary.
func (c *Config) stillBounds(s *shard.Summary) bool {
	run, a := c.Rollout.Rises, &s.Assignment
	return run.To == c.Rollout.Revision && a.Epoch == c.Epoch && run.From <= a.Revision && a.Revision < run.To && !s.Learning
}

// unheardBeyond returns how much more than such shares each region may hold, because of its unheard shards. It names
// only those that may hold more. The summaries are as for [Config.NextStep].
func (c *Config) unheardBeyond(shares map[string]unit.Watts, summaries []shard.Summary) map[string]unit.Watts {
	of := c.byShard(summaries)
	beyond := make(map[string]unit.Watts)
	for _, region := range c.Topology.Regions {
		limit, share := c.Rollout.Limit[region.Name], shares[region.Name]
		if limit <= share && c.Rollout.Absent == nil {
			continue
		}
		// A part that is on its way between two shards may still be with one that is unheard.
		moving, unheard := limit-share, false
		var sum unit.Watts
		for _, id := range region.Shards {
			s, most, part := of[id], c.partOf(region, id, limit), c.partOf(region, id, share)
			if moving -= most - part; c.isCurrent(s) {
				continue
			}
			if !c.Rollout.isPresent(id) {
				most += c.Rollout.mayHaveBorrowed(region.Name, most)
			} else if c.stillBounds(s) {
				most = max(s.Assignment.Share+max(s.Excess, s.Assignment.Kept), s.Leftovers)
			}
			sum, unheard = sum+max(0, most-part), true
		}
		if sum += max(0, moving); unheard && sum > 0 {
			beyond[region.Name] = sum
		}
	}
	return beyond
}

func (c *Config) byShard(summaries []shard.Summary) map[shard.ID]*shard.Summary {
	of := make(map[shard.ID]*shard.Summary, len(summaries))
	for i, id := range c.Topology.Shards() {
		of[id] = &summaries[i]
	}
	return of
}

// mostGuesses bounds the search of growthBesideUnheard.
const mostGuesses = 64

// growthBesideUnheard completes a step that counts only the shards that were heard, or returns nil if none is worth taking.
//
// An unheard shard needs no room to grow back to what it may hold anyway. So its excess depends on the step, and the step on
// its excess. The first guess is that all grow in full, and each next is what the last allowed, until one bears itself out.
func (c *Config) growthBesideUnheard(heard Advance, summaries []shard.Summary, harmless unit.Watts) *Advance {
	r := c.Rollout
	guess := r
	guess.Ordered = r.Due
	for guesses := 1; ; guesses++ {
		if guesses == mostGuesses {
			guess = r // which is always safe
		}
		step, allowed := heard, c.unheardBeyond(guess.Ordered.Shares, summaries)
		for _, watts := range c.unheardBeyond(guess.watts().Shares, summaries) {
			step.Excess += watts
		}
		step.MostGrowth = c.mostGrowth(summaries, allowed)
		step.Occupied = c.occupied(step, summaries, harmless)
		grown, grew := r.grow(&step)
		if !grew {
			return nil
		}
		if guesses == mostGuesses || len(step.Spare) > 0 || c.bearsOut(grown, guess, summaries) {
			return &step
		}
		guess = grown
	}
}

// bearsOut reports whether every region that may hold more than it is now ordered has grown as far as was guessed.
func (c *Config) bearsOut(grown, guess Rollout, summaries []shard.Summary) bool {
	for region := range c.unheardBeyond(grown.Ordered.Shares, summaries) {
		if grown.Ordered.Shares[region] < guess.Ordered.Shares[region] {
			return false
		}
	}
	return true
}
