package api

import (
	"time"

	"prearm/protocol/unit"
)

// A Preview says what setting a contract would change, and whether the fleet could fill it.
type Preview struct {
	Terms    []string       `json:"terms" doc:"Each standing term that would change, in words."`
	Periods  []PeriodChange `json:"periods" doc:"The standing contract, if its shares or products would change, and each period whose booked sales would."`
	Warnings []Warning      `json:"warnings" doc:"They do not keep the contract from being set."`
}

// A PeriodChange is what would be due in one period or, if it has no times, outside all blocks.
type PeriodChange struct {
	From    time.Time     `json:"from,omitzero"`
	To      time.Time     `json:"to,omitzero"`
	Regions []ShareChange `json:"regions"`
}

// A ShareChange is one region's part of a PeriodChange.
type ShareChange struct {
	Region        string      `json:"region"`
	Product       string      `json:"product"`
	ProductBefore string      `json:"product_before"`
	Before        unit.Watts  `json:"before_w"`
	After         unit.Watts  `json:"after_w"`
	Offered       *unit.Watts `json:"offered_w,omitempty" doc:"What its devices offer now. Absent if a shard was not heard."`
}
