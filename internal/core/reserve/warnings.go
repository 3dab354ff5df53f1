package reserve

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const (
	// coveredPercent is how much of a share must be armed for the contract to count as met.
	coveredPercent = 97
	// overduePercent is how much of a region's ceiling may be with overdue devices before there is a warning.
	overduePercent = 20
	// turnPatience is how long homes may take to take another product or a longer sustain time, before the contract is short. PrearmContractShort waits as long.
	turnPatience = time.Minute
	// proposalPatience is how long a proposal may wait to be recorded. It outlasts an election or two.
	proposalPatience = 10 * time.Second
)

func reserveWarnings(c *api.Capacity, readings []Reading, rollout *fleet.Rollout, sold contract.Schedule) []api.Warning {
	w := health.Warnings{}
	switch f := c.Fleet; {
	case f.Armed >= f.Sold().Percent(coveredPercent):
		warnOfShortShares(&w, c.Regions)
	case f.Armed+f.ArmedEarlier >= f.Sold().Percent(coveredPercent) && rollout.Since != 0 && c.Time.Sub(rollout.Since.Time()) < turnPatience:
		w.Add("contract_short", api.Notice, "", "Nothing: each home takes the new terms at its next check-in.",
			"The product or its sustain time is changing. Of %.3f MW sold, %.3f MW is armed for the new terms, and %.3f MW still for the earlier.", f.Sold().MW(), f.Armed.MW(), f.ArmedEarlier.MW())
	default:
		w.Add("contract_short", api.Critical, "",
			"The regions' warnings give the cause. If it will last, lower the contract and tell the buyer.",
			"%.3f MW is surely armed, of %.3f MW sold.", f.Armed.MW(), f.Sold().MW())
	}
	for _, r := range c.Regions {
		warnOfStandDown(&w, r)
		warnOfRegion(&w, r)
		warnOfWaiting(&w, r, c.Time.Sub(rollout.Since.Time()) > rollout.Due.Lease)
		warnOfMisfit(&w, r)
		warnOfOldAgents(&w, r, readings)
		warnOfTurns(&w, r, sold, unit.FromTime(c.Time))
		warnOfBookedLateLoads(&w, r, sold, unit.FromTime(c.Time))
		if r.Fallbacks > max(r.Share, r.ShareLimit).Percent(contract.FallbackPercent) {
			w.Add("fallbacks_too_large", api.Notice, r.Name,
				"Nothing: each home takes a smaller one with its next plan. If it lasts, revoke the homes that are gone, and upgrade those whose programs keep their first.",
				"Homes in %s may hold fallbacks of %.3f MW, which is over %d%% of its share.", r.Name, r.Fallbacks.MW(), contract.FallbackPercent)
		}
	}
	warnOfWithheld(&w, c.Regions, readings)
	warnOfCaptives(&w, c.Regions, readings)
	warnOfDoubts(&w, c, rollout.Ordered.Groups)
	warnOfSpill(&w, rollout)
	warnOfSuspects(&w, c.Fleet.Devices, readings)
	if c.Change != nil {
		severity, remedy := api.Notice, "Nothing: shares grow once every shard has shrunk."
		if c.Time.Sub(c.Change.Since) > 2*rollout.Ordered.Lease {
			severity = api.Degraded
			remedy = "Bring back those shards or their devices, or wait for their responses to end. Until then, shares grow only by what those responses leave."
		}
		w.Add("contract_changing", severity, "", remedy, "The contract is changing, and waits for shards %v.", c.Change.Waiting)
	}
	if slices.ContainsFunc(c.Shards, func(s api.ShardReading) bool { return s.Learning }) {
		warnOfRestore(&w, c.RelearningUntil, readings)
	}
	return w.WorstFirst()
}

// warnOfShortShares tells of the regions whose shortfalls the fleet's sum hides. Another's surplus covers none, unless it is a loan.
func warnOfShortShares(w *health.Warnings, regions []api.Region) {
	for _, r := range regions {
		armed, covered := r.Armed+r.ArmedEarlier, r.Share.Percent(coveredPercent)
		if armed+r.Lent >= covered {
			continue
		}
		var cause string
		if r.Planned < covered && r.Ceiling > r.Share {
			cause = " Running responses and earlier plans leave no room for more."
		}
		w.Add("contract_short", api.Degraded, r.Name, "If it will last, lower that region's share and tell the buyer.",
			"%.3f MW is surely armed in %s, of %.3f MW sold there.%s", armed.MW(), r.Name, r.Share.MW(), cause)
	}
}

// Alarming returns the warnings that are alarms. One region's shortfall is none, since the warning of its cause is.
func Alarming(warnings []api.Warning) []api.Warning {
	return slices.DeleteFunc(slices.Clone(warnings), func(w api.Warning) bool { return w.Code == "contract_short" && w.Region != "" })
}

// WarnedShort reports whether the warnings tell of a region's own shortfall.
func WarnedShort(warnings []api.Warning, region string) bool {
	return slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Code == "contract_short" && w.Region == region })
}

// warnOfRestore names the shards that have not relearnt their plans, since any one of them holds the whole fleet.
func warnOfRestore(w *health.Warnings, until time.Time, readings []Reading) {
	message := "The cluster was restored, accepted a loss or outvoted a shard's leader, and raises no share until it has relearned its devices' plans."
	if !until.IsZero() {
		message += " Forgotten plans may last until " + until.UTC().Format(time.RFC3339) + "."
	}
	var waiting []string
	for i := range readings {
		if r := &readings[i]; !r.Heard || r.Learning && !r.Shrunk {
			waiting = append(waiting, fmt.Sprintf("%d (%s)", r.Shard, r.Region))
		}
	}
	if len(waiting) > 0 {
		message += " It waits for shards " + strings.Join(waiting, ", ") + "."
	}
	w.Add("restored", api.Notice, "",
		"Nothing: shares rise once forgotten plans have ended, and the grid is calm. Bring back any shard that is not heard. "+
			"If you know that they end sooner, say so with prearm cluster plans-end.",
		"%s", message)
}

// warnOfRegion gives the first cause that explains a region's state.
func warnOfRegion(w *health.Warnings, r api.Region) {
	short := r.Armed < r.Ordered.Percent(coveredPercent)
	switch d := r.Devices; {
	case r.Unknown > 0:
		w.Add("region_unheard", api.Critical, r.Name,
			"See which nodes are down in prearm status, and start them. Its devices keep their plans for one lease, then fall back.",
			"%d of the shards of %s did not answer, so what they have armed counts as nothing.", r.Unknown, r.Name)
	case d.Enrolled == 0 && r.Share > 0:
		w.Add("region_empty", api.Degraded, r.Name, "Enrol its devices with prearm device enroll.", "%s has no devices.", r.Name)
	case r.Silent > 0:
		w.Add("region_silent", api.Critical, r.Name,
			"Check the region's network and power. Other regions take on its share as its leases end, as far as their cover_percent allows.",
			"Homes in %s are cut off: %d of its shards cannot hear them, or cannot be heard. "+
				"What they have armed is counted until their leases end, though their heaters and chargers may have come to draw less.", r.Name, r.Silent)
	case d.Fallback*100 > d.Enrolled*health.FallbackPercent:
		w.Add("devices_on_fallback", api.Degraded, r.Name,
			"Check that the region's devices have power, and can reach the nodes' gateways over UDP.",
			"%d of the %d devices in %s may have no plan, and would use their fallback.", d.Fallback, d.Enrolled, r.Name)
	case r.Overdue > r.Ceiling.Percent(overduePercent):
		w.Add("devices_overdue", api.Degraded, r.Name, "Check the region's network and power.",
			"%.3f MW in %s is with devices that have missed two check-ins. If they have lost power, it is not there.", r.Overdue.MW(), r.Name)
	case short && r.Offered < r.Ordered:
		w.Add("region_exhausted", api.Degraded, r.Name, "Wait for its devices to charge, enrol more, or lower its share.",
			"The devices in %s can deliver %.3f MW, of a share of %.3f MW%s.", r.Name, r.Offered.MW(), r.Ordered.MW(), strings.Join(append([]string{""}, TurnedAway(r, r.Product)...), "; "))
	case short && r.Offered-r.Unsellable < r.Ordered:
		w.Add("region_exhausted", api.Degraded, r.Name, "Enrol batteries, or loads with ratings nearer to what they draw, or lower its share.",
			"Loads in %s draw so far under their ratings that it can fill only %.3f MW, of a share of %.3f MW. With more plans a dip could get over %d%%.",
			r.Name, r.Armed.MW(), r.Ordered.MW(), contract.CeilingPercent)
	case short:
		w.Add("region_arming", api.Notice, r.Name, "Nothing, unless it outlasts a lease: devices take up shares as they check in.",
			"%s has armed %.3f MW of %.3f MW, and has power to spare.", r.Name, r.Armed.MW(), r.Ordered.MW())
	}
	if r.Lent > 0 && !r.LoansAtMost {
		w.Add("region_covered", api.Notice, r.Name, "Nothing: it takes its share back when it can fill it.",
			"Other regions have taken on %.3f MW of the share of %s.", r.Lent.MW(), r.Name)
	}
}

// warnOfWaiting tells of a region that is short because a change has yet to order all of its share. That is more than
// a notice once the new share is owed, or if it has less than both the old and the new.
func warnOfWaiting(w *health.Warnings, r api.Region, owed bool) {
	armed, severity := r.Armed+r.ArmedEarlier, api.Notice
	if r.Unknown > 0 || r.Ordered >= r.Share || armed >= r.Share.Percent(coveredPercent) {
		return
	}
	if owed || armed < min(r.Share, r.ShareLimit).Percent(coveredPercent) {
		severity = api.Degraded
	}
	w.Add("region_waiting", severity, r.Name, "It ends as other regions' earlier plans and responses do. If it will last, tell the buyer.",
		"%s has armed %.3f MW of %.3f MW. It is ordered only %.3f MW, until the change of contract has freed room for the rest.",
		r.Name, armed.MW(), r.Share.MW(), r.Ordered.MW())
}

// warnOfWithheld names the regions that leave a part of their share unarmed, because other shards may have taken it over.
func warnOfWithheld(w *health.Warnings, regions []api.Region, readings []Reading) {
	withheld, awaited := make(map[string]unit.Watts), make(map[string][]shard.ID)
	for i := range readings {
		if r := &readings[i]; r.Heard && r.Standby.Withheld > 0 {
			withheld[r.Region] += r.Standby.Withheld
			awaited[r.Region] = append(awaited[r.Region], r.Standby.Awaited...)
		}
	}
	for _, r := range regions {
		if watts := withheld[r.Name]; watts > 0 {
			slices.Sort(awaited[r.Name])
			w.Add("share_withheld", api.Degraded, r.Name, "Bring back the nodes of those shards, or mend the network between them.",
				"%s was out of touch with half of the nodes for a lease. It leaves %.3f MW unarmed until shards %v say what they took over.",
				r.Name, watts.MW(), slices.Compact(awaited[r.Name]))
		}
	}
}

// warnOfSuspects warns of the devices that have broken a bound, and names a few.
func warnOfSuspects(w *health.Warnings, fleet api.Headcount, readings []Reading) {
	const mostNamed = 5
	var named []string
	for i := range readings {
		for _, suspect := range readings[i].NamedSuspects {
			if readings[i].Heard && len(named) < mostNamed {
				named = append(named, fmt.Sprintf("%s (%s)", suspect.Name, strings.Join(suspect.Breaches.Names(), ", ")))
			}
		}
	}
	if more := fleet.Suspect - len(named); more > 0 {
		named = append(named, fmt.Sprintf("and %d more", more))
	}
	if fleet.Suspect > 0 {
		w.Add("suspect_devices", api.Notice, "", "See prearm device suspects. Suspend a device until its sensor is mended, or revoke it if it is stolen.",
			"Devices have broken a bound in the last hour, and were not believed: %s.", strings.Join(named, ", "))
	}
	if fleet.Suspended > 0 {
		w.Add("suspended_devices", api.Notice, "", "Bring them back with prearm device resume.",
			"Suspended devices get no share, and there are %d.", fleet.Suspended)
	}
}

// showProposal adds to a reading whose shares and products are those that are held. sold is the fleet config with the recorded ones.
// This node cannot tell whether the proposal has been recorded since, so shortfalls count from the larger.
func showProposal(c *api.Capacity, sold *fleet.Config, readings []Reading, now unit.UTC) {
	recorded := capacityOf(sold, readings, now)
	c.Fleet.Shortfall = recorded.Fleet.Shortfall
	for i := range c.Regions {
		c.Regions[i].Shortfall = recorded.Regions[i].Shortfall
	}
	severity, remedy := api.Notice, "Nothing: it is recorded once its shards hold it."
	if sold.ProposalInDoubt() {
		severity, remedy = api.Critical, "A restore or an accepted loss may have forgotten which is sold: set that one with prearm contract set."
	} else if c.Time.Sub(sold.Proposal.Since.Time()) > proposalPatience {
		severity, remedy = api.Critical, "Bring this node and the fleet group back in touch, and see what is sold in prearm contract show."
	}
	w := health.Warnings(c.Warnings)
	w.Add("contract_proposed", severity, "", remedy,
		"Shards keep within a proposed contract, of %.3f MW now, that this node has not seen recorded. The last that it saw recorded has %.3f MW.",
		c.Fleet.Sold().MW(), recorded.Fleet.Sold().MW())
	c.Warnings = w.WorstFirst()
}
