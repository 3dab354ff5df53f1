package api

import (
	"time"

	"prearm/protocol/unit"
)

// History is the reserve and the frequency over a period, in equal steps.
type History struct {
	Step      Seconds         `json:"step_s" doc:"A minute if the period began within the last six hours, ten minutes within three days, and otherwise an hour."`
	Reserve   []PastReserve   `json:"reserve" doc:"A step is left out if the reserve was never known in it."`
	Gaps      []HistoryGap    `json:"gaps,omitempty" doc:"The steps of the reserve, from its first on, that are left out or cover only a part of their time."`
	Frequency []PastFrequency `json:"frequency" doc:"A step is left out if the live meter had no sample in it."`
}

// A PastReserve is one step of a region's history, or of the fleet's. It is from readings a few seconds apart, and is not what is paid by.
type PastReserve struct {
	From        time.Time  `json:"from"`
	Share       unit.Watts `json:"share_mean_w"`
	Armed       unit.Watts `json:"armed_mean_w"`
	ArmedLowest unit.Watts `json:"armed_lowest_w"`
	Offered     unit.Watts `json:"offered_mean_w"`
}

// A HistoryGap is a run of steps in which the reserve was not always known, because a shard was not heard or the fleet group had no leader.
type HistoryGap struct {
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Unknown Seconds   `json:"unknown_s" doc:"For how long in all. That time is in none of the steps' figures."`
}

// A PastFrequency is one step of the reference meter's history.
type PastFrequency struct {
	From    time.Time `json:"from"`
	Mean    float64   `json:"mean_hz" doc:"Over the time that was measured."`
	Lowest  float64   `json:"lowest_hz"`
	Highest float64   `json:"highest_hz"`
}

// A TimeZone is the market's.
type TimeZone struct {
	Name string `json:"name" maxLength:"64" doc:"From the IANA database, such as Europe/Stockholm."`
}
