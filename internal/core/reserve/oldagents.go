package reserve

import (
	"fmt"
	"strings"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// warnOfOldAgents names a few of a region's homes that are left out of its product or its test, because of their agents.
func warnOfOldAgents(w *health.Warnings, region api.Region, readings []Reading) {
	const mostNamed = 5
	var named []string
	from, unknown, tested := "prequalification test", 0, false
	for i := range readings {
		r := &readings[i]
		if r.Region != region.Name || !r.Heard {
			continue
		}
		unknown += r.UnknownAgents
		shutOut, testing := r.Assignment.ShutsOutOldAgents(), r.Assignment.Test.End >= r.Time
		if tested = tested || testing; !shutOut && !testing {
			continue
		}
		if named = append(named, r.NamedOldAgents...); shutOut {
			from = "share of " + region.Product.String()
		}
	}
	if named = named[:min(len(named), mostNamed)]; len(named) > 0 {
		if more := region.Devices.OldAgents - len(named); more > 0 {
			named = append(named, fmt.Sprintf("and %d more", more))
		}
		w.Add("old_agents", api.Notice, region.Name, "Upgrade their agents. prearm device list v0.1.0 lists them all.",
			"Homes in %s run an agent of release 0.1.0, which would answer wrongly, so they have no part in its %s: %s.", region.Name, from, strings.Join(named, ", "))
	}
	if n := region.Devices.EarlierAgents; n > 0 && tested {
		w.Add("earlier_agents", api.Notice, region.Name, "Upgrade their agents. prearm device list v0.2.0 lists them.",
			"%d homes in %s run an agent of release 0.2.0, whose reports could fail a sound fleet, so they have no part in its prequalification test.", n, region.Name)
	}
	if unknown > 0 {
		w.Add("agents_unknown", api.Notice, region.Name, "Upgrade any that run prearm-agent. Other firmware needs nothing, and is not counted once it names its program.",
			"%d homes in %s name no program. Nobody can tell whether they run the first release's agent, which may answer by an expired plan after a rest on the line.",
			unknown, region.Name)
	}
}

// warnOfLateLoads warns, and reports that it has, if a sale is one for which the heaters of 0.2.0 come back too late.
// A summary does not say which agents have heaters.
func warnOfLateLoads(w *health.Warnings, r api.Region, sale contract.Sale) bool {
	if r.Devices.EarlierAgents == 0 || sale.Share == 0 || admission.LoadsPart(sale.Product) == 100 || r.Pool().Loads(sale.Product) == 0 {
		return false
	}
	w.Add("loads_return_late", api.Notice, r.Name, "Upgrade their agents. prearm device list v0.2.0 lists them.",
		"%d homes in %s run an agent of release 0.2.0. Any heater among them comes back late under %v once it has been shed twice, so a dip that falls twice and then recovers fast might not be paid in full.",
		r.Devices.EarlierAgents, r.Name, sale.Product)
	return true
}

// warnOfBookedLateLoads does so for what a region sells now, or soon will.
func warnOfBookedLateLoads(w *health.Warnings, r api.Region, sold contract.Schedule, now unit.UTC) {
	if r.Devices.EarlierAgents == 0 {
		return
	}
	for _, t := range append(sold.Edges(now, now.Add(lookAhead)), now) {
		if warnOfLateLoads(w, r, salesAt(sold, t)(r.Name).Sale) {
			return
		}
	}
}

// lateLoadWarnings does so for the sales of a preview.
func lateLoadWarnings(asked Asked, c *api.Capacity) (w health.Warnings) {
	for _, r := range c.Regions {
		for _, s := range asked.Sales {
			if s.Region == r.Name && warnOfLateLoads(&w, r, s.Sale) {
				break
			}
		}
	}
	return w
}
