package api

import (
	"time"

	"prearm/protocol/unit"
)

// A TestOrder asks for a prequalification test to be played.
type TestOrder struct {
	Region string `json:"region" maxLength:"200"`
	Warrant
}

// A Test is a prequalification test that has been ordered.
type Test struct {
	Region string    `json:"region"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
}

// TestStep is the time between the samples of a TestLog.
const TestStep = 100 * time.Millisecond

// A TestLog is what a region's homes have reported of a test.
type TestLog struct {
	Homes    int          `json:"homes" doc:"How many have a saved report of it."`
	Baseline unit.Watts   `json:"baseline_w" doc:"What those drew before they responded."`
	Response []unit.Watts `json:"response_w" doc:"Their power against that baseline, every 0.1 s from the start to the end."`
}
