package settler

import (
	"context"
	"errors"
	"fmt"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// ErrDisowned is returned for a revision that pays a device which was never the fleet's.
var ErrDisowned = errors.New("has been disowned")

var disownedJob = NewJob[task, struct{}]("disowned")

// CheckNoneDisowned fails if a revision pays a device that has been disowned since it was made.
func (s *Settler) CheckNoneDisowned(ctx context.Context, r *settlement.Revision) error {
	return s.checkCuts(ctx, r, func(ctx context.Context, t task) error {
		_, err := disownedJob.Ask(ctx, s, t.Cut.Shard, t)
		return err
	})
}

func (s *Settler) checkNoneDisowned(ctx context.Context, _ shard.ID, t task) (checked struct{}, _ error) {
	disowned, err := s.disownedAfter(ctx, t)
	if err != nil || len(disowned) == 0 {
		return checked, err
	}
	// Only one that it pays may stop it, since any other need not make a new revision.
	var paid checkin.DeviceID
	_, err = s.readPortion(ctx, &t.Revision, t.Cut, eachReport(func(report paidReport) {
		if disowned[report.device] {
			paid = report.device
		}
	}))
	if err == nil && paid != 0 {
		err = fmt.Errorf("device %v %w since revision %d, which pays it: settle again", paid, ErrDisowned, t.Revision.Number)
	}
	return checked, err
}

// disownedAfter returns the devices that a task's cut may pay, and that have been disowned since.
func (s *Settler) disownedAfter(ctx context.Context, t task) (map[checkin.DeviceID]bool, error) {
	disowned := map[checkin.DeviceID]bool{}
	add := func(cut settlement.Cut, movers bool) error {
		q := timelineQuery
		q.NoMembers, q.Movers = false, movers
		present, err := s.ExtractPage(ctx, cut.Shard, q)
		for _, m := range present.Members {
			if m.DisownedIndex > cut.Through {
				disowned[m.ID] = true
			}
		}
		return err
	}
	// A device that has moved may be paid in one shard, and disowned in another.
	for _, id := range s.FleetConfig().Topology.Routes.Partners(t.Cut.Shard) {
		if err := add(t.Revision.JointCut(id), true); err != nil {
			return nil, err
		}
	}
	return disowned, add(t.Cut, false)
}
