package virtual

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// A meddler whose requests were all refused would test nothing.
func TestExtremeRequestsAreTakenAndStopNothing(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s, err := scenario.Load("testdata/meddler.yaml")
	must(t, err)
	if !depth.Long() {
		s.Faults = []scenario.Fault{{Do: scenario.Meddle, For: new(8 * time.Second)}}
		s.Name = brief
	}
	o := play(t, s, powerLoss)
	o.demandRecovery(t)
	for _, request := range []string{
		"import a sparse week", "import a flapping recording", "import a dip of a week",
		"settle an old event", "book blocks at their limits", "read a long period", "churn tokens",
	} {
		o.demand(t, strings.Contains(o.story, request+": done"), "no request to %s was taken", request)
	}
}

func TestTheTrueRecordingUndoesAWrongMeter(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("testdata/wrong-meter.yaml")
	must(t, err)
	o := play(t, s, powerLoss)
	o.demandRecovery(t)
	o.demand(t, o.Events == 2 && o.MissingRecords == 0, "want the two true events, with no record missing")
}
