package client

import (
	"context"
	"errors"
	"testing"

	"prearm/api"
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
