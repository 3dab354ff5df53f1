package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"prearm/internal/api"
)

// enrolmentsAtOnce keeps the node busy while this side encodes and decodes.
const enrolmentsAtOnce = 4

// Enroll enrols any number of devices, and returns their credentials in the
// same order. Enrolling a device again gives the same credential. If progress
// is not nil, it is told how many are done.
func (c *Client) Enroll(ctx context.Context, devices []api.Applicant, progress func(done int)) ([]api.Credential, error) {
	credentials := make([]api.Credential, len(devices))
	var (
		mu   sync.Mutex
		done int
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(enrolmentsAtOnce)
	for first := 0; first < len(devices); first += api.MaxEnrolment {
		batch := devices[first:min(first+api.MaxEnrolment, len(devices))]
		group.Go(func() error {
			var out api.Enrolment
			if err := c.Call(ctx, http.MethodPost, "/v1/devices", api.Applications{Devices: batch}, &out); err != nil {
				return renumber(err, first)
			}
			if len(out.Devices) != len(batch) {
				return fmt.Errorf("asked to enrol %d devices, and got %d credentials", len(batch), len(out.Devices))
			}
			copy(credentials[first:], out.Devices)
			mu.Lock()
			defer mu.Unlock()
			if done += len(batch); progress != nil {
				progress(done)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// renumber makes a problem count devices from the start of the caller's list,
// and not of one batch.
func renumber(err error, first int) error {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		for i, fault := range problem.Errors {
			if row, ok := fault.Device(); ok {
				problem.Errors[i] = api.DeviceFault(first+row, fault.Message)
			}
		}
	}
	return err
}
