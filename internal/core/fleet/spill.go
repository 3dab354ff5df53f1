package fleet

import (
	"maps"
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A shrinking shard frees all the budget that its ceiling can spare. A dip would get up to 105% of the rest, and the buyer
// pays in full for less. So growth also leaves room for each such shard's [shard.Spill]. See journal/tolerance.md.
//
// A growing region owes its 97% once the change's lease is over, and then only outside a dip. Until that lease is nearly
// over it is ordered less by the whole spill. After that it is ordered what it owes, and withholds the rest of the spill in a dip.

// mostHeldBack is in parts per thousand. Plans are filled from 101% of what is ordered, so with that held back a region
// still lacks no more of its 97% than the others' excess (promise 5).
const mostHeldBack = 39

// leastTimeToFill is for news of an order to travel, and for the homes to be recalled and confirm.
const leastTimeToFill = 6 * time.Second

// fillsFrom returns when regions must be ordered all that they will owe, after a change that fell due at a time.
func fillsFrom(due unit.UTC, old, next contract.Terms) unit.UTC {
	return due.Add(min(old.Lease, next.Lease) - max(leastTimeToFill, handover.OverdueAfter(max(old.CheckIn, next.CheckIn))))
}

// spilt returns how much of a spill shares are to leave room for. harmless is what has been given room in a larger
// contract, which sets the tolerance while it applies.
func (r Rollout) spilt(spill, harmless unit.Watts) unit.Watts {
	if r.Relearning || r.Ordered.Total() >= r.Due.Total() {
		return 0
	}
	return max(0, spill-max(0, r.Before-r.Due.Total()-harmless))
}

// heldBack returns by how much less shares are ordered for that. excess is what they wait for anyway. They may lack the
// most that responses have taken of it, so no more is owed as those end.
func (r Rollout) heldBack(spilt, excess unit.Watts, now unit.UTC) unit.Watts {
	if left := r.FillsFrom.Sub(now); 0 < left && left < r.Due.Lease {
		return spilt
	}
	var ended unit.Watts
	growing := max(0, excess)
	if excess > 0 {
		ended = max(0, r.Outlasted-excess)
	}
	for region, share := range r.Due.Shares {
		if r.Ordered.Shares[region] < share {
			growing += share
		}
	}
	return min(spilt, ended+growing*mostHeldBack/1000)
}

// withholding returns [Rollout.Withheld] once shares have grown to those given. Each region has the same part of
// the spill as of what it still waits for, and withholds nothing that it was free to fill.
func (r Rollout) withholding(grown map[string]unit.Watts, spill unit.Watts) (withheld map[string]unit.Watts) {
	free := func(region string) unit.Watts { return r.Ordered.Shares[region] - r.Withheld[region] }
	var wanted unit.Watts
	for region, due := range r.Due.Shares {
		wanted += due - free(region)
	}
	for region, due := range r.Due.Shares {
		if watts := min(grown[region]-free(region), handover.Portion(spill, due-free(region), wanted)); watts > 0 {
			if withheld == nil {
				withheld = make(map[string]unit.Watts)
			}
			withheld[region] = watts
		}
	}
	return withheld
}

// stillWithheld returns [Rollout.Withheld] once shares have fallen to those given.
func (r Rollout) stillWithheld(shares map[string]unit.Watts) map[string]unit.Watts {
	withheld := maps.Clone(r.Withheld)
	for region := range withheld {
		withheld[region] = max(0, withheld[region]-(r.Ordered.Shares[region]-shares[region]))
	}
	return withheld
}

// stillSpills reports whether the change is to wait for a shard's spill, though its ceiling has shrunk: while responses
// run, or until each of its homes has had time for a smaller plan. One large load can keep a small shard over the tolerance for good.
func (r Rollout) stillSpills(s *shard.Summary) bool {
	return s.Responding > 0 || s.Spill.Returning || s.Time.Sub(r.Since).Abs() < handover.OverdueAfter(r.Due.CheckIn)
}
