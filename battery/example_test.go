package battery_test

import (
	"fmt"
	"time"

	"prearm/battery"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An owner would discharge at 5 kW, but 3 kW are sold. A real shell takes the Holding from its device, by HoldingOf.
func Example() {
	const kWh = 3_600_000
	in := battery.Input{
		Wish: -5000, Wishes: true, Rating: 5000,
		Room: battery.Room{plan.Low: {Watts: 5000, Energy: 6 * kWh}, plan.High: {Watts: 5000, Energy: 2 * kWh}},
	}
	sold := &in.Holdings[plan.Low]
	sold.Lent = 5000
	sold.Event = battery.Slice{Watts: 3000, Terms: battery.TermsOf(plan.Curve{}, 20*time.Minute)}

	var manager battery.Manager
	var now unit.Instant
	run := func(frequency unit.Millihertz, asked unit.Watts) {
		in.Frequency, sold.Asked, sold.Busy = frequency, asked, asked > 0
		for range 5 {
			now = now.Add(time.Second)
			in.Draw, in.Read = manager.Step(now, &in).Draw, now
		}
		fmt.Printf("at %d mHz it draws %d W\n", frequency, in.Draw)
	}
	run(50_000, 0)
	run(49_700, 1500)

	// Output:
	// at 50000 mHz it draws -2000 W
	// at 49700 mHz it draws -3500 W
}
