package fleet

import (
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/continuous"
	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/room"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file lends shards the room for the sales of a continuous product. Package room has the rule.

const (
	// roomNotice is how long before a sale its homes keep power free for it. That takes two check-ins, and they lose it for dips meanwhile.
	roomNotice = time.Minute
	// reachStillPercent is how far a shard's reach may move before its [Room] follows.
	reachStillPercent = 4
)

// A Room is what the fleet group keeps of one shard's part in the continuous product. It outlasts an epoch: whatever
// was forgotten, the accounts still divide the sale, and no shard raises a share until all have come within theirs.
type Room struct {
	Account room.Account
	// Series is the newest of the shard's lease that was heard of, in Epoch.
	Epoch, Series uint64 `json:",omitempty"`
	// Reach is about what its homes could hold, if its region has other shards. The notice of a sale is divided by it.
	Reach unit.Watts `json:",omitempty"`
}

// A Lending moves room by what the shards have lately said, in one epoch. One that it leaves out is silent.
type Lending struct {
	Epoch uint64
	Heard map[shard.ID]*continuous.Summary
}

// sellsContinuous reports whether a region has a sale that has not ended, or homes that may still hold plans for one.
func (c *Config) sellsContinuous(r topology.Region, now unit.UTC) bool {
	return slices.ContainsFunc(c.Continuous.In(r.Name), func(s contract.ContinuousSale) bool { return s.To > now }) || c.heldIn(r) > 0
}

// continuousDue returns what a region is to hold of the continuous product. It is no more than a proposal allows, nor than
// either clock says while they disagree (promise 5).
func (c *Config) continuousDue(region string, now Now) unit.Watts {
	if slices.Contains(c.Schedule.StoodDown, region) {
		return 0
	}
	at := func(t unit.UTC) unit.Watts {
		if c.Proposal != nil {
			if lowered := c.Proposal.Lowered.At(region, t); lowered.To != 0 {
				return lowered.Share
			}
		}
		return c.Continuous.At(region, t).Share
	}
	return min(at(now.Cluster), at(now.Cluster+now.lead()))
}

// coverOf returns the percentage of its sale that a region may take on for others, within any proposal.
func (c *Config) coverOf(region string) int {
	if c.Proposal != nil {
		return min(c.Schedule.Standing.Cover(region), c.Proposal.Schedule.Standing.Cover(region))
	}
	return c.Schedule.Standing.Cover(region)
}

// NextLending returns the command that the shards' latest summaries call for, or nil. lately has none that is stale.
func (c *Config) NextLending(now Now, lately LastKnown) *Lending {
	if c.Widest().Continuous == 0 || now.Cluster == 0 {
		return nil
	}
	x := &Lending{Epoch: c.Epoch, Heard: make(map[shard.ID]*continuous.Summary)}
	for _, id := range c.Topology.Shards() {
		if m, heard := lately(id); heard && m.Continuous != nil && m.Assignment.Epoch == c.Epoch {
			x.Heard[id] = m.Continuous
		}
	}
	if maps.Equal(c.roomsAfter(x, now), c.Rooms) {
		return nil
	}
	return x
}

func (s *State) lend(x *Lending, c *Command) (string, *Refusal) {
	if x.Epoch == s.Config.Epoch {
		rooms := s.Config.roomsAfter(x, s.now(c))
		s.Config = s.Config.next()
		s.Config.Rooms = rooms
	}
	return "", nil
}

func (c *Config) roomsAfter(x *Lending, now Now) map[shard.ID]Room {
	rooms, lapsed := make(map[shard.ID]Room), make(map[continuous.Lapse]bool)
	maps.Copy(rooms, c.Rooms) // a retired region's shards keep their copies too
	for _, m := range x.Heard {
		for i := 0; m != nil && i < len(m.Lapses); i++ {
			lapsed[m.Lapses[i]] = true
		}
	}
	groups := c.coverGroups()
	for _, region := range slices.Concat(groups...) {
		for _, id := range region.Shards {
			r := c.Rooms[id]
			if m := x.Heard[id]; m != nil {
				r.hear(m, c.Epoch, len(region.Shards) > 1)
			} else if r.Epoch == c.Epoch && lapsed[continuous.Lapse{Shard: id, Epoch: r.Epoch, Series: r.Series}] {
				r.Account.Forfeit()
			}
			rooms[id] = r
		}
	}
	for id, account := range c.move(groups, rooms, x.Heard, now) {
		r := rooms[id]
		r.Account = account
		rooms[id] = r
	}
	return rooms
}

func (r *Room) hear(m *continuous.Summary, epoch uint64, hasSiblings bool) {
	recalled := min(m.Account.Recalled, r.Account.Lent) // only the lender lends
	r.Account.Merge(room.Account{Recalled: recalled, Returned: min(m.Account.Returned, recalled)})
	if r.Epoch != epoch {
		r.Epoch, r.Series = epoch, 0
	}
	r.Series = max(r.Series, m.Series)
	if hasSiblings && max(m.Reach-r.Reach, r.Reach-m.Reach) > r.Reach.Percent(reachStillPercent) {
		r.Reach = max(m.Reach, 0)
	}
}

// coverGroups returns the regions, by the group within which they cover for each other. Every replica has them in the same order.
func (c *Config) coverGroups() (groups [][]topology.Region) {
	places := make(map[string]int)
	for _, r := range c.Topology.Regions {
		if r.Retired {
			continue
		}
		name := c.Schedule.Standing.Groups[r.Name]
		if _, known := places[name]; !known {
			places[name], groups = len(groups), append(groups, nil)
		}
		groups[places[name]] = append(groups[places[name]], r)
	}
	return groups
}

// groupOf returns the regions that may cover for a region, with that one.
func (c *Config) groupOf(region string) []topology.Region {
	groups := c.Schedule.Standing.Groups
	return slices.DeleteFunc(slices.Clone(c.Topology.Regions), func(r topology.Region) bool { return r.Retired || groups[r.Name] != groups[region] })
}

// move returns the accounts of some groups' shards, once room has moved among them.
func (c *Config) move(groups [][]topology.Region, rooms map[shard.ID]Room, heard map[shard.ID]*continuous.Summary, now Now) map[shard.ID]room.Account {
	all := make([][]room.Region, len(groups))
	for g, regions := range groups {
		for _, r := range regions {
			region := room.Region{Sold: c.continuousDue(r.Name, now), Cover: c.coverOf(r.Name)}
			for _, id := range r.Shards {
				h := room.Holder{Account: rooms[id].Account, Had: c.Rooms[id].Account.Held(), Silent: true}
				if m := heard[id]; m != nil && !m.Learning {
					h.Can, h.Silent = min(m.Can, contract.MaxShare), false
				}
				region.Holders = append(region.Holders, h)
			}
			all[g] = append(all[g], region)
		}
	}
	room.Move(all...)
	accounts := make(map[shard.ID]room.Account)
	for g, regions := range groups {
		for i, r := range regions {
			for j, id := range r.Shards {
				accounts[id] = all[g][i].Holders[j].Account
			}
		}
	}
	return accounts
}

// continuousFor returns a shard's part of the continuous product, or nil if the fleet has none. Room is recalled as
// though every shard were silent, so shards come down to a smaller sale on time even while the fleet group is away (promise 5).
func (c *Config) continuousFor(region topology.Region, id shard.ID, now Now) *directive.Continuous {
	product, own := c.Widest().Continuous, c.Rooms[id]
	if product == 0 || !slices.Contains(region.Shards, id) {
		return nil
	}
	d := &directive.Continuous{Product: product, Account: own.Account}
	if own.Epoch == c.Epoch {
		d.Series = own.Series
	}
	if own.Account.Usable() > 0 && now.Cluster != 0 {
		d.Account = c.move([][]topology.Region{c.groupOf(region.Name)}, c.Rooms, nil, now)[id]
	}
	if slices.Contains(c.Schedule.StoodDown, region.Name) {
		return d
	}
	running := c.Continuous.At(region.Name, now.Cluster).Share
	for _, sale := range c.Continuous.In(region.Name) {
		in := sale.From.Sub(now.Cluster)
		if sale.To <= now.Cluster || in > plan.Notice(product.Terms().Endurance) {
			continue
		}
		if d.Coming = max(d.Coming, sale.Share); in <= roomNotice {
			d.Room = d.Coming
		}
		if d.From == 0 && sale.Share > running {
			d.From = sale.From
		}
	}
	withCover := c.percentWithCover(region)
	d.Own = c.partByReach(region, id, d.Room)
	d.Room, d.Coming = c.partByReach(region, id, d.Room.Percent(withCover)), c.partByReach(region, id, d.Coming.Percent(withCover))
	return d
}

// partByReach returns a shard's part of its region's sale.
func (c *Config) partByReach(region topology.Region, id shard.ID, sale unit.Watts) unit.Watts {
	var all unit.Watts
	for _, other := range region.Shards {
		all += c.Rooms[other].Reach
	}
	if all == 0 {
		return c.partOf(region, id, sale)
	}
	return handover.Portion(sale, c.Rooms[id].Reach, all)
}
