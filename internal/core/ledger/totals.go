package ledger

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Totals are sums over accounts, kept up to date so that no decision needs to
// look at more than one device.
type Totals struct {
	// Floor is what is surely armed. It is the capacity that we report.
	Floor Sum
	// Ceiling is what might respond. It limits what may be granted.
	Ceiling Sum
	// Responses is the part of the ceiling that no new plan can lower: that of the devices whose load is off, and
	// of the silent ones whose leases have ended, since they may be responding.
	Responses Sum
	// Planned is the newest plans sent, as far as devices can deliver them.
	Planned Sum

	PlannedSwitched unit.Watts
	Offered         unit.Watts
	OfferedSwitched unit.Watts
	// OfferedAtRating is the offers of the batteries that are [Account.AtRating].
	OfferedAtRating unit.Watts
	// Fillable is Offered, less the offers of the devices that are overdue.
	Fillable unit.Watts
	// Recalled is the spare power of the devices that were asked to check in again soon.
	Recalled unit.Watts
	// Exposed is the fallbacks of the devices that may be without a plan.
	Exposed unit.Watts
	// Overdue is the overdue devices' part of the ceiling, which will be free once their leases end.
	Overdue unit.Watts
	// Retired is what has left the ceiling on evidence of calm, in the last sustain time. A home among
	// these whose own sensor read a dip may still be responding.
	Retired unit.Watts
	// UnplannedResponses is how far Responses exceeds those devices' plans.
	UnplannedResponses unit.Watts
	// Hidden is what may be in force beyond the ceiling, after a node was stolen.
	Hidden unit.Watts

	Sure, Armed, Pending, Frozen, Holding int
	// Present devices may hold a valid plan, and are not deaf.
	Present int
	// MissedPlan counts the devices that asked again without having taken their last grant.
	MissedPlan int

	restores restoreTotals
	// responsesBySlot is Responses, by the restore slot in which each will have ended.
	responsesBySlot [plan.Slots]unit.Watts
}

// ResponsesFrom returns how much of Responses may still be running when a restore slot begins.
func (t *Totals) ResponsesFrom(slot plan.Slot) (sum unit.Watts) {
	for _, watts := range t.responsesBySlot[slot:] {
		sum += watts
	}
	return sum
}

// add adds an account to the totals if sign is +1, and subtracts it if sign is -1.
func (t *Totals) add(a *Account, sign unit.Watts) {
	count := func(n *int, is bool) {
		if is {
			*n += int(sign)
		}
	}
	floor := a.Floor()
	t.Floor.add(floor, sign)
	ceiling := a.Ceiling()
	t.Ceiling.add(ceiling, sign)
	t.Hidden += sign * max(0, unit.Watts(a.hidden)-ceiling.Watts)
	count(&t.Sure, a.Sure())
	count(&t.Armed, floor.Watts > 0)
	if !a.Sure() {
		t.Exposed += sign * a.Fallback
	}
	if a.overdue {
		t.Overdue += sign * ceiling.Watts
	}
	if a.state == retired {
		t.Retired += sign * a.widest().Watts
	}
	if a.state == expired || a.state == leased && a.Holding.Watts > 0 {
		t.Responses.add(ceiling, sign)
		t.responsesBySlot[a.restoredBy] += sign * ceiling.Watts
	}
	if a.state == expired {
		t.UnplannedResponses += sign * ceiling.Watts
	}
	if a.state != leased {
		return
	}
	count(&t.Pending, a.Sent.Curve != a.Held.Curve)
	count(&t.Frozen, a.Frozen && !a.FalseResponse)
	count(&t.Holding, a.Holding.Watts > 0 && !a.FalseResponse)
	count(&t.Present, !a.Deaf())
	count(&t.MissedPlan, a.MissedPlan())
	planned := a.Sent.Curve.WithWatts(min(a.Sent.Curve.Watts, a.Offer))
	t.Planned.add(planned, sign)
	t.restores.add(a.kind, a.Sent.Restore, sign*planned.Watts)
	t.UnplannedResponses += sign * max(0, a.Holding.Watts-planned.Watts)
	t.Offered += sign * a.Offer
	if !a.overdue {
		t.Fillable += sign * a.Offer
	}
	if a.Switched {
		t.PlannedSwitched += sign * planned.Watts
		t.OfferedSwitched += sign * a.Offer
	} else if a.AtRating {
		t.OfferedAtRating += sign * a.Offer
	}
	if a.Recalled {
		t.Recalled += sign * (a.Offer - planned.Watts)
	}
}
