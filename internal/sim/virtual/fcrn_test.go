package virtual

import (
	"testing"

	"prearm/internal/sim/scenario"
)

func TestFCRNIsFollowedLoggedAndRecorded(t *testing.T) {
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	o := play(t, s, crash)
	o.demandTimelyRecovery(t)
	t.Log(o.Continuous)
}
