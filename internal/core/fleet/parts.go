package fleet

import (
	"cmp"
	"maps"
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A region's share is divided among its shards by what their homes offer. Like a contract, a division changes by
// shrinking first: a part is given to one shard only once another has come down by it (promise 5).
// Nobody holds it meanwhile, so it moves in small steps.
const (
	// allParts is a region's share, in the unit of Parts.
	allParts = 1_000_000
	// partStep is the most that is on its way at once, besides what no home could fill.
	partStep = allParts * 2 / 100
	// A shard gives some up only if it has over unevenPercent of its due, and over leastUneven too much.
	unevenPercent = 105
	leastUneven   = 20 * unit.Kilowatt
)

// Parts are the millionths of a region's share that its shards have, in their order. A shard beyond the last has none.
type Parts []int

// A Division changes some regions' Parts, unless the rollout has gone beyond the revision that it was worked out from.
type Division struct {
	Revision uint64
	Parts    map[string]Parts
	// Stranded replaces what those regions had.
	Stranded map[string]Stranded `json:",omitempty"`
}

// partOf returns a shard's part of some watts of its region's. A spare shard is in no region, and has none.
func (c *Config) partOf(r topology.Region, id shard.ID, watts unit.Watts) unit.Watts {
	i, equals := slices.Index(r.Shards, id), unit.Watts(len(r.Founded()))
	if i < 0 {
		return 0
	}
	if c.Parts[r.Name] == nil && unit.Watts(i) < equals {
		return (watts + equals - 1 - unit.Watts(i)) / equals
	}
	return handover.Portion(watts, unit.Watts(c.parts(r)[i]), allParts)
}

// parts returns a copy of a region's, with one for each shard. Those that it was founded with begin as equals.
func (c *Config) parts(r topology.Region) Parts {
	parts := make(Parts, len(r.Shards))
	if copy(parts, c.Parts[r.Name]) == 0 {
		for i := range r.Founded() {
			parts[i] = allParts / len(r.Founded())
		}
	}
	return parts
}

// NextDivision returns the next step towards even loads that the shards' summaries allow, or nil. They may be of any
// age, since a shard that has come within an assignment stays within it.
func (c *Config) NextDivision(now Now, summary func(shard.ID) (shard.Summary, bool)) *Division {
	if !c.steady(now) {
		return nil
	}
	d := Division{Revision: c.Rollout.Revision, Parts: make(map[string]Parts), Stranded: make(map[string]Stranded)}
	for _, r := range c.Topology.Regions {
		if len(r.Shards) < 2 {
			continue
		}
		share := c.Rollout.Ordered.Shares[r.Name]
		var heard []shard.Summary
		for _, id := range r.Shards {
			if s, known := summary(id); known && (c.Shrunk(&s) || c.turnsWithinPart(r, &s)) && s.Doubt == 0 && s.Assignment.Share == c.partOf(r, id, share) {
				heard = append(heard, s)
			}
		}
		if len(heard) < len(r.Shards) {
			continue
		}
		next := c.parts(r).towards(heard, share)
		if held := strandedAfter(next, heard, share); !slices.Equal(next, c.parts(r)) || c.Stranded[r.Name].fellTo(held) {
			d.Parts[r.Name], d.Stranded[r.Name] = next, held
		}
	}
	if len(d.Parts) == 0 {
		return nil
	}
	return &d
}

// turnsWithinPart reports whether a shard is within its part, though it still has plans of an earlier product. Its loads may
// be unable to serve the new one, and keep those until their part has gone to other shards. They must fit its part of the
// earlier share too, since that product may come back (promise 5).
func (c *Config) turnsWithinPart(r topology.Region, s *shard.Summary) bool {
	a := &s.Assignment
	earlier := a.Share
	if c.Rollout.Earlier != nil {
		earlier = c.partOf(r, s.Shard, c.Rollout.Earlier[r.Name])
	}
	return c.isCurrent(s) && !s.Learning && a.Kept == 0 && s.OwnExcess == 0 && s.Excess <= a.Leeway &&
		s.Borrowed <= a.Share.Percent(a.Cover) && 0 < s.Leftovers && s.Leftovers <= earlier+s.Borrowed
}

// steady reports whether shards have just what the rollout orders. A change may still be waiting for some region, but that
// holds up no other: what is moved within a share takes no room in the contract.
func (c *Config) steady(now Now) bool {
	return !c.Rollout.Relearning && c.Rollout.Absent == nil && c.Proposal == nil && !c.ChangeDue(now)
}

// towards gives out what the last step freed, and frees some more. Every shard must be within its part.
func (p Parts) towards(shards []shard.Summary, share unit.Watts) Parts {
	due, calm := dueParts(shards)
	due.relieve(shards, share)
	free, lacking := allParts, 0
	for i := range p {
		free, lacking = free-p[i], lacking+max(due[i]-p[i], 0)
	}
	if free >= len(p) { // less is only what rounding left
		for i := range p {
			if lacks := due[i] - p[i]; lacks > 0 {
				given := portion(free, lacks, lacking)
				p[i], free, lacking = p[i]+given, free-given, lacking-lacks
			}
		}
	}
	if calm {
		p.shed(due, shards, share)
	}
	return p
}

// shed takes one step's worth from the shards that have too much.
func (p Parts) shed(due Parts, shards []shard.Summary, share unit.Watts) {
	excess, sum := make(Parts, len(p)), 0
	for i := range p {
		if over := p[i] - due[i]; p[i]*100 > due[i]*unevenPercent && (share == 0 || shards[i].Leftovers > 0 || handover.Portion(share, unit.Watts(over), allParts) > leastUneven) {
			excess[i], sum = over, sum+over
		}
	}
	pace := partStep
	if awaitsTakers(shards, share) {
		pace = 0
	}
	for i, over := range excess {
		step := over
		if share > 0 && over > 0 {
			step = portion(pace, over, sum) + int(handover.Portion(allParts, min(unfillable(&shards[i]), share), share))
		}
		p[i] -= min(over, step)
	}
}

// awaitsTakers reports whether a region has yet to fill what the last steps freed. Outside a change of product only batteries
// are waited for, since loads may never fit a gap.
func awaitsTakers(shards []shard.Summary, share unit.Watts) bool {
	turning := slices.ContainsFunc(shards, func(s shard.Summary) bool { return s.Leftovers > 0 })
	var lacking unit.Watts
	for i := range shards {
		s := &shards[i]
		fillable := s.Offered
		if !turning {
			fillable -= s.OfferedSwitched
		}
		lacking += max(0, min(s.Assignment.Share-s.Lent, fillable)-s.Planned)
	}
	return lacking > share.Percent(1)
}

// unfillable returns how much of its budget a shard could not fill even with its absent homes. Those may have arrived since
// the summary, and a part that they had filled would be held by nobody until they renewed. If most are absent, there is no telling.
func unfillable(s *shard.Summary) unit.Watts {
	if 2*s.Present < s.Enrolled {
		return 0
	}
	absent := handover.Portion(max(s.Offered, 0), unit.Watts(max(s.Enrolled-s.Present, 0)), unit.Watts(max(s.Present, 1)))
	a := &s.Assignment
	unfilled := max(a.Share-s.Lent-s.Offered-absent, 0)
	if earlier := cmp.Or(a.Resale.From, a.Share); s.Leftovers > 0 { // its loads would have to leave, to fit a smaller part of that
		return min(unfilled, handover.Portion(a.Share, max(earlier-s.Leftovers, 0), earlier))
	}
	return unfilled
}

// dueParts returns the parts that would load a region's shards evenly, which add up to the whole.
// Managed batteries count by their reach, since their charge follows their shard's part. calm is false if a dip or a cut distorts the offers.
func dueParts(shards []shard.Summary) (due Parts, calm bool) {
	var offered unit.Watts
	calm = true
	for i := range shards {
		s := &shards[i]
		offered += max(s.Offered, 0) + s.WithNotice()
		calm = calm && !s.HandingOver && s.Responding*100 <= s.Enrolled && !handover.UnderWay(s.Overdue, s.Assignment.Share)
	}
	due, calm = make(Parts, len(shards)), calm && offered > 0
	due[0] = allParts
	for i := 1; i < len(due) && offered > 0; i++ {
		due[i] = min(int(handover.Portion(allParts, min(max(shards[i].Offered, 0)+shards[i].WithNotice(), offered), offered)), due[0])
		due[0] -= due[i]
	}
	return due, calm
}

// relieve moves what is beyond a shard's sellable offer to the shards that have some of theirs to spare.
func (p Parts) relieve(shards []shard.Summary, share unit.Watts) {
	if share == 0 {
		return
	}
	beyond, over, spare := make(Parts, len(p)), 0, 0
	for i := range p {
		sellable := min(max(shards[i].Offered-shards[i].Unsellable, 0), share)
		beyond[i] = p[i] - int(handover.Portion(allParts, sellable, share))
		over, spare = over+max(beyond[i], 0), spare-min(beyond[i], 0)
	}
	toTake, toGive := min(over, spare), min(over, spare)
	for i, b := range beyond {
		if b > 0 {
			taken := portion(toTake, b, over)
			p[i], toTake, over = p[i]-taken, toTake-taken, over-b
		} else {
			given := portion(toGive, -b, spare)
			p[i], toGive, spare = p[i]+given, toGive-given, spare+b
		}
	}
}

func portion(amount, part, of int) int {
	return int(handover.Portion(unit.Watts(amount), unit.Watts(part), unit.Watts(of)))
}

func (s *State) divide(d *Division, now Now) {
	if d.Revision != s.Config.Rollout.Revision || !s.Config.steady(now) {
		return
	}
	parts := make(map[string]Parts)
	maps.Copy(parts, s.Config.Parts)
	maps.Copy(parts, d.Parts)
	stranded := maps.Collect(maps.All(s.Config.Stranded))
	maps.Copy(stranded, d.Stranded)
	maps.DeleteFunc(stranded, func(_ string, held Stranded) bool { return held == nil })
	s.Config = s.Config.next()
	if s.Config.Parts, s.Config.Stranded = parts, nil; len(stranded) > 0 {
		s.Config.Stranded = stranded
	}
	s.Config.Rollout.Rises = s.Config.Rollout.Rises.after(d.Revision)
	s.Config.Rollout.Revision++
}
