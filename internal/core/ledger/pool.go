package ledger

import (
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A group is the totals of the leased homes of one kind and size.
type group struct {
	homes int
	// offered includes what the product has turned away. fillable does not, and like planned it leaves out the overdue.
	offered, fillable, planned unit.Watts
}

// groups are by kind and size.
type groups [checkin.EVCharger + 1][admission.Sizes]group

func (gs *groups) include(a *Account, planned, sign unit.Watts) {
	offer := a.OfferToAny()
	if offer == 0 {
		return
	}
	g := &gs[min(a.kind, checkin.EVCharger)][admission.Size(a.kind, offer)]
	g.homes += int(sign)
	if g.offered += sign * offer; !a.overdue {
		g.fillable, g.planned = g.fillable+sign*a.Offer, g.planned+sign*planned
	}
}

func (t *Totals) includeSlow(a *Account, sign unit.Watts) {
	t.OfferedSlow += sign * a.Offer
	t.slow.offered += sign * a.OfferToAny()
	count(&t.slow.homes, sign, a.OfferToAny() > 0)
}

// Pool returns what the leased homes offer to any product that admits them.
func (t *Totals) Pool() (pool admission.Pool) {
	for kind := range t.groups {
		for size, g := range &t.groups[kind] {
			if checkin.Kind(kind) == checkin.Battery && size == 0 {
				g.homes, g.offered = g.homes-t.slow.homes, g.offered-t.slow.offered
			}
			if g.homes > 0 {
				pool = append(pool, admission.Group{Kind: checkin.Kind(kind), Homes: g.homes, Offered: g.offered})
			}
		}
	}
	if t.slow.homes > 0 {
		pool = append(pool, admission.Group{Kind: checkin.Battery, Slow: true, Homes: t.slow.homes, Offered: t.slow.offered})
	}
	return pool
}

// OfferedUpTo returns the offers of the reachable batteries, and of the loads of about so many watts or less.
func (t *Totals) OfferedUpTo(watts unit.Watts) (sum unit.Watts) {
	for kind := range t.groups {
		for _, g := range t.groups[kind][:admission.Size(checkin.WaterHeater, watts)+1] {
			sum += g.fillable
		}
	}
	return sum
}

// SpareUnder returns the spare power of the reachable batteries, and of the loads that are smaller than one of so many watts.
func (t *Totals) SpareUnder(watts unit.Watts) (sum unit.Watts) {
	for kind := range t.groups {
		for _, g := range t.groups[kind][:max(admission.Size(checkin.WaterHeater, watts), 1)] {
			sum += g.fillable - g.planned
		}
	}
	return sum
}

// OfferToAny returns what the device offers to a product that admits its equipment.
func (a *Account) OfferToAny() unit.Watts { return max(a.Offer, unit.Watts(a.turnedAway)) }

// TurnAway notes what a device would offer, but for a product that does not admit its equipment.
func (a *Account) TurnAway(offer unit.Watts) { a.turnedAway = int32(offer) }
