// Shortfall prints, second by second, each region of a run whose deliverable power fell under 97% of its share.
//
// Usage: shortfall RUN
package main

import (
	"fmt"
	"log"
	"math"
	"os"

	"prearm/internal/sim/check"
	"prearm/internal/sim/run"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: shortfall RUN")
	}
	s, err := check.Judge(run.Folder(os.Args[1]).History())
	if err != nil {
		log.Fatal(err)
	}
	line := func(name string, megawatts []float64, share float64) {
		fmt.Printf("%s, %%:", name)
		for i := 0; i < len(megawatts); i += int(math.Ceil(1 / s.Series.StepS)) {
			fmt.Printf(" %.0f", 100*megawatts[i]/share)
		}
		fmt.Println()
	}
	for i, r := range s.Regions {
		if r.DeliverableMin < 0.97 {
			line(r.Name+" could deliver", s.Series.Regions[i].Deliverable, r.MW)
			line("  was reported at", s.Series.Regions[i].Reported, r.MW)
			line("  had in force", s.Series.Regions[i].InForce, r.MW)
			line("  all regions had borrowed", s.Series.Fleet.Borrowed, r.MW)
		}
	}
}
