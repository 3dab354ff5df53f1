package ledger

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// After a release, load may return at no more than 2.5% of the contract a second. Spread evenly over
// 45 s, 105% returns at 2.33% a second, so random delays would break the limit in any fleet of a few
// thousand homes. Instead each plan names a restore slot, and the ledger keeps the slots even. See
// journal/restoring.md.

// slotTolerance keeps a large shard's plans from changing slot needlessly: a device stays in its half
// of the slots until that half is heavier by one part in this many.
const slotTolerance = 200

// A slotTree sums planned power over the restore slots. Node 1 is the whole window,
// nodes 2n and 2n+1 are the halves of node n, and the slots themselves come last.
type slotTree [2 * plan.Slots]unit.Watts

func (t *slotTree) add(slot plan.Slot, w unit.Watts) {
	for node := plan.Slots + int(slot); node > 0; node /= 2 {
		t[node] += w
	}
}

// lightest returns a lightly loaded slot. It takes the half of the window with less power, then the
// lighter half of that, and so on. That evens out every stretch of time, even with fewer loads than
// slots. Between halves that are about equal, it follows the preferred slot.
func (t *slotTree) lightest(preferred plan.Slot) plan.Slot {
	node := 1
	for bit := plan.Slot(plan.Slots / 2); bit > 0; bit /= 2 {
		half := 2 * node
		if preferred&bit != 0 {
			half++
		}
		if other := half ^ 1; t[half] > t[other]+t[node]/slotTolerance {
			half = other
		}
		node = half
	}
	return plan.Slot(node - plan.Slots)
}

// carDelay is how many slots after its own a charger usually draws again: 2.1 s, since the car has to agree.
const carDelay = 6

// restoreTotals is the planned power, by when it would return after a release. Chargers are the
// largest steps, so they are spread evenly among themselves, and the other loads fill in between.
type restoreTotals struct {
	chargers slotTree // by their own slots
	all      slotTree // by when the load is expected back
}

func (t *restoreTotals) add(kind checkin.Kind, slot plan.Slot, w unit.Watts) {
	if w == 0 {
		return
	}
	if kind == checkin.EVCharger {
		t.chargers.add(slot, w)
		slot += carDelay
	}
	if slot <= plan.LastSlot {
		t.all.add(slot, w)
	}
}

// RestoreSlot returns the slot for the next share of a device that these totals
// leave out. Lot is a random number that stays with the device.
func (t *Totals) RestoreSlot(a *Account, lot uint32) plan.Slot {
	preferred := plan.Slot(lot % plan.Slots)
	if a.Held.Curve.Watts > 0 {
		preferred = a.Held.Restore
	}
	if a.Holding.Watts > 0 && a.Held.Curve.Watts > 0 {
		return preferred // its running response keeps that slot, whatever a new plan says
	}
	if a.kind == checkin.EVCharger {
		return t.restores.chargers.lightest(preferred)
	}
	return t.restores.all.lightest(preferred)
}

// RestoredBy returns the latest slot of any response that the device may be giving, or could start.
func (a *Account) RestoredBy() plan.Slot { return a.restoredBy }

// updateRestoredBy updates restoredBy once a request has settled which plan the device holds.
func (l *Ledger) updateRestoredBy(a *Account) {
	if a.Holding.Watts == 0 {
		a.restoredBy = 0
	} else if l.Learning() {
		a.restoredBy = plan.LastSlot // the response may be under a plan that was forgotten
	}
	a.allowRestore(a.Held.Plan)
}

func (a *Account) allowRestore(p plan.Plan) {
	if p.Curve.Watts > 0 {
		a.restoredBy = max(a.restoredBy, p.Restore)
	}
}
