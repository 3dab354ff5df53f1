package fleetserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/moves"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// farShards have released every device, and answer over a link.
type farShards struct {
	Shards
	delay         time.Duration
	bitsPerSecond int
}

func (f farShards) Whereabouts(ctx context.Context, _ shard.ID, devices []checkin.DeviceID) ([]moves.Whereabouts, error) {
	const parcelBits = 8 * 640
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(f.delay + time.Duration(len(devices)*parcelBits)*time.Second/time.Duration(f.bitsPerSecond)):
		return make([]moves.Whereabouts, len(devices)), nil
	}
}

func TestAStepOfAMoveIsAsLargeAsTheLinkCarries(t *testing.T) {
	routes := make([]topology.Route, 6000)
	for i := range routes {
		routes[i] = topology.Route{Device: checkin.DeviceID(i + 1), Shards: []shard.ID{1}}
	}
	for name, c := range map[string]struct {
		link        farShards
		least, most int
	}{
		"very thin":  {farShards{bitsPerSecond: 128e3}, 32, 32},
		"thin":       {farShards{bitsPerSecond: 1e6}, 100, 400},
		"fast":       {farShards{bitsPerSecond: 1e9}, 6000, 6000},
		"slow disks": {farShards{delay: time.Second, bitsPerSecond: 1e9}, 6000, 6000},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{cfg: Config{Shards: c.link}}
			if n := len(s.sight(t.Context(), routes)[1]); n < c.least || n > c.most {
				t.Errorf("%s: %d devices are sighted, want %d to %d", name, n, c.least, c.most)
			}
		})
	}
}
