package apiserver

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// A doubtingShard enrols nobody while it has a limit of the fleet config's present version.
type doubtingShard struct {
	Shards
	version *atomic.Uint64
	limit   atomic.Uint64
}

func (d *doubtingShard) LimitFallbacks(_ context.Context, _ shard.ID, limit shard.FallbackLimit, _ time.Duration) (shard.Summary, error) {
	d.limit.Store(limit.Version)
	return shard.Summary{}, nil
}

func (d *doubtingShard) Enroll(context.Context, shard.ID, []shard.Applicant, fleet.Warrant) ([]shard.Member, error) {
	if d.limit.Load() >= d.version.Load() {
		return nil, shard.ErrLimitInDoubt
	}
	return nil, nil
}

// A lapsingFleet takes every command for one that makes its version lapse.
type lapsingFleet struct {
	Fleet
	version *atomic.Uint64
}

func (f lapsingFleet) CatchUp(context.Context) error { return nil }

func (f lapsingFleet) Do(context.Context, string, fleet.Command) error {
	f.version.Add(1)
	return nil
}

func TestARunOfRefusedContractsDoesNotShutOutAnEnrolment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Uint64
		version.Store(1)
		regions := []topology.Region{{Name: "north", Shards: []shard.ID{1}}}
		s := &Server{cfg: Config{
			Shards: &doubtingShard{version: &version}, Fleet: lapsingFleet{version: &version},
			FleetConfig: func() *fleet.Config {
				return &fleet.Config{Version: version.Load(), Topology: topology.Topology{Regions: regions}}
			},
		}}
		ctx := context.WithValue(t.Context(), callerKey{}, principal{Token: fleet.Token{Role: fleet.Authority}})
		ctx, cancel := context.WithTimeout(ctx, limitPatience+time.Second)
		var contracts sync.WaitGroup
		defer contracts.Wait()
		defer cancel()
		contracts.Go(func() {
			for clock.Sleep(ctx, 7*time.Millisecond) {
				_, _ = s.limitFallbacks(ctx, map[shard.ID]shard.FallbackLimit{1: {Version: version.Load(), LeastShare: 1}})
			}
		})
		time.Sleep(10 * time.Millisecond)
		if _, err := s.enrollOnceCertain(ctx, 1, nil); err != nil {
			t.Error(err)
		}
	})
}
