package prequalify

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/nordic"
)

// V5602. The homes' clocks are a little fast, so the last look finds most of them done with the test.
func TestTheEndOfATestIsNoFallInItsRestoring(t *testing.T) {
	const length = 2 * time.Minute
	start := time.Unix(1_900_000_000, 0)
	test := api.Test{Start: start, End: start.Add(length)}
	for early := time.Duration(0); early <= 3*time.Second; early += 500 * time.Millisecond {
		var log restoringLog
		for at := time.Duration(0); at <= length; at += watchInterval {
			r := api.RegionTelemetry{Restoring: 6000, BaselineAge: api.InSeconds(time.Second)}
			if at >= length-early {
				r.Restoring = 2000
			}
			log.add(test, start.Add(at), &r)
		}
		powers, err := log.steps(int(length / nordic.Step))
		if err != nil {
			t.Fatal(err)
		}
		if least := slices.Min(powers); least != 6000 {
			t.Errorf("homes that end %v early are logged as falling to %d W", early, least)
		}
	}
}
