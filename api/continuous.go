package api

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A ContinuousBooking is an auction's results for a continuous product. All of them are booked, or none.
type ContinuousBooking struct {
	Results []ContinuousSale `json:"results" minItems:"1" maxItems:"100000"`
}

// A ContinuousDeclaration says what some regions sold of a continuous product, in past times that the books have wrong.
type ContinuousDeclaration struct {
	Sales  []ContinuousSale `json:"sales" minItems:"1" maxItems:"1000" doc:"Each counts as far as it is past, and the later of two counts. One without a price keeps the one in the books."`
	Reason string           `json:"reason" minLength:"1" maxLength:"200" doc:"For the audit log."`
}

// A ContinuousSale is what one region owes in each direction for one period, beside its product for dips.
type ContinuousSale struct {
	From    time.Time              `json:"from"`
	To      time.Time              `json:"to"`
	Region  string                 `json:"region" maxLength:"200"`
	Product plan.ContinuousProduct `json:"product"`
	Share   unit.Watts             `json:"share_w" minimum:"0" doc:"Zero cancels what was booked for the period."`
	Price   contract.Price         `json:"price,omitempty" maxLength:"2000" doc:"For a megawatt in an hour, as in 12.5 EUR."`
}

// Sale returns the sale as the cluster keeps it.
func (s ContinuousSale) Sale() contract.ContinuousSale {
	period := contract.Period{From: unit.FromTime(s.From), To: unit.FromTime(s.To)}
	return contract.ContinuousSale{Period: period, Region: s.Region, Product: s.Product, Share: s.Share, Price: s.Price}
}

// ContinuousSaleOf undoes [ContinuousSale.Sale].
func ContinuousSaleOf(s contract.ContinuousSale) ContinuousSale {
	return ContinuousSale{s.From.Time(), s.To.Time(), s.Region, s.Product, s.Share, s.Price}
}

// A ContinuousReserve is what the fleet holds of its continuous product now.
type ContinuousReserve struct {
	Product plan.ContinuousProduct `json:"product,omitempty" doc:"The one that the envelope names, if any."`
	Regions []ContinuousRegion     `json:"regions"`
	Sales   []ContinuousSale       `json:"sales,omitzero" doc:"Those that have not ended. A Capacity leaves them out."`

	Unconfirmed bool `json:"unconfirmed,omitempty" doc:"The fleet group's leader did not confirm the sales within a second, so they may have changed."`
}

// A ContinuousPlan is one device's part of that. Each figure is watts in each direction.
type ContinuousPlan struct {
	Product   plan.ContinuousProduct `json:"product"`
	Held      unit.Watts             `json:"held_w" doc:"The share of the plan that it last acknowledged."`
	Sent      unit.Watts             `json:"sent_w" doc:"The share of the plan that it was last granted."`
	LeaseLeft Seconds                `json:"lease_left_s" doc:"How much longer it surely has a plan."`
	Armed     unit.Watts             `json:"armed_w" doc:"The smaller share, as far as it has the charge, while that lease lasts."`
	Reach     unit.Watts             `json:"reach_w" doc:"What it could hold with notice, if it sold nothing else."`
}

// A ContinuousRegion is one region's part of that. Each figure is watts in each direction.
type ContinuousRegion struct {
	Name    string     `json:"name"`
	Sold    unit.Watts `json:"sold_w"`
	Armed   unit.Watts `json:"armed_w" doc:"The shares of unexpired plans that homes have acknowledged, as far as they have the charge."`
	Ceiling unit.Watts `json:"ceiling_w" doc:"The shares of all plans that homes may hold. A shard that did not answer counts for its room."`
	Room    unit.Watts `json:"room_w" doc:"What its shards may have in force. Any more than it has sold is cover for other regions."`
	Reach   unit.Watts `json:"reach_w" doc:"What its batteries could hold with notice, if they sold nothing else."`
	Homes   int        `json:"homes" doc:"Those that offer the product."`
	Unheard bool       `json:"unheard,omitempty" doc:"A shard did not answer, and counts for nothing in armed_w."`
}
