package fleetserver

import (
	"context"
	"errors"
	"math"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

var almanacCall = newCall[fleet.AlmanacQuery, fleet.ContinuousPast]("fleet.almanac")

// bytesPerWeight puts a page of the almanac on the scale of shelvedPerDay.
const bytesPerWeight = 250

// fileAlmanac moves the pages that are due out of the state.
func (s *Server) fileAlmanac(ctx context.Context) error {
	for {
		var due int
		err := s.read(ctx, func(state *fleet.State) { due = state.Almanac.Due() })
		if due == 0 || !s.almanacLimit.AllowN(time.Now(), due/bytesPerWeight) {
			return err
		}
		if out, err := s.commit(fleet.Command{Change: &fleet.FileAlmanac{}}); err != nil || out.Refusal != nil {
			return err
		}
	}
}

// Almanac returns what the books know of a continuous product in a period.
func (s *Server) Almanac(ctx context.Context, q fleet.AlmanacQuery) (fleet.ContinuousPast, error) {
	return almanacCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
}

func (s *Server) readAlmanac(ctx context.Context, _ topology.GroupID, q fleet.AlmanacQuery) (past fleet.ContinuousPast, _ error) {
	if _, err := s.readEdition(ctx, topology.Fleet, struct{}{}); err != nil {
		return past, err
	}
	var r *fleet.AlmanacReader
	if err := s.read(ctx, func(state *fleet.State) { r = state.BeginAlmanac(q) }); err != nil {
		return past, err
	}
	// The last entry that was applied may not be archived yet.
	if err := s.confirmLeading(); err != nil {
		return past, err
	}
	add := func(_ uint64, deposit []byte) error { return errors.Join(r.Add(deposit), ctx.Err()) }
	if err := s.cfg.Shelf.ScanRanges(r.Keys(), 0, math.MaxUint64, add); err != nil {
		return past, err
	}
	err := s.read(ctx, func(state *fleet.State) { past = state.EndAlmanac(r) })
	return past, err
}
