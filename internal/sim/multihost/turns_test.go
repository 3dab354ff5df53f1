package multihost

import (
	"context"
	"errors"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/clock"
)

// A reluctant cluster refuses its first enrolment.
type reluctant struct{ asked int }

func (r *reluctant) Enroll(_ context.Context, devices []api.Applicant, _ func(int)) ([]api.Credential, error) {
	if r.asked++; r.asked == 1 {
		return nil, errors.New("busy")
	}
	return make([]api.Credential, len(devices)), nil
}

func TestAHostWaitsForItsTurnToEnrolAndAsksAgain(t *testing.T) {
	_, addr := collect(t)
	m := must(Join(t.Context(), addr, "ours", clock.NewRuntime()))
	defer m.Close()
	for range hostsEnrolling - 1 {
		defer must(m.awaitTurn(t.Context())).Close()
	}
	last, cluster := must(m.awaitTurn(t.Context())), &reluctant{}

	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := m.InTurn(cluster).Enroll(brief, nil, nil); err == nil || cluster.asked > 0 {
		t.Fatalf("with every turn taken, it asked %d times: %v", cluster.asked, err)
	}
	last.Close()
	if credentials, err := m.InTurn(cluster).Enroll(t.Context(), make([]api.Applicant, 3), nil); len(credentials) != 3 {
		t.Errorf("got %d credentials: %v", len(credentials), err)
	}
}
