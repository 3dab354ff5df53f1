package fleetserver

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/handshake"
)

const (
	// namesPage is how many of a shard's names one command claims.
	namesPage     = 5000
	rostersAtOnce = 8
	rosterTimeout = 10 * time.Second
)

// namesInDoubt reports whether a shard may hold a device whose name is not claimed.
func (s *Server) namesInDoubt(ctx context.Context) (doubted bool) {
	_ = s.read(ctx, func(state *fleet.State) { doubted = state.NamesInDoubt }) // if it fails, so would any command
	return doubted
}

// reclaimNames rebuilds the fleet group's list of device names from the shards' rosters, after a
// restore or a loss has put it back to an earlier state. Enrolment waits until that is done.
func (s *Server) reclaimNames(ctx context.Context) error {
	config := s.committed()
	if config == nil || !s.namesInDoubt(ctx) {
		return nil
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(rostersAtOnce)
	for _, region := range config.Topology.Regions {
		for _, id := range region.Shards {
			reading.Go(func() error { return s.reclaimShard(ctx, region.Name, id) })
		}
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	_, err := s.commit(fleet.Command{Change: &fleet.Reclaimed{Epoch: config.Epoch}})
	return err
}

func (s *Server) reclaimShard(ctx context.Context, region string, id shard.ID) error {
	for after := uint64(0); ; after += namesPage {
		brief, cancel := context.WithTimeout(ctx, rosterTimeout)
		devices, err := s.cfg.Shards.Members(brief, id, after, namesPage)
		cancel()
		if err != nil || len(devices) == 0 {
			return err
		}
		if _, err := s.commit(fleet.Command{Change: reclaimOf(region, id, devices)}); err != nil {
			return err
		}
	}
}

// reclaimOf claims again what some of a shard's members have. A name is claimed by the region whose shard its id names.
// A key is claimed wherever it is found: a home that was enrolled by a forgotten route is in no other roster.
func reclaimOf(region string, id shard.ID, members []roster.Member) *fleet.Reclaim {
	var names fleet.NameKeys
	var owners []fleet.KeyOwner
	for _, m := range members {
		if m.Name == "" { // it has been erased
			continue
		}
		if owners = append(owners, fleet.OwnerOf(handshake.Identity(m.PublicKey), m.Name)); m.ID.Shard() == id {
			names = append(names, fleet.KeyOf(m.Name))
		}
	}
	return &fleet.Reclaim{Names: fleet.NewNames(map[string]fleet.NameKeys{region: names}), KeyOwners: fleet.NewKeyOwners(owners)}
}
