package api

import (
	"time"

	"prearm/protocol/unit"
)

// A ForecastHour is what one region can sell in one hour.
type ForecastHour struct {
	From     time.Time   `json:"from"`
	Region   string      `json:"region"`
	Product  string      `json:"product"`
	Sellable *unit.Watts `json:"sellable_w" doc:"What it offered all through that hour of the day, on nine days in ten. Null with under nine days."`
	Days     int         `json:"days" doc:"On how many of the last 28 it had that product in that hour."`
}
