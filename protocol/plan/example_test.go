package plan_test

import (
	"fmt"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A battery follows a line. A heater can only be on or off, so it gets a step.
func ExampleCurve_At() {
	battery := plan.Curve{Watts: 3000, Shape: plan.Line}
	heater := plan.Curve{Watts: 2000, Shape: plan.Step, Level: 20}
	for _, frequency := range []unit.Millihertz{49_900, 49_700, 49_500} {
		fmt.Printf("%d mHz: battery %d W, heater %d W\n", frequency, battery.At(frequency), heater.At(frequency))
	}
	// Output:
	// 49900 mHz: battery 0 W, heater 0 W
	// 49700 mHz: battery 1000 W, heater 0 W
	// 49500 mHz: battery 3000 W, heater 2000 W
}
