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

// CheckNoneDisowned fails if a revision pays a device that has been disowned since it was made.
func (s *Settler) CheckNoneDisowned(ctx context.Context, r *settlement.Revision) error {
	for _, cut := range r.Cuts {
		if cut.Totals.Activations == 0 {
			continue
		}
		disowned, err := s.disownedAfter(ctx, cut)
		if err != nil {
			return err
		}
		if len(disowned) == 0 {
			continue
		}
		// Only one that it pays may stop it, since any other need not make a new revision.
		var paid checkin.DeviceID
		own := s.readPortion(ctx, r, cut, eachReport(func(report paidReport) {
			if disowned[report.device] {
				paid = report.device
			}
		}))
		if own.err != nil {
			return own.err
		}
		if paid != 0 {
			return fmt.Errorf("device %v %w since revision %d, which pays it: settle again", paid, ErrDisowned, r.Number)
		}
	}
	return nil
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
