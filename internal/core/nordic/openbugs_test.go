package nordic

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// The operators' programme holds the last level for at least 300 s, from 750 s.
func TestTheFastRampTestIsAsLongAsTheOperatorsAsk(t *testing.T) {
	if known.Bug(t, "H415", "the test lasts") {
		return
	}
	if length := DynamicProgramme()[0].Signal.Length(); length < 1050*time.Second {
		t.Errorf("the test lasts %v", length)
	}
}
