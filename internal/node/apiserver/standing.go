package apiserver

import (
	"context"
	"errors"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
)

// A Standing says how far a node's fleet config can be trusted. A node cannot tell whether it was started on
// an old disk, with a token that it had seen revoked, or a contract that it had seen changed (promise 6).
type Standing int

const (
	// Unchecked is the standing of a node that has just started.
	Unchecked Standing = iota
	// Compared says that three other nodes have held no newer config, and that none had caught up.
	// That may be all that can be had after a blackout.
	Compared
	// CaughtUp says that the config has every change that was confirmed before the node started.
	CaughtUp
)

// standingTimeout is how long a read waits for a node that has just started.
const standingTimeout = 2 * time.Second

// confirmTimeout is how long a read that needs no quorum waits for the fleet group's leader to confirm it.
const confirmTimeout = time.Second

var errMayBeOld = errors.New("this node has not heard from enough others since it started, and its disk may be old: ask another")

// needs returns the standing without which a route is not served. The fleet group checks the token of a change itself.
func (r route) needs() Standing {
	switch r.id {
	case "get-cluster", "get-capacity", "watch-capacity", "get-metrics", "read-clock":
		return Unchecked // they show why the node waits, and the meter must not lose a reading
	case "get-contract", "list-tokens", "get-keys":
		return CaughtUp // they show the config itself
	}
	if strings.HasPrefix(r.pattern, "GET ") {
		return Compared
	}
	return Unchecked
}

// restsOnConfig reports whether a route needs a quorum, and yet answers or refuses from this node's fleet config.
func (r route) restsOnConfig() bool {
	switch r.id {
	case "set-contract", "cancel-block", "add-node", "drain-node", "remove-node", "get-retention", "plan-export", "download-export", "confirm-export":
		return true
	}
	return false
}

func (s *Server) awaitStanding(ctx context.Context, needed Standing) error {
	ctx, cancel := context.WithTimeout(ctx, standingTimeout)
	defer cancel()
	for s.cfg.Standing() < needed {
		if !clock.Sleep(ctx, leaderPollInterval) {
			return errMayBeOld
		}
	}
	return nil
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
	return s.cfg.Standing() == CaughtUp && s.cfg.Fleet.Leader() != topology.Nobody
}
