package settler

import (
	"testing"

	"prearm/internal/sys/known"
)

// Line 25: where a report's event cannot be known, its record says so. Months went by with no meter, and the wall clocks are not trusted.
func TestAnEventIsSettledThoughThePastIsUndated(t *testing.T) {
	if known.Bug(t, "B6", "there is no statement") {
		return
	}
	if err := draftAfterAnUndatedPast(t); err != nil {
		t.Errorf("there is no statement: %v", err)
	}
}
