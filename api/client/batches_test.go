package client

import (
	"context"
	"errors"
	"strings"
	"testing"

	"prearm/api"
	"prearm/protocol/checkin"
)

// The requests that are cancelled fail with that same refusal as their cause.
func TestARefusalOfOneBatchNamesItsOwnRow(t *testing.T) {
	err := inBatches(t.Context(), make([]api.Applicant, 4*api.MaxEnrolment), api.MaxEnrolment, enrolmentsAtOnce, nil, func(ctx context.Context, first int, _ []api.Applicant) error {
		if first == api.MaxEnrolment {
			return &api.Problem{Errors: []api.Fault{api.DeviceFault(7, "it clashes")}}
		}
		<-ctx.Done()
		return context.Cause(ctx)
	})
	problem, _ := errors.AsType[*api.Problem](err)
	if row, _ := problem.Errors[0].Device(); row != api.MaxEnrolment+7 {
		t.Errorf("it names row %d", row)
	}
}

func TestARefusalOfALaterPartSaysWhatWasDone(t *testing.T) {
	refusal := errors.New("none was moved")
	for refused, want := range map[checkin.DeviceID]string{1: "none was moved", 5: "the first 4 of 5 devices are moving"} {
		err := inParts([]checkin.DeviceID{1, 2, 3, 4, 5}, 2, "are moving", func(part []checkin.DeviceID) error {
			if part[0] == refused {
				return refusal
			}
			return nil
		})
		if !errors.Is(err, refusal) || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("it says %q", err)
		}
	}
}
