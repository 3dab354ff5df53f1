package apiserver

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// authorityActor is the audit log's name for the holder of the authority.
const authorityActor = fleet.AuthorityActor

// leaderPollInterval is how often a call that waits for an election looks for its winner.
const leaderPollInterval = 50 * time.Millisecond

// readyTimeout is how long a call waits for an elected node to take commands.
const readyTimeout = 10 * time.Second

// A principal is who made a request. The holder of the authority has no secret.
type principal struct {
	fleet.Token
	secret string
	// time is what the caller's own clock showed, or zero if it did not say.
	time unit.UTC
	// inDoubt says that the token was found on a disk that may be old.
	inDoubt bool
}

func theAuthority(r *http.Request) principal {
	return principal{Token: fleet.Token{Name: authorityActor, Role: fleet.Authority}, time: dateOf(r)}
}

type callerKey struct{}

// caller returns who made the request.
func caller(ctx context.Context) principal { return ctx.Value(callerKey{}).(principal) }

// authorize checks the caller's token or certificate. A token that this node's fleet config has needs no
// quorum. Any other may be new, so is refused only on the leader's word. A caller with both a token and the
// authority acts as the token, if that has the role needed.
func (s *Server) authorize(r *http.Request, need fleet.Role) (principal, huma.StatusError) {
	secret, hasToken := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	isAuthority := mesh.HoldsAuthority(r.TLS)
	if !hasToken && !isAuthority {
		return principal{}, huma.Error401Unauthorized("no token: send one as Authorization: Bearer TOKEN")
	}
	config := s.cfg.FleetConfig()
	if config == nil {
		return principal{}, huma.Error503ServiceUnavailable("this node's disk is empty, and it has yet to hear from the others: ask another")
	}
	hash := fleet.HashSecret(secret)
	token, refusal := config.Authorize(hash, need, s.now())
	if refusal != nil && refusal.Ground == fleet.Unauthenticated && !isAuthority {
		current := s.isCurrentForStranger(r.Context())
		if token, refusal = s.cfg.FleetConfig().Authorize(hash, need, s.now()); refusal != nil && refusal.Ground == fleet.Unauthenticated && !current {
			return principal{}, problem(errors.New("this node does not take the token, but it is out of touch with the others, and would not know a new one"))
		}
	}
	switch {
	case refusal == nil:
		return principal{Token: token, secret: secret, time: dateOf(r)}, nil
	case isAuthority:
		return theAuthority(r), nil
	}
	return principal{}, problem(refusal)
}

// admitCaller is authorize, on a fleet config that is good enough for the route.
func (s *Server) admitCaller(request *http.Request, r route) (principal, huma.StatusError) {
	if r.id == "decide" && s.cfg.FleetConfig() == nil && mesh.HoldsAuthority(request.TLS) {
		return theAuthority(request), nil
	}
	caughtUp, isAuthority := s.caughtUp(), mesh.HoldsAuthority(request.TLS)
	need := r.role
	if r.rationed && isAuthority {
		need = fleet.Authority
	}
	who, refusal := s.authorize(request, need)
	// With a leader the node is about to catch up, and can then show the whole cluster.
	soon := r.id == "get-cluster" && s.cfg.Fleet.Leader() != topology.Nobody
	if early := r.servedEarly(isAuthority); refusal == nil && !caughtUp && (soon || !early) {
		err := s.awaitCaughtUp(request.Context())
		if caughtUp = err == nil; !caughtUp && !early {
			return principal{}, problem(err)
		}
		who, refusal = s.authorize(request, r.role)
	}
	if refusal != nil {
		s.unauthorized.Add(1)
	}
	who.inDoubt = !caughtUp && !isAuthority
	return who, refusal
}

// do commits a command to the fleet group, in the caller's name.
func (s *Server) do(ctx context.Context, c fleet.Command) error {
	who := caller(ctx)
	if !c.PostsMeter() { // the fleet group bounds a meter's samples itself
		if err := s.rateLimits.wait(ctx, who.Role, 1); err != nil {
			return err
		}
	}
	ctx, cancel, err := s.beforeDeadline(ctx)
	if err != nil {
		return err
	}
	defer cancel()
	c.Secret = who.secret
	if turn, ok := turnOf(ctx); ok {
		c.After = &turn
	}
	return s.doWhenReady(ctx, who.Name, c)
}

// doWhenReady waits for this node if it has been elected, but cannot take commands yet, as at a cluster's start.
// A token's command is retried on its way to the leader. The authority's is made here, so nothing else retries it.
func (s *Server) doWhenReady(ctx context.Context, actor string, c fleet.Command) error {
	if c.ID == 0 {
		c.ID = rand.Uint64() | 1 // so that it takes effect once
	}
	for end := time.Now().Add(readyTimeout); ; {
		err := s.cfg.Fleet.Do(ctx, actor, c)
		unready := errors.Is(err, multiraft.ErrNotLeader) && s.cfg.Fleet.Leader() == s.cfg.Self
		if !unready || time.Now().After(end) || !clock.Sleep(ctx, leaderPollInterval) {
			return err
		}
	}
}

// redirectToLeader redirects the holder of the authority to the fleet group's leader, unless that is
// this node. The leader must see the certificate itself. If it trusted another node's claim, one
// stolen node could do all that the authority can.
func (s *Server) redirectToLeader(ctx context.Context, w http.ResponseWriter, r *http.Request) (redirected bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, longSummaryTimeout)
	defer cancel()
	for s.cfg.Fleet.Leader() == topology.Nobody {
		if !clock.Sleep(ctx, leaderPollInterval) {
			return false, errors.New("the fleet group has no leader")
		}
	}
	leader, known := s.cfg.FleetConfig().Topology.Node(s.cfg.Fleet.Leader())
	if !known || leader.ID == s.cfg.Self {
		return false, nil
	}
	if site, moved := s.cfg.Moved()[leader.ID]; moved {
		w.Header().Set(api.MovedHeader, site.API)
	}
	http.Redirect(w, r, "https://"+leader.API+r.URL.RequestURI(), http.StatusTemporaryRedirect)
	return true, nil
}
