package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// Every answer rests on this node's fleet config: for its tokens, its regions, and the shard that has a device. That is
// only a copy, which is old while the node is cut off, and for a moment after a pause. So before a route is served, the
// node makes sure that the copy has every change that was confirmed before the request came (promise 6).

// confirmTimeout is how long a read that can do without the fleet group's leader waits for it.
const confirmTimeout = time.Second

// Callers without a good token may have the leader asked once a second, with a burst, and beyond that once a tick.
const (
	strangerBurst = 20
	strangerTick  = 50 * time.Millisecond
)

// A surety is how sure of its fleet config a node must be to serve a route.
type surety int

const (
	// byLeader takes the word of the fleet group's leader.
	byLeader surety = iota
	// byLeaderOrPeers can do without it, if so many other nodes answer that they hold no newer config that none can be in force.
	byLeaderOrPeers
	// toRefuse is for a change that the leader works out from its own config. This node's can only get it refused.
	toRefuse
	// ifPossible asks the leader if there is one, and answers either way.
	ifPossible
	// unsure asks nobody.
	unsure
)

// surety lists the routes that need no quorum. Any other is never served from an old config.
func (r route) surety() surety {
	switch r.id {
	case "get-capacity", "watch-capacity", "get-cluster", "get-metrics", "list-alarms", "get-response", "get-telemetry", "get-frequency", "get-continuous":
		return unsure // they show an outage, so must not wait for its end
	case "decide", "skip-entry", "read-clock", "get-openapi":
		return unsure // they concern this node alone
	case "post-meter", "get-contract", "get-backup", "get-incremental-backup", "read-feed":
		return unsure // they go to the leader themselves
	case "get-whoami", "list-tokens", "get-keys", "get-envelope", "get-provider", "list-regions":
		return ifPossible
	case "enroll-devices", "edit-devices", "suspend-device", "resume-device":
		return toRefuse
	case "set-contract", "preview-contract", "cancel-block", "add-node", "drain-node", "remove-node", "list-moves",
		"get-retention", "plan-export", "download-export", "confirm-export":
		return byLeader // they must also see a change that is committed, and not yet in force
	}
	return byLeaderOrPeers
}

// makeSure returns once the node is as sure of its fleet config as it must be.
func (s *Server) makeSure(ctx context.Context, need surety) error {
	switch need {
	case unsure, toRefuse:
		return nil
	case ifPossible:
		s.isCurrent(ctx)
		return nil
	case byLeaderOrPeers:
		brief, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		if s.catchUp(brief) == nil {
			return nil
		}
		<-brief.Done() // by when a node that has just resumed can reach its peers
		if !s.cfg.NewerMayBeInForce(ctx) {
			return ctx.Err()
		}
	case byLeader:
	}
	if err := s.catchUp(ctx); err != nil {
		return fmt.Errorf("this node cannot tell whether it has the newest fleet config: %w", err)
	}
	return nil
}

// stand returns a handler's error, unless that is a refusal which may have come of an old config: the one that it began with.
func (s *Server) stand(ctx context.Context, err error, began *fleet.Config) error {
	if err == nil || problem(err).GetStatus() >= http.StatusInternalServerError {
		return err
	}
	if doubt := s.makeSure(ctx, byLeaderOrPeers); doubt != nil {
		return doubt
	}
	if !reflect.DeepEqual(began.Topology, s.cfg.FleetConfig().Topology) {
		return errors.New("the regions or their shards have changed since this node took the request")
	}
	return err
}

// catchUp gives this node's fleet config every change that was committed before the call.
func (s *Server) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	return s.cfg.Fleet.CatchUp(ctx, s.cfg.FleetConfig)
}

// isCurrent is catchUp for a read that needs no quorum, and so waits only a moment for one.
func (s *Server) isCurrent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	return s.caughtUp() && s.cfg.Fleet.Leader() != topology.Nobody && s.catchUp(ctx) == nil
}

// isCurrentForStranger is isCurrent for a caller whose token this node does not take. In a flood, all who come in one
// tick share the question that is asked at its end, so that they cannot fill the fleet group's log.
func (s *Server) isCurrentForStranger(ctx context.Context) bool {
	if s.loneStrangers.Allow() {
		return s.isCurrent(ctx)
	}
	now := time.Now()
	end := now.Truncate(strangerTick).Add(strangerTick)
	if !clock.Sleep(ctx, end.Sub(now)) {
		return false
	}
	current, _ := s.strangers.get(ctx, end.UnixNano(), strangerTick, func(ctx context.Context) (bool, error) { return s.isCurrent(ctx), nil })
	return current
}
