package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A region splits by giving its new devices to a new shard, so that no home has to move. See journal/growth.md.

// shardYouth is how long a shard that came of a split counts as new.
const shardYouth = 24 * time.Hour

// An Extension adds regions, each with a share of nothing. One that exists is left as it is.
type Extension struct {
	Regions []string `json:",omitempty"`
	// Shards gives regions the shards of these numbers, which a restore has forgotten.
	Shards map[shard.ID]string `json:",omitempty"`
}

func (s *State) extend(x *Extension) (string, *Refusal) {
	c := s.Config.next()
	var done []string
	var err error
	for _, name := range x.Regions {
		if slices.Contains(c.Regions(), name) {
			continue
		}
		if c.ProposalInDoubt() {
			return "", refuse(Conflict, "a change of the contract may have been forgotten: set the contract again first")
		}
		if c.Proposal != nil {
			return "", refuse(Conflict, "a change of the contract waits for its shards: try again")
		}
		if c.Topology, err = c.Topology.AddRegion(name); err != nil {
			return "", refuse(Invalid, "%v", err)
		}
		c.editShares(func(shares map[string]unit.Watts) { shares[name] = 0 })
		done = append(done, fmt.Sprintf("added region %q", name))
	}
	for _, id := range slices.Sorted(maps.Keys(x.Shards)) {
		if c.Topology, err = c.Topology.Reserve(x.Shards[id], id); err != nil {
			return "", refuse(Invalid, "%v", err)
		}
		done = append(done, fmt.Sprintf("reserved shard %d for region %q", id, x.Shards[id]))
	}
	if done != nil {
		s.changeRegions(c)
	}
	return strings.Join(done, ", "), nil
}

// changeRegions takes a config that may have other regions. A region has its terms in the ledger for just as long as it exists, since
// it may sell a continuous product without any change of the schedule.
func (s *State) changeRegions(c *Config) {
	s.Config = c
	s.Sales.Ledger.Set(c.Schedule, s.moment(), s.Time)
}

// editShares changes a copy of each map that lists every region.
func (c *Config) editShares(edit func(map[string]unit.Watts)) {
	r := &c.Rollout
	for _, shares := range []*map[string]unit.Watts{&c.Schedule.Standing.Shares, &r.Due.Shares, &r.Ordered.Shares, &r.Limit} {
		*shares = maps.Clone(*shares)
		edit(*shares)
	}
}

// Full reports whether a region needs a new shard, given how many members each shard has.
func (c *Config) Full(r topology.Region, members func(shard.ID) int) bool {
	sum := 0
	for _, id := range r.Open() {
		sum += members(id)
	}
	size := c.SplitSize()
	if c.Sized(r) {
		size = TokenRosterLimit
	}
	return !r.Retired && (len(r.Shards) == 0 || sum > len(r.Open())*size)
}

// TokenRosterLimit is the most devices that tokens may enrol in one shard: twice its planned size. The rest, up to
// [roster.MaxMembers], is kept for the authority, so a stolen token cannot fill a shard.
const TokenRosterLimit = 2 * topology.ShardSize

// Sized reports whether a region has just the shards of the size that was stated for it, so that its devices' ids follow
// from their names and the profile. It keeps them until the authority takes it past what tokens may enrol.
func (c *Config) Sized(r topology.Region) bool {
	return r.Devices > 0 && r.Splits == 0 && c.ShardSize == 0
}

// SplitSize returns how many members fill a shard.
func (c *Config) SplitSize() int { return cmp.Or(c.ShardSize, topology.ShardSize) }

// WantsShards reports whether [Config.NextSplit] may have something to do.
func (c *Config) WantsShards(members func(shard.ID) int) bool {
	return slices.ContainsFunc(c.Topology.Regions, func(r topology.Region) bool { return r.Reserved != nil || c.Full(r, members) })
}

// NextSplit gives the spares that are ready to the regions that need them, and makes as many more as are lacking.
// It returns nil if there is nothing to do yet.
func (c *Config) NextSplit(survey topology.Survey, members func(shard.ID) int) *Reshape {
	t, spares := c.Topology, c.freeSpares(survey)
	var done []string
	addSpare := func(g topology.GroupID) {
		var added bool
		if t, added = t.AddSpare(g, survey); added {
			done = append(done, fmt.Sprintf("made %v", g))
		}
	}
	join := func(region string, g topology.GroupID) {
		if survey.CaughtUp(t, g) {
			t, done = t.Join(region, g), append(done, fmt.Sprintf("gave %v to region %q", g, region))
		}
	}
	for _, r := range c.Topology.Regions {
		for _, id := range r.Reserved {
			addSpare(topology.GroupID(id))
			join(r.Name, topology.GroupID(id))
		}
	}
	for _, r := range c.Topology.Regions {
		switch {
		case r.Reserved != nil || !c.Full(r, members):
		case len(spares) == 0:
			addSpare(t.NextGroup())
		default:
			join(r.Name, spares[0])
			spares = spares[1:]
		}
	}
	if done == nil {
		return nil
	}
	return NewReshape(c.Topology, t, strings.Join(done, ", "))
}

// freeSpares returns those that no region has reserved or may have had, and whose nodes are all up.
func (c *Config) freeSpares(survey topology.Survey) (free []topology.GroupID) {
	for i, seats := range c.Topology.Groups {
		g := topology.GroupID(i)
		if !c.Topology.Spare(g) || c.Topology.MayBeForgotten(g) {
			continue
		}
		reserved := slices.ContainsFunc(c.Topology.Regions, func(r topology.Region) bool { return slices.Contains(r.Reserved, shard.ID(i)) })
		down := slices.ContainsFunc(seats[:], func(n topology.NodeID) bool { _, up := survey[n]; return !up })
		if !reserved && !down {
			free = append(free, g)
		}
	}
	return free
}

// noteSplits dates the shards that regions have gained by splitting, since they had an older topology.
func (c *Config) noteSplits(old topology.Topology, now unit.UTC) {
	young := make(map[shard.ID]unit.UTC)
	for _, r := range c.Topology.Regions {
		for _, id := range r.Shards[len(r.Founded()):] {
			if old.Spare(topology.GroupID(id)) {
				young[id] = now
			} else if c.isYoung(id, now) {
				young[id] = c.Young[id]
			}
		}
	}
	if c.Young = nil; len(young) > 0 {
		c.Young = young
	}
}

func (c *Config) isYoung(id shard.ID, now unit.UTC) bool {
	since, listed := c.Young[id]
	return listed && now.Sub(since).Abs() < shardYouth
}

// SettledShards counts a region's shards, but for those that came of a split in the last day.
func (c *Config) SettledShards(r topology.Region, now unit.UTC) int {
	return len(slices.DeleteFunc(slices.Clone(r.Shards), func(id shard.ID) bool { return c.isYoung(id, now) }))
}
