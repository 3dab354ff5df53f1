package apiserver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
	"prearm/protocol/contract"
)

// A pause keeps enrolments from handing out fallbacks between the check of a smaller contract and its commit. It is
// kept by the fleet group's leader, and ends when the fleet config changes, or the request for the contract has timed out.
type pause struct {
	mu      sync.Mutex
	running int // enrolments
	version uint64
	until   time.Time
}

// enter counts an enrolment as running, unless there is a pause.
func (p *pause) enter(version uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if version <= p.version && time.Now().Before(p.until) {
		return false
	}
	p.running++
	return true
}

func (p *pause) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running--
}

// begin starts a pause, or renews it, and reports whether every enrolment has ended.
func (p *pause) begin(version uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.version, p.until = version, time.Now().Add(defaultTimeout)
	return p.running == 0
}

func (s *Server) beginEnrolment(ctx context.Context) (end func(), _ error) {
	for !s.pause.enter(s.cfg.FleetConfig().Version) {
		if !clock.Sleep(ctx, leaderPollInterval) {
			return nil, errors.New("a smaller contract is being set")
		}
	}
	return s.pause.leave, nil
}

// pauseEnrolments returns once none is running. It runs on the fleet group's leader.
func (s *Server) pauseEnrolments(ctx context.Context, _ struct{}) (*struct{}, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	for !s.pause.begin(s.cfg.FleetConfig().Version) {
		if !clock.Sleep(ctx, leaderPollInterval) {
			return nil, errors.New("an enrolment is under way, and its fallbacks may not fit")
		}
	}
	return &struct{}{}, nil
}

// lowersLeastShare reports whether a schedule leaves some region less room for fallbacks than the config's does.
func lowersLeastShare(config *fleet.Config, schedule contract.Schedule) bool {
	return slices.ContainsFunc(config.Regions(), func(region string) bool {
		was, _ := config.Schedule.ShareRange(region)
		least, _ := schedule.ShareRange(region)
		return least < was
	})
}
