package fleet

import (
	"fmt"
	"slices"
)

// An Arming stands regions down, or arms them again.
type Arming struct {
	Regions []string
	Armed   bool
}

// arm says nothing of what is sold. So unlike an amendment it confirms no restored schedule, and ends no [Proposal].
func (s *State) arm(a *Arming, now Now) (string, *Refusal) {
	c := s.Config.next()
	if len(a.Regions) == 0 {
		return "", refuse(Invalid, "no region is named: name one or more of %q", c.Regions())
	}
	for _, region := range a.Regions {
		if !slices.Contains(c.Regions(), region) && !slices.Contains(c.Schedule.StoodDown, region) {
			return "", refuse(Invalid, "unknown region %q: the regions are %q", region, c.Regions())
		}
	}
	if c.ChangeDue(now) {
		c.Rollout = c.begin(now, s.Time) // shards have already come down by the old schedule
	}
	c.Schedule = c.Schedule.StandDown(a.Regions, !a.Armed)
	if err := c.Schedule.Check(c.Regions()); err != nil {
		return "", refuse(Invalid, "%v", err)
	}
	if c.Proposal != nil {
		c.Proposal = new(*c.Proposal)
		c.Proposal.Schedule.StoodDown = c.Schedule.StoodDown
	}
	if c.ChangeDue(now) {
		c.Rollout = c.begin(now, s.Time)
	}
	s.Config = c
	if len(c.Schedule.StoodDown) == 0 {
		return "armed every region", nil
	}
	return fmt.Sprintf("stood down %q, and no other region", c.Schedule.StoodDown), nil
}
