package reserve

import (
	"maps"
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/handover"
	"prearm/internal/core/health"
	"prearm/internal/core/planner"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Nobody can tell what homes behind a cut are giving, or what a shard has done since its summary. This file says so.

// takenOver returns how much of the shares of a region's unheard shards others have armed. Those shards' plans are assumed idle too.
func takenOver(readings []Reading, in func(region string) bool) (watts unit.Watts) {
	unheard := make(map[shard.ID]bool)
	for i := range readings {
		unheard[readings[i].Shard] = !readings[i].Heard && in(readings[i].Region)
	}
	for i := range readings {
		for _, loan := range readings[i].Loans {
			if loan.Borrower == readings[i].Shard && unheard[loan.Lender] && !unheard[loan.Borrower] {
				watts += loan.Outstanding()
			}
		}
	}
	return watts
}

// warnOfDoubts speaks of silent homes only once they are more than shards keep room for.
func warnOfDoubts(w *health.Warnings, c *api.Capacity, groups map[string]string) {
	marketOf := func(r *api.Region) handover.Market { return handover.Market{Group: groups[r.Name], Product: r.Product} }
	exposed, sold, planned := make(map[handover.Market]unit.Watts), make(map[handover.Market]unit.Watts), make(map[handover.Market]unit.Watts)
	for _, r := range c.Regions {
		if r.AssumedIdle > max(r.Share, r.ShareLimit).Percent(handover.SensorPercent) {
			w.Add("assumed_idle", api.Notice, r.Name, "Nothing: it ends once those homes are heard, or a sustain time after their leases.",
				"Silent homes in %s held plans for %.3f MW, and are assumed idle because other homes saw no dip. If they saw one, the fleet may be giving that much more than its ceiling.",
				r.Name, r.AssumedIdle.MW())
		}
		if r.Unmargined > 0 {
			w.Add("ratings_trusted", api.Notice, r.Name, "Nothing, if each load is rated at the most that it draws, at the highest voltage. Otherwise raise its rating.",
				"To stay armed, %s counts on its loads keeping within their ratings. If they all drew %d%% more, a dip could get %.3f MW over %d%% of its share.",
				r.Name, plan.DrawMarginPercent, r.Unmargined.MW(), contract.CeilingPercent)
		}
		if slices.ContainsFunc(c.Loans, func(l api.Loan) bool { return l.Unknown && l.Borrower == r.Name }) {
			w.Add("loan_unknown", api.Notice, r.Name, "Nothing: it is known once that region's shards have answered for the new contract.",
				"What %s covers for others is unknown: it may have taken up to %.3f MW before it heard that its cover had shrunk.", r.Name, r.Borrowed.MW())
		}
		m := marketOf(&r)
		exposed[m], sold[m], planned[m] = exposed[m]+r.Lapsed, sold[m]+r.Share, planned[m]+r.Planned
	}
	for _, r := range c.Regions {
		m := marketOf(&r)
		share, lapsed := sold[m], exposed[m]
		// Loads cannot give way in part, so less than the usual room may have been made.
		noRoom := lapsed > planner.RoomForFallbacks(r.Product, share) ||
			lapsed > share.Percent(contract.TolerancePercent) && planned[m]+lapsed > planner.Tolerated(r.Product, share)
		if r.Lapsed > 0 && share > 0 && noRoom && r.Armed+r.Lent+r.Lapsed > planner.Tolerated(r.Product, r.Share) {
			w.Add("fallbacks_beside_plans", api.Notice, r.Name, "Bring those homes back, or revoke them if they are gone. A fallback_percent of 5 avoids it, or of 3 with few batteries.",
				"Homes in %s whose leases have ended would add %.3f MW to a dip if they have power, and nothing if they have none. Nobody can tell which, and plans cannot suit both, so a dip might not be paid in full.",
				r.Name, r.Lapsed.MW())
		}
	}
}

// warnOfSpill tells of the regions that owe more, once a dip is over, than the buyer's tolerance has room for.
func warnOfSpill(w *health.Warnings, rollout *fleet.Rollout) {
	for _, region := range slices.Sorted(maps.Keys(rollout.Withheld)) {
		if watts := rollout.Withheld[region]; watts > 0 {
			w.Add("growth_beside_responses", api.Notice, region, "Nothing: it ends as those responses do. Move shares in calm to avoid it.",
				"From the end of a dip, %s must arm %.3f MW that a shrinking region's responses are still giving. A second dip before those have ended might not be paid in full.",
				region, watts.MW())
		}
	}
}
