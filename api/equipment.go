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
