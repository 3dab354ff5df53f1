package api

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Telemetry is what a grid operator watches. Powers count export as positive.
type Telemetry struct {
	Time    time.Time         `json:"time"`
	Hz      float64           `json:"hz,omitempty" doc:"The reference meter's latest sample. Absent if that is over 5 s old."`
	Regions []RegionTelemetry `json:"regions"`
}

// RegionTelemetry is one region's, for the product that it sells now.
type RegionTelemetry struct {
	Region  string     `json:"region"`
	Product string     `json:"product"`
	Whole   bool       `json:"whole" doc:"Every shard was heard, and is in touch with its homes. If not, the figures are old, or cover only a part."`
	Sold    unit.Watts `json:"sold_w"`
	Held    unit.Watts `json:"held_w" doc:"What is surely armed, as of this reading."`

	Baseline    unit.Watts `json:"baseline_w" doc:"Measured: what the equipment would give if it were left alone, by each home's last check-in."`
	BaselineAge Seconds    `json:"baseline_age_s" doc:"The mean age of those check-ins."`
	Metered     int        `json:"metered_devices" doc:"How many there were. A device that sends no telemetry is in neither baseline nor power."`

	Restoring unit.Watts `json:"restoring_w,omitempty" doc:"In a test of energy management, the power by which batteries are bringing their charge back, by the same check-ins. It is part of the baseline."`

	Activated    unit.Watts `json:"activated_w" doc:"The response."`
	Estimated    bool       `json:"activated_estimated" doc:"A response is owed, so activated_w and power_w may be far out. They are scaled up from the homes that have just checked in, if any have. Otherwise they sum what each home last measured."`
	Unknown      bool       `json:"activated_unknown,omitempty" doc:"A response is owed, and too few homes have checked in to say what it is. activated_w and power_w then have only what has been heard, and are no figures for a grid operator."`
	ActivatedAge Seconds    `json:"activated_age_s"`

	Power     unit.Watts `json:"power_w" doc:"The baseline plus the response."`
	Endurance Seconds    `json:"endurance_s" doc:"Estimated: the time that every offer is sized for, less the time since the running event began."`

	Continuous *ContinuousTelemetry `json:"continuous,omitempty" doc:"Present if the envelope names a continuous product. Its response is part of baseline_w."`
}

// ContinuousTelemetry is a region's, for the continuous product. The measured log has its power and baseline for each second.
type ContinuousTelemetry struct {
	Product   plan.ContinuousProduct `json:"product"`
	Sold      unit.Watts             `json:"sold_w"`
	Held      unit.Watts             `json:"held_w" doc:"What is surely armed, in each direction."`
	Activated *unit.Watts            `json:"activated_w" doc:"Estimated: what the line asks of held_w at hz. It is null without hz."`
}
