package reserve

import (
	"fmt"
	"strconv"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// addEquipment lists what the homes of a region's shards offer, by kind and size.
func addEquipment(region *api.Region, readings []Reading) {
	var pool admission.Pool
	for i := range readings {
		if r := &readings[i]; r.Region == region.Name && r.Heard {
			pool = pool.Plus(r.Pool)
		}
	}
	for _, g := range pool {
		region.Equipment = append(region.Equipment, api.EquipmentGroup(g))
	}
	if slow := slowBatteries(region.Name, pool.Slow().Offered, readings); pool.Slow().Homes+slow.Managed.Homes > 0 {
		region.Slow = slow
	}
}

func slowBatteries(region string, offered unit.Watts, readings []Reading) *api.SlowBatteries {
	slow := &api.SlowBatteries{Unstated: offered}
	for _, sustain := range checkin.LongSustains {
		slow.Lasting = append(slow.Lasting, api.LastingOffer{Sustain: api.InSeconds(sustain)})
	}
	for i := range readings {
		if r := &readings[i]; r.Region == region && r.Heard {
			slow.Counted, slow.Unstated = slow.Counted+r.OfferedSlow, max(slow.Unstated-r.Metered.Slow.Stated, 0)
			m, sum := &r.Metered.SlowManaged, &slow.Managed
			sum.Homes, sum.Empty, sum.WithNotice = sum.Homes+m.Homes, sum.Empty+m.Empty, sum.WithNotice+m.WithNotice(r.Assignment.Terms.Sustain)
			for j := range slow.Lasting {
				slow.Lasting[j].WithNotice += max(m.Reach[j]-m.Lasting[j], 0)
				slow.Lasting[j].Offered += r.Metered.Slow.Lasting[j]
			}
		}
	}
	return slow
}

// TurnedAway says what a region's homes offer that a product does not admit, in a clause for each kind of equipment.
func TurnedAway(r api.Region, p contract.Product) (clauses []string) {
	for kind, name := range []string{checkin.WaterHeater: "heaters", checkin.EVCharger: "cars"} {
		flaw, offered := admission.Judge(p, admission.Typical(checkin.Kind(kind))), r.Pool().Of(checkin.Kind(kind)).Offered
		if flaw != 0 && offered > 0 {
			clauses = append(clauses, fmt.Sprintf("%s offer %.3f MW more, and cannot serve %v: %v", name, offered.MW(), p, flaw))
		}
	}
	if slow := r.Pool().Slow(); slow.Offered > 0 && !admission.TakesSlow(p) {
		clauses = append(clauses, fmt.Sprintf("slow batteries offer %.3f MW more, and cannot serve %v: %v", slow.Offered.MW(), p, admission.Late))
	}
	return clauses
}

// Misfit says why a region's equipment could not keep a share within the buyer's tolerance, though it offers enough, and
// what it could. It is empty if the share fits.
func Misfit(r api.Region, p contract.Product, share unit.Watts) string {
	fit, why := r.Fit(p, share), "its loads switch only whole, and may not add up to that"
	switch {
	case fit == share:
		return ""
	case r.Pool().TooFew(p):
		why = fmt.Sprintf("no home that stops can be replaced, so it takes %d batteries, and %d offer power", admission.LeastSpread, r.Pool().Batteries(p).Homes)
	case share.Percent(100-admission.LoadsPart(p)) > r.Pool().Batteries(p).Offered:
		why = fmt.Sprintf("loads come back late on that line, so batteries must carry %d%% of it", 100-admission.LoadsPart(p))
	case p.Shape == plan.Line:
		why = fmt.Sprintf("a load of over %.3f kW would be too large a step on that line", 1000*admission.LargestStep(p, share).MW())
	}
	return fmt.Sprintf("%s cannot keep %.3f MW of %v within the buyer's tolerance: %s. The next share down that it can sell is %s MW",
		r.Name, share.MW(), p, why, strconv.FormatFloat(fit.MW(), 'f', -1, 64))
}

// misfitWarnings names each sale that would be refused, although its homes offer that much.
func misfitWarnings(asked Asked, now unit.UTC, c *api.Capacity) []api.Warning {
	w := health.Warnings{}
	for _, r := range c.Regions {
		if why, offers := asked.refusedIn(r, now); why != nil && offers && r.Unknown == 0 {
			w.Add("share_misfit", api.Degraded, r.Name, misfitRemedy, "%s.", why[0])
		}
	}
	return w
}

const misfitRemedy = "Sell that much instead, or enrol more batteries. Otherwise a dip may lose pay."

// warnOfMisfit warns of a share that is sold although it does not fit: one that was oversold or never checked, or whose homes have changed.
// After a dip the offers say nothing of that.
func warnOfMisfit(w *health.Warnings, r api.Region) {
	if r.Unknown > 0 || r.Devices.Responding > 0 || r.Share > r.Offered {
		return
	}
	if misfit := Misfit(r, r.Product, r.Share); misfit != "" {
		w.Add("share_misfit", api.Notice, r.Name, misfitRemedy, "%s.", misfit)
	}
}
