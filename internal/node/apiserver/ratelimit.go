package apiserver

import (
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/time/rate"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
)

// The audit log and the roster of devices are never pruned, so these constants limit what tokens can add to them.
const (
	// A node lets the tokens of one role make changesPerSecond, after a burst of
	// changeBurst. At about 300 bytes each, that is at most 260 MB a day.
	changesPerSecond = 10
	changeBurst      = 5000

	// tokenRosterLimit is the most devices that tokens may enrol in one shard: 100,000, twice its
	// planned size. The rest, up to shard.MaxMembers, is kept for the authority, so a stolen token
	// cannot fill a shard.
	tokenRosterLimit = 2 * topology.ShardSize
)

// rateLimits has a rate limit for each role, so that a flood from a stolen token cannot delay the administrator who revokes it.
type rateLimits map[fleet.Role]*rate.Limiter

func newRateLimits() rateLimits {
	return rateLimits{
		fleet.Operate:    rate.NewLimiter(changesPerSecond, changeBurst),
		fleet.Administer: rate.NewLimiter(changesPerSecond, changeBurst),
	}
}

// wait blocks until the role's rate limit allows a command. A meter's samples are not limited here,
// since the fleet group bounds them itself.
func (a rateLimits) wait(ctx context.Context, role fleet.Role, c *fleet.Command) error {
	limiter := a[role]
	if limiter == nil || c.PostsMeter() {
		return nil
	}
	cost := 1
	if c.Amend != nil {
		cost += min(len(c.Amend.Blocks), changeBurst-1) // the audit log lists them
	}
	if limiter.WaitN(ctx, cost) != nil {
		return fmt.Errorf("tokens with the role %v are making more than %d changes a second at this node", role, changesPerSecond)
	}
	return nil
}

// checkRosterRoom refuses a token that would take a shard past tokenRosterLimit.
func (s *Server) checkRosterRoom(ctx context.Context, id shard.ID, applicants int) error {
	if caller(ctx).Role == fleet.Authority {
		return nil
	}
	beyond, err := s.cfg.Shards.Members(ctx, id, uint64(tokenRosterLimit-applicants), 1)
	if err == nil && len(beyond) > 0 {
		return huma.Error403Forbidden(fmt.Sprintf("shard %d would have over %d devices, counting those revoked, which is twice its planned size: "+
			"no token may do that, so use --authority", id, tokenRosterLimit))
	}
	return err
}
