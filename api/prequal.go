package api

import (
	"time"

	"prearm/protocol/checkin"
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
	Stopped  bool         `json:"stopped,omitempty" doc:"It was stopped before its end. That is known only until a test is ordered for after that end."`
	Parts    []TestPart   `json:"parts,omitempty" doc:"One for each home that has reported the test, or a real dip during it."`
}

// A TestPart is the part that one home took in a test.
type TestPart struct {
	Device  checkin.DeviceID `json:"device"`
	Share   unit.Watts       `json:"share_w,omitempty" doc:"The largest of the plans that its reports of the test name."`
	Until   Seconds          `json:"until_s" doc:"How long after the start those reports end."`
	Yielded bool             `json:"yielded,omitempty" doc:"It read a real dip meanwhile, which ends a test."`
}
