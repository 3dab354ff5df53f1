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
	disowned, err := s.disownedAfter(ctx, t.Cut)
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

func (s *Settler) disownedAfter(ctx context.Context, cut settlement.Cut) (map[checkin.DeviceID]bool, error) {
	present, err := s.ExtractPage(ctx, cut.Shard, shard.Query{After: cut.Through, Devices: noDevices})
	disowned := map[checkin.DeviceID]bool{}
	for _, m := range present.Members {
		if m.DisownedIndex > cut.Through {
			disowned[m.ID] = true
		}
	}
	return disowned, err
}
