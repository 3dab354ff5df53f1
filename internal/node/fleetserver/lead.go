package fleetserver

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	leaderInterval     = 200 * time.Millisecond
	noteClocksInterval = 15 * time.Second
	lendingInterval    = 500 * time.Millisecond
	shardTimeout       = time.Second
	// meterGrace is how long a live meter may take to be heard by a node that has just started.
	meterGrace = 15 * time.Second
)

func (s *Server) whileLeading(ctx context.Context, every time.Duration, step func(context.Context) error) {
	for range clock.Ticks(ctx, every) {
		if s.leading() == nil {
			continue
		}
		if err := step(ctx); err != nil && !errors.Is(err, multiraft.ErrNotLeader) {
			s.cfg.Log.Warn("leading the fleet group", "error", err)
		}
	}
}

// leadConfig advances the fleet config once, or twice while regions swap products. A swap takes some 35 steps, each of
// which waits for the last, and all must fit in one lease.
func (s *Server) leadConfig(ctx context.Context) error {
	s.tendContinuous(ctx)
	half := time.Now().Add(leaderInterval / 2)
	err := s.advanceConfig(ctx)
	if config := s.committed(); err != nil || config == nil || !config.Rollout.Swapping() || !clock.Sleep(ctx, time.Until(half)) {
		return err
	}
	return s.advanceConfig(ctx)
}

// advanceConfig commits the next change to the fleet config that needs no operator, if one is due: a
// new epoch after an accepted loss, the first config, or the next step of a contract's rollout.
func (s *Server) advanceConfig(ctx context.Context) error {
	c, clocks := fleet.Command{Actor: Itself}, s.cfg.Mesh.Clocks()
	switch config, loss := s.committed(), s.unansweredLoss(ctx); {
	case loss != nil:
		c.Change = loss
	case config == nil || s.unfounded():
		held := s.cfg.FleetConfig()
		if held == nil {
			return nil
		}
		c.Change = &fleet.Founding{Config: *held}
	case config.Behind(fleet.NowBy(clocks.Cluster, clocks.MeterHeld)), config.ProposalLapsed(clocks.Cluster):
		c.Change = &fleet.Advance{}
	case config.Rollout.AwaitsShards() && (clocks.MeterHeld != 0 || !s.awaitsMeter(ctx, config)):
		if step := s.nextStep(ctx, config); step != nil {
			c.Change = step
			break
		}
		fallthrough
	default:
		division := config.NextDivision(fleet.NowBy(clocks.Cluster, clocks.MeterHeld), s.cfg.Shards.LastKnown)
		if division == nil {
			return nil
		}
		c.Change = division
	}
	_, err := s.propose(c)
	return err
}

// tendContinuous starts the work of a continuous product once the envelope names one, so that other fleets never wake for it.
func (s *Server) tendContinuous(ctx context.Context) {
	if config := s.committed(); config == nil || config.Widest().Continuous == 0 {
		return
	}
	s.continuous.Do(func() {
		s.done.Go(func() { s.whileLeading(ctx, lendingInterval, s.lendRoom) })
		s.done.Go(func() { s.whileLeading(ctx, shelvingInterval, s.fileAlmanac) })
	})
}

// lendRoom moves the room of the continuous product between shards, if their summaries or its sales call for that.
func (s *Server) lendRoom(ctx context.Context) error {
	config, clocks := s.committed(), s.cfg.Mesh.Clocks()
	if config == nil {
		return nil
	}
	lending := config.NextLending(fleet.NowBy(clocks.Cluster, clocks.MeterHeld), s.cfg.Shards.Lately)
	if lending == nil || clocks.MeterHeld == 0 && s.awaitsMeter(ctx, config) {
		return nil
	}
	_, err := s.propose(fleet.Command{Actor: Itself, Change: lending})
	return err
}

// awaitsMeter reports whether this node has only just started, in a cluster that has blocks and has had a live meter.
// No share grows meanwhile: after a power cut every clock may be wrong, and only the meter can say so.
func (s *Server) awaitsMeter(ctx context.Context, config *fleet.Config) (awaits bool) {
	if time.Since(s.started) < meterGrace && len(config.Schedule.Blocks)+len(config.Continuous) > 0 {
		_ = s.read(ctx, func(state *fleet.State) { awaits = len(state.Meter.Ties) > 0 && !state.Meter.TrustWall })
	}
	return awaits
}

// nextStep asks every shard how far it has come down to the new contract, and returns what that allows. A
// shard that does not answer has given up nothing, so its share is never given to another.
func (s *Server) nextStep(ctx context.Context, config *fleet.Config) *fleet.Advance {
	summaries := make([]shard.Summary, len(config.Topology.Shards()))
	s.eachShard(ctx, config, func(i int, summary *shard.Summary, err error) {
		if err == nil {
			summaries[i] = *summary
		}
	})
	return config.NextStep(summaries)
}

func (s *Server) eachShard(ctx context.Context, config *fleet.Config, visit func(int, *shard.Summary, error)) {
	var group errgroup.Group
	for i, id := range config.Topology.Shards() {
		group.Go(func() error {
			summary, err := s.cfg.Shards.Summary(ctx, id, shardTimeout)
			if err != nil {
				summary, _ = s.cfg.Shards.LastKnown(id)
			}
			visit(i, &summary, err)
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// noteClocks commits a command that only carries the leader's clocks. So the fleet group's timeline
// notices a jump in time even when no operator or meter is active.
func (s *Server) noteClocks(context.Context) error {
	// It waits for a new epoch to begin, since the entry before that marks the start of the time that was forgotten.
	_, err := s.commit(fleet.Command{})
	return err
}
