package api

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A TallyRecord is one home's account of a continuous product in one quarter-hour. Its watts are means over the whole of that.
type TallyRecord struct {
	From       time.Time        `json:"from"`
	Device     checkin.DeviceID `json:"device"`
	Name       string           `json:"name"`
	Region     string           `json:"region"`
	Status     string           `json:"status" enum:"reported,missing,unplaced"`
	Length     int              `json:"length_s" doc:"The time that its tallies cover."`
	Unmeasured int              `json:"unmeasured_s" doc:"The part of that in which it had a share and no readings."`
	Offered    unit.Watts       `json:"offered_w"`
	Held       unit.Watts       `json:"held_w"`
	OwedUp     unit.Watts       `json:"owed_up_w" doc:"What the line asked for below nominal."`
	OwedDown   unit.Watts       `json:"owed_down_w"`
	Up         unit.Watts       `json:"up_w" doc:"What it delivered at those times, against its baseline."`
	Down       unit.Watts       `json:"down_w"`
	Error      unit.Watts       `json:"error_w"`
	Baseline   unit.Watts       `json:"baseline_w"`
}

// A QuarterScore says how well one group of regions followed a continuous product's line in one quarter-hour.
type QuarterScore struct {
	From    time.Time              `json:"from"`
	Group   string                 `json:"group,omitempty" doc:"Regions that are in no group are scored together."`
	Product plan.ContinuousProduct `json:"product"`
	Seconds int                    `json:"sold_s" doc:"For how long anything was sold."`
	Held    int                    `json:"held_s" doc:"For how much of that at least 97% was armed."`
	Gaps    int                    `json:"gap_s" doc:"For how much of it the log or the meter has a gap."`
	Error   *float64               `json:"error" doc:"The mean distance from the line, as a part of the sale. Null if over half of the time is gaps."`
}

// A LogSecond is one second of a region's measured log. Power is drawn from the grid, by the batteries that have a share.
type LogSecond struct {
	At        time.Time   `json:"at"`
	Sold      unit.Watts  `json:"sold_w"`
	Armed     unit.Watts  `json:"armed_w"`
	Covered   unit.Watts  `json:"covered_w" doc:"The shares of the homes whose readings have come."`
	Draw      *unit.Watts `json:"draw_w" doc:"Null in a gap, where those are under 97% of what was armed."`
	Baseline  *unit.Watts `json:"baseline_w" doc:"What they would have drawn without the continuous product."`
	Frequency *float64    `json:"frequency_hz" doc:"By the reference meter."`
}
