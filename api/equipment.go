package api

import (
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// An EquipmentGroup is some of a region's homes that offer power. They are of one kind and, if they are loads, of about one size.
type EquipmentGroup struct {
	Kind    checkin.Kind `json:"kind" enum:"battery,water_heater,ev_charger"`
	Homes   int          `json:"homes"`
	Offered unit.Watts   `json:"offered_w"`
	Slow    bool         `json:"slow,omitempty" doc:"They are batteries that take over a second to reach full power, which only some products allow."`
}

// SlowBatteries says more of the group of a region's equipment that is slow.
type SlowBatteries struct {
	Counted  unit.Watts     `json:"counted_w" doc:"How much of their offer is in the region's offered_w. It is none if the region's product is too fast for them."`
	Lasting  []LastingOffer `json:"lasting" doc:"How much of their whole offer is known to last for each of some longer times."`
	Unstated unit.Watts     `json:"unstated_w" doc:"The part of that offer which does not say how long it would last."`
	Managed  Managed        `json:"managed,omitzero" doc:"Those of them that get ready for a sale. They are not in the region's managed."`
}

// bySpeed divides a region into what its prompt homes offer, and what its slow batteries offer to a product.
func (r Region) bySpeed(p contract.Product) (prompt, slow Region) {
	if r.Slow == nil {
		return r, slow
	}
	if admission.TakesSlow(p) {
		slow = Region{Product: r.Product, Sustain: r.Sustain, Lasting: r.Slow.Lasting, Unstated: r.Slow.Unstated}
		slow.Offered = r.Pool().Slow().Offered
	}
	r.Offered, r.Slow = r.Offered-r.Slow.Counted, nil
	return r, slow
}

// Pool returns the region's equipment.
func (r Region) Pool() (pool admission.Pool) {
	for _, g := range r.Equipment {
		pool = append(pool, admission.Group(g))
	}
	return pool
}

// admittedLoads returns what the region's loads offer to a product.
func (r Region) admittedLoads(p contract.Product) unit.Watts {
	if r.Equipment == nil && !admission.BatteriesOnly(p) { // an earlier node does not tell them apart
		return r.OfferedByLoads
	}
	return r.Pool().Loads(p)
}

// Fit returns the largest share of a product, up to the one given, that the region's equipment can keep within the buyer's tolerance.
func (r Region) Fit(p contract.Product, share unit.Watts) unit.Watts {
	if r.Equipment == nil {
		return share
	}
	return r.Pool().Fit(p, share)
}
