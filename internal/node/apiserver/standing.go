package apiserver

import (
	"context"
	"fmt"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/internal/sys/clock"
)

// A node cannot tell whether it was started on an old disk, with a token that it had seen revoked, or a contract that it
// had seen changed (promise 6). So until it has caught up, it tells tokens only why it waits. No disk can be out of date
// about the authority, which can therefore look further, and tell the node to go on.

// standingTimeout is how long a request waits for a node to catch up.
const standingTimeout = 2 * time.Second

// servedEarly reports whether a route is served by a node that has not caught up.
func (r route) servedEarly(toAuthority bool) bool {
	switch r.id {
	case "get-cluster", "get-metrics":
		return true // a token is given only whyItWaits
	case "read-clock":
		return true // /healthz shows anyone that clock, and the meter must not lose a reading
	case "get-capacity", "watch-capacity", "get-whoami":
		return toAuthority
	}
	return toAuthority && !strings.HasPrefix(r.pattern, "GET ")
}

// whyItWaits is the state of the nodes and their groups, with nothing about the homes, the contract or the tokens.
func (s *Server) whyItWaits(ctx context.Context) api.Cluster {
	c := s.cluster(ctx)
	c.ExpectedStorm = 0
	c.Warnings = append(s.standingWarnings(), health.OfGroups(&c)...).WorstFirst()
	return c
}

func (s *Server) standingWarnings() health.Warnings {
	w := health.Warnings{} // never null in JSON
	if caughtUp, unheard := s.cfg.CaughtUp(); !caughtUp {
		w.Add("node_waiting", api.Critical, "", "Ask another node, or start those that are down. If one cannot start, see prearm cluster decide.",
			"This node has restarted, and its disk may be old, so it tells tokens only why it waits: %s.", awaited(unheard))
	}
	return w
}

func awaited(unheard []string) string {
	return "it needs to hear from the fleet group's leader, or from " + strings.Join(unheard, " and ")
}

func (s *Server) caughtUp() bool {
	caughtUp, _ := s.cfg.CaughtUp()
	return caughtUp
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
			return fmt.Errorf("this node has restarted, and its disk may be old: %s", awaited(unheard))
		}
	}
}
