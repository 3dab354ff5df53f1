package apiserver

import (
	"context"
	"fmt"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/time/rate"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/contract"
)

// The audit log and the roster of devices are never pruned, so these constants limit what tokens can add to them.
const (
	// A node lets the tokens of one role make changesPerSecond, after a burst of
	// changeBurst. At about 300 bytes each, that is at most 260 MB a day.
	changesPerSecond = 10
	changeBurst      = 5000
	// The audit log has each contract whole, so it lists again the blocks that a change leaves alone. Those have an allowance
	// of their own, at the same rate. Its burst is enough to book the most blocks one by one, and to cancel them so.
	relistedBurst = contract.MaxBlocks * contract.MaxBlocks
)

// rateLimits has a rate limit for each role, so that a flood from a stolen token cannot delay the administrator who revokes it.
type rateLimits map[fleet.Role]*rate.Limiter

func newRateLimits(burst int) rateLimits {
	return rateLimits{
		fleet.Customers:  rate.NewLimiter(changesPerSecond, burst),
		fleet.Operate:    rate.NewLimiter(changesPerSecond, burst),
		fleet.Administer: rate.NewLimiter(changesPerSecond, burst),
	}
}

// wait blocks until the role's rate limit allows so many changes.
func (a rateLimits) wait(ctx context.Context, role fleet.Role, changes int) error {
	limiter := a[role]
	if limiter == nil {
		return nil
	}
	if limiter.WaitN(ctx, changes) != nil {
		return fmt.Errorf("tokens with the role %v are making more than %d changes a second at this node", role, changesPerSecond)
	}
	return nil
}

// refund gives back the allowance for changes that were not made.
func (a rateLimits) refund(role fleet.Role, changes int) {
	if limiter := a[role]; limiter != nil {
		limiter.ReserveN(time.Now(), -changes)
	}
}

// listing calls record once the caller may add a schedule's blocks to the audit log. Each that it sent counts as a change,
// unless another change gets in first: the try is then refused, and adds nothing.
func (s *Server) listing(ctx context.Context, schedule contract.Schedule, sent int, record func() error) error {
	role, sent := caller(ctx).Role, min(sent, len(schedule.Blocks))
	relisted := len(schedule.Blocks) - sent
	if err := s.rateLimits.wait(ctx, role, sent); err != nil {
		return err
	}
	if err := s.relistLimits.wait(ctx, role, relisted); err != nil {
		return err
	}
	err := record()
	if isConflict(err) || refusedAs(err, fleet.Overtaken) {
		s.rateLimits.refund(role, sent)
		s.relistLimits.refund(role, relisted)
	}
	return err
}

// checkRegionRoom refuses a token that would take a region past [fleet.TokenRosterLimit] for each shard that it had a day ago.
// So tokens can double a region each day, and a stolen one cannot fill the nodes' memory (promise 8).
// The region has unheard more members than this node knows of.
func (s *Server) checkRegionRoom(ctx context.Context, region topology.Region, unheard, newcomers int) error {
	config := s.cfg.FleetConfig()
	members, limit := unheard+newcomers, fleet.TokenRosterLimit*config.SettledShards(region, s.now())
	for _, id := range region.Shards {
		members += s.members(id)
	}
	if caller(ctx).Role == fleet.Authority || newcomers == 0 || members <= limit {
		return nil
	}
	if config.Sized(region) {
		return huma.Error403Forbidden(fmt.Sprintf("region %q would have over %d devices, counting those revoked, which is twice its planned size: "+
			"no token may do that, so use --authority. The region then splits, so first bring every program that enrols up to the nodes' version", region.Name, limit))
	}
	return huma.Error403Forbidden(fmt.Sprintf("region %q would have over %d devices, counting those revoked, which is twice its planned size of a day ago: "+
		"no token may do that, so use --authority, or wait a day", region.Name, limit))
}

// vetWholeList ends a dry run. Each part of a list may fit where the whole does not, and the list would then be enrolled only in part.
func (s *Server) vetWholeList(ctx context.Context, in api.Applications) (api.Enrolment, error) {
	total := 0
	for _, region := range s.cfg.FleetConfig().Topology.Regions {
		newcomers := max(in.AllNew[region.Name], 0)
		if err := s.checkRegionRoom(ctx, region, 0, newcomers); err != nil {
			return api.Enrolment{}, err
		}
		total += newcomers
	}
	if err := s.checkDiskRoom(ctx, total); err != nil {
		return api.Enrolment{}, err
	}
	claimed, err := s.cfg.Fleet.Claimed(ctx, namesOf(in.Devices))
	vetted, known := api.Enrolment{Devices: []api.Credential{}, New: map[string]int{}}, placement{claimed: claimed}
	for _, a := range in.Devices {
		if !known.isClaimed(a.Name) {
			vetted.New[a.Region]++
		}
	}
	return vetted, err
}
