package multihost

import (
	"context"
	"io"
	"net/http"
	"time"

	"prearm/api"
	"prearm/internal/sim/host"
	"prearm/internal/sys/clock"
)

// Hosts take turns to enrol. All at once, they would ask a cluster for more than it can do before their calls time out.
const (
	hostsEnrolling   = 24
	devicesEnrolling = 500_000
	// turnTimeout ends the turn of a machine that has died.
	turnTimeout = 2 * time.Minute
	// enrolmentTries is how often a host asks before it gives up, and so spoils the run. Asking again does no harm.
	enrolmentTries = 10
)

func enrolmentTurns(config CollectorConfig) int {
	return min(hostsEnrolling, 1+int(int64(config.Hosts)*devicesEnrolling/int64(max(config.Scenario.Devices(), 1))))
}

// giveTurn answers once it is the caller's turn, which lasts until it hangs up.
func (c *Collector) giveTurn(w http.ResponseWriter, r *http.Request) {
	select {
	case c.enrolling <- struct{}{}:
		defer func() { <-c.enrolling }()
	case <-r.Context().Done():
		panic(http.ErrAbortHandler) // a caller that is hanging up could still take any answer for a turn
	}
	if http.NewResponseController(w).Flush() == nil {
		clock.Sleep(r.Context(), turnTimeout)
	}
}

func (m *Member) awaitTurn(ctx context.Context) (turn io.Closer, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url+"/turn", nil)
	if err != nil {
		return nil, err
	}
	err = persist(ctx, func() error {
		resp, err := m.http.Do(req) //nolint:bodyclose // that ends the turn
		if err == nil {
			turn = resp.Body
		}
		return err
	})
	return turn, err
}

// InTurn returns an Enroller that waits for this machine's turn.
func (m *Member) InTurn(cluster host.Enroller) host.Enroller { return inTurn{m, cluster} }

type inTurn struct {
	member  *Member
	cluster host.Enroller
}

func (e inTurn) Enroll(ctx context.Context, devices []api.Applicant, progress func(done int)) ([]api.Credential, error) {
	turn, err := e.member.awaitTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	for tries := 1; ; tries++ {
		credentials, err := e.cluster.Enroll(ctx, devices, progress)
		if err == nil || tries == enrolmentTries || !clock.Sleep(ctx, time.Duration(tries)*retryInterval) {
			return credentials, err
		}
	}
}
