package virtual

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/chaos"
	"prearm/internal/sys/depth"
)

func TestSellingSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		s := keptOr(t, chaos.WithSelling(drawFaults(seed)))
		when := time.Duration(rand.New(rand.NewPCG(seed, 5)).Int64N(int64(s.Dips()[0].Release)))
		play(t, s, drawDeath(seed), at(when), rerateAndBack(s.Contract.Lease)).demandTimelyRecovery(t)
	})
}

// rerateAndBack halves a few homes' ratings, demands that none is armed for more a lease later, and restores them.
func rerateAndBack(lease time.Duration) chore {
	return func(o *operator) error {
		var homes []api.Device
		steps := []func(api.Device) error{
			func(d api.Device) error { return o.client.Rerate(o.ctx, d.ID, d.Rating/2) },
			func(d api.Device) error {
				now, err := o.client.Device(o.ctx, d.ID)
				if err == nil && now.Armed > d.Rating/2 {
					o.mishap(fmt.Errorf("%s is armed for %v, a lease after it was rerated to %v", d.Name, now.Armed, d.Rating/2))
				}
				return err
			},
			func(d api.Device) error { return o.client.Rerate(o.ctx, d.ID, d.Rating) },
		}
		if err := o.insist(time.Minute, func() error {
			page, err := o.client.Devices(o.ctx, client.DeviceFilter{Region: "north", Limit: 12})
			homes = page.Devices
			return err
		}); err != nil {
			return err
		}
		for i, step := range steps {
			for _, d := range homes {
				if err := o.insist(time.Minute, func() error { return step(d) }); err != nil {
					return err
				}
			}
			if i == 0 {
				time.Sleep(lease)
			}
		}
		return nil
	}
}
