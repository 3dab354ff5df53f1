package apiserver

import (
	"context"
	"errors"
	"sync"

	"prearm/api"
)

// heldNames lets only one enrolment at a time have a name, from its vetting until its shards have answered.
// Otherwise two could pass the vetting, and the second be refused after it had changed something.
type heldNames struct {
	mu   sync.Mutex
	held map[string]chan struct{} // closed when the name is free; bounded by the gate for enrolments
}

// hold waits until no other enrolment has any of the names.
func (h *heldNames) hold(ctx context.Context, applicants []api.Applicant) (release func(), _ error) {
	done := make(chan struct{})
	for busy := h.take(applicants, done); busy != nil; busy = h.take(applicants, done) {
		select {
		case <-busy:
		case <-ctx.Done():
			return nil, errors.New("another enrolment of one of these names is under way")
		}
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, a := range applicants {
			delete(h.held, a.Name)
		}
		close(done)
	}, nil
}

// take takes all of the names, or returns what to wait for.
func (h *heldNames) take(applicants []api.Applicant, done chan struct{}) (busy chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, a := range applicants {
		if busy := h.held[a.Name]; busy != nil {
			return busy
		}
	}
	if h.held == nil {
		h.held = make(map[string]chan struct{})
	}
	for _, a := range applicants {
		h.held[a.Name] = done
	}
	return nil
}
