package apiserver

import (
	"context"
	"net/http"
	"sync"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A request lasts no longer than its token. It may wait for minutes, for its body, in a gate or on a shard,
// so the token is checked again before anything is done or shown, and is watched meanwhile.
const (
	tokenPollInterval = 250 * time.Millisecond
	// lastWords is how long a request has to end by itself once its token has. It may be the one that revoked it.
	lastWords = 2 * time.Second
)

// checkToken refuses a caller whose token has been revoked or has expired, by this node's fleet config.
func (s *Server) checkToken(ctx context.Context) error { return s.checkPrincipal(caller(ctx)) }

func (s *Server) checkPrincipal(who principal) error {
	if who.Role == fleet.Authority {
		return nil
	}
	if _, refusal := s.cfg.FleetConfig().Authorize(who.Hash, who.Role, s.now()); refusal != nil {
		return refusal
	}
	return nil
}

// watchToken calls end once the caller's token has been refused for lastWords. stop waits for any such call.
func (s *Server) watchToken(ctx context.Context, end func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var watching sync.WaitGroup
	watching.Go(func() {
		for clock.Sleep(ctx, tokenPollInterval) {
			if s.checkToken(ctx) != nil && clock.Sleep(ctx, lastWords) {
				end()
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// hangUp fails the reads and writes of a request's connection, until a new deadline is set.
func hangUp(w http.ResponseWriter) {
	control, past := http.NewResponseController(w), time.Now().Add(-time.Second)
	_ = control.SetReadDeadline(past) // where there are deadlines
	_ = control.SetWriteDeadline(past)
}
