package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// These bound the requests in flight, so that the nodes have work while the client encodes and decodes. A region
// gets a new shard only between requests, so with more for one region, its last shard would grow too large.
const enrolmentsAtOnce, enrolmentsPerRegion = 8, 4

func enrolmentsInFlight(devices []api.Applicant) int {
	first, regions := devices[:min(len(devices), api.MaxEnrolment)], map[string]int{}
	for i := range first {
		if regions[first[i].Region]++; regions[first[i].Region]*enrolmentsAtOnce > len(first)*enrolmentsPerRegion {
			return enrolmentsPerRegion
		}
	}
	return enrolmentsAtOnce
}

// Enroll enrols any number of devices, and returns their credentials in the
// same order. Enrolling a device again gives the same credential. If progress
// is not nil, it is told how many are done.
func (c *Client) Enroll(ctx context.Context, devices []api.Applicant, progress func(done int)) ([]api.Credential, error) {
	return c.EnrollHolding(ctx, devices, nil, progress)
}

// EnrollHolding is Enroll for devices of which some already hold credentials, with the fallbacks that held gives by name.
func (c *Client) EnrollHolding(ctx context.Context, devices []api.Applicant, held map[string]api.Curve, progress func(done int)) ([]api.Credential, error) {
	return c.EnrollAgain(ctx, api.Applications{Devices: devices, Held: held}, progress)
}

// EnrollAgain is EnrollHolding for devices that must also keep their ids, or that have tags.
func (c *Client) EnrollAgain(ctx context.Context, all api.Applications, progress func(done int)) ([]api.Credential, error) {
	credentials := make([]api.Credential, len(all.Devices))
	err := c.enroll(ctx, all, progress, func(_ context.Context, first int, batch []api.Credential) error {
		copy(credentials[first:], batch)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return credentials, nil
}

// EnrollTo is EnrollAgain for a long list. It writes the credentials as they come, in the same order, each as a line of JSON.
func (c *Client) EnrollTo(ctx context.Context, w io.Writer, all api.Applications, progress func(done int)) error {
	turns := make([]chan struct{}, len(all.Devices)/api.MaxEnrolment+2)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	return c.enroll(ctx, all, progress, func(ctx context.Context, first int, batch []api.Credential) error {
		var lines bytes.Buffer
		lines.Grow(len(batch) * credentialBytes)
		for i, encoder := 0, json.NewEncoder(&lines); i < len(batch); i++ {
			if err := encoder.Encode(&batch[i]); err != nil {
				return err
			}
		}
		turn := first / api.MaxEnrolment
		select {
		case <-turns[turn]:
		case <-ctx.Done():
			return ctx.Err()
		}
		_, err := lines.WriteTo(w)
		if err == nil {
			close(turns[turn+1])
		}
		return err
	})
}

// credentialBytes is about the length of one in JSON.
const credentialBytes = 800

// enroll gives take the credentials of each batch, once they have been checked. It does so for several at once.
func (c *Client) enroll(ctx context.Context, all api.Applications, progress func(done int), take func(ctx context.Context, first int, _ []api.Credential) error) error {
	// As many more may have been enrolled, and be having their credentials checked.
	asking := make(chan struct{}, enrolmentsInFlight(all.Devices))
	return inBatches(ctx, all.Devices, api.MaxEnrolment, 2*cap(asking), progress, func(ctx context.Context, first int, batch []api.Applicant) error {
		in := partOf(all, batch)
		var issuer string
		var answer rawAnswer
		out := api.Enrolment{Devices: make([]api.Credential, 0, len(batch))}
		asking <- struct{}{}
		err := c.call(ctx, request{method: http.MethodPost, path: "/v1/devices", body: in, answeredBy: &issuer}, &answer)
		if <-asking; err == nil {
			err = answer.decode(&out)
		}
		if err == nil {
			err = checkHeld(issuer, in, out.Devices)
		}
		if err == nil {
			err = c.checkCredentials(ctx, issuer, batch, out.Devices)
		}
		if err != nil {
			return err
		}
		return take(ctx, first, out.Devices)
	})
}

// partOf returns the applications of some of a list's devices.
func partOf(all api.Applications, devices []api.Applicant) api.Applications {
	part := api.Applications{Devices: devices, Tags: map[string][]string{}, Held: map[string]api.Curve{}, HeldIDs: map[string]checkin.DeviceID{}, HeldRatings: map[string]unit.Watts{}}
	for _, a := range devices {
		if tags := all.Tags[a.Name]; len(tags) > 0 {
			part.Tags[a.Name] = tags
		}
		if rating := all.HeldRatings[a.Name]; rating > a.Rating {
			part.HeldRatings[a.Name] = rating
		}
		if fallback, ok := all.Held[a.Name]; ok {
			part.Held[a.Name] = fallback
		}
		if id, ok := all.HeldIDs[a.Name]; ok {
			part.HeldIDs[a.Name] = id
		}
	}
	return part
}

// checkHeld checks that each device has a credential, with the id and the fallback that it holds, if any.
func checkHeld(issuer string, in api.Applications, credentials []api.Credential) error {
	if len(credentials) != len(in.Devices) {
		return fmt.Errorf("asked to enrol %d devices, and got %d credentials", len(in.Devices), len(credentials))
	}
	for i, a := range in.Devices {
		if fallback, ok := in.Held[a.Name]; ok && credentials[i].Fallback != fallback {
			return untrusted(issuer, fmt.Errorf("%q has been given another fallback than it holds", a.Name))
		}
		if id, ok := in.HeldIDs[a.Name]; ok && credentials[i].ID != id {
			return fmt.Errorf("%q is already enrolled with another id than it holds; give it its new credential", a.Name)
		}
	}
	return nil
}

// Vet is a dry run of Enroll: it returns the error that Enroll would, and enrols nothing.
func (c *Client) Vet(ctx context.Context, devices []api.Applicant, progress func(done int)) error {
	const path = "/v1/devices?dry_run=true"
	var mu sync.Mutex
	allNew := map[string]int{}
	err := inBatches(ctx, devices, api.MaxEnrolment, enrolmentsAtOnce, progress, func(ctx context.Context, _ int, batch []api.Applicant) error {
		var vetted api.Enrolment
		err := c.Call(ctx, http.MethodPost, path, api.Applications{Devices: batch}, &vetted)
		mu.Lock()
		defer mu.Unlock()
		for region, n := range vetted.New {
			allNew[region] += n
		}
		return err
	})
	if err != nil || len(devices) <= api.MaxEnrolment {
		return err
	}
	return c.Call(ctx, http.MethodPost, path, api.Applications{Devices: devices[:1], AllNew: allNew}, nil)
}

func inBatches[T any](ctx context.Context, devices []T, size, atOnce int, progress func(int), send func(context.Context, int, []T) error) error {
	var (
		mu   sync.Mutex
		done int
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for first := 0; first < len(devices); first += size {
		batch := devices[first:min(first+size, len(devices))]
		group.Go(func() error {
			if err := send(ctx, first, batch); err != nil {
				return batchError{err, first}
			}
			mu.Lock()
			defer mu.Unlock()
			done += len(batch)
			if progress != nil {
				progress(done)
			}
			return nil
		})
	}
	// Only now: the other batches fail with the first one's error as their cause, and would each renumber it.
	if failed, ok := errors.AsType[batchError](group.Wait()); ok {
		return renumber(failed.error, failed.first)
	}
	return nil
}

// A batchError is the failure of the batch that starts at the device first.
type batchError struct {
	error
	first int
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
