package settler

import (
	"context"

	"prearm/internal/core/extract"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Forgotten returns what says whether a device's name has been erased. That reads each roster once, when it first needs it.
func (s *Settler) Forgotten(ctx context.Context) settlement.Forgotten {
	type roster struct {
		shard  shard.ID
		movers bool
	}
	t, read, nameless := s.FleetConfig().Topology, make(map[roster]bool), make(map[checkin.DeviceID]bool)
	return func(device checkin.DeviceID) (bool, error) {
		for _, id := range t.Routes.Of(device).Shards {
			r := roster{id, id != device.Shard()}
			if read[r] {
				continue
			}
			if _, exists := t.RegionOf(id); exists {
				x, err := s.ExtractPage(ctx, id, extract.Query{After: timelineQuery.After, Movers: r.movers})
				if err != nil {
					return false, err
				}
				for _, m := range x.Members {
					if m.Name == "" {
						nameless[m.ID] = true
					}
				}
			}
			read[r] = true
		}
		return nameless[device], nil
	}
}
