package apiserver

import (
	"context"
	"fmt"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A node cannot tell whether it was started on an old disk, with a token that it had seen revoked, or a
// contract that it had seen changed (promise 6). So it takes no token until it has caught up. No disk can
// be out of date about the authority, which may always see why the node waits, and tell it to go on.

// standingTimeout is how long a request waits for a node that has just started.
const standingTimeout = 2 * time.Second

// confirmTimeout is how long a read that needs no quorum waits for the fleet group's leader to confirm it.
const confirmTimeout = time.Second

// servesOldDisk reports whether a route is served by a node that has not caught up.
func (r route) servesOldDisk(isAuthority bool) bool {
	switch r.id {
	case "read-clock":
		return true // /healthz shows anyone the clock, and the meter must not lose a reading
	case "get-cluster", "get-metrics":
		return isAuthority
	}
	return r.role == fleet.Authority && !strings.HasPrefix(r.pattern, "GET ")
}

// restsOnConfig reports whether a route needs a quorum, and yet answers or refuses from this node's fleet config.
func (r route) restsOnConfig() bool {
	switch r.id {
	case "set-contract", "cancel-block", "add-node", "drain-node", "remove-node", "get-retention", "plan-export", "download-export", "confirm-export":
		return true
	}
	return false
}

func (s *Server) awaitCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, standingTimeout)
	defer cancel()
	for {
		caughtUp, unheard := s.cfg.CaughtUp()
		if caughtUp {
			return nil
		}
		if !clock.Sleep(ctx, leaderPollInterval) {
			return fmt.Errorf("this node's disk may be old: since it started, neither the fleet group's leader nor the nodes %q have borne it out. "+
				"Ask another, start those, or see why it waits with: prearm status --authority FILE", unheard)
		}
	}
}

// catchUp gives this node's fleet config every change that was confirmed before the request came.
func (s *Server) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	return s.cfg.Fleet.CatchUp(ctx)
}

// isCurrent is catchUp for a read that needs no quorum, and so waits only a moment for one.
func (s *Server) isCurrent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	return s.inTouch() && s.catchUp(ctx) == nil
}

// inTouch reports whether this node would have heard of a change: the leader hands on each config that it takes.
func (s *Server) inTouch() bool {
	caughtUp, _ := s.cfg.CaughtUp()
	return caughtUp && s.cfg.Fleet.Leader() != topology.Nobody
}
