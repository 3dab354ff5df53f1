package api

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Booking is an auction's results. All of them are booked, or none.
type Booking struct {
	Results []Result `json:"results" minItems:"1" maxItems:"100000"`

	Continuous []ContinuousSale `json:"continuous,omitempty" maxItems:"100000" doc:"Results for the continuous product, which are judged and booked with the others."`
}

// A Result is what one region won for one period. It changes no other region, and no other time.
type Result struct {
	From    time.Time         `json:"from"`
	To      time.Time         `json:"to"`
	Region  string            `json:"region" maxLength:"200"`
	Product *contract.Product `json:"product,omitempty" doc:"Unless given, the one that the region has then."`
	Share   unit.Watts        `json:"share_w" minimum:"0" doc:"Zero changes nothing where the region has another product, booked or standing."`
	Price   contract.Price    `json:"price,omitempty" maxLength:"2000" doc:"For a megawatt in an hour, as in 12.5 EUR. Results of one region, product and time add up if each has a price. If it is left out, the time keeps its price."`
}

// An Arming stands regions down, or arms them again.
type Arming struct {
	Regions []string `json:"regions" minItems:"1" maxItems:"1000"`
	Armed   bool     `json:"armed" doc:"If false, they have no share, whatever has been sold, until this is sent with true."`
}
