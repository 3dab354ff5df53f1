package mesh_test

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

func TestALargeCallTakesFewRoundTripsBeyond200Milliseconds(t *testing.T) {
	if known.Bug(t, "K53", "it took") {
		return
	}
	wantFewRoundTrips(t, 210*time.Millisecond)
}
