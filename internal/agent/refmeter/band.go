package refmeter

import (
	"context"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const bandInterval = 30 * time.Second

// usualBand returns the band of a fleet that has never been widened, on the grid where f was read.
func usualBand(f unit.Millihertz) plan.Band { return plan.Band(plan.NominalNear(f) - plan.Nominal) }

// followBand keeps to the fleet's band, which says what is worth keeping. Posting logs a cluster that does not answer.
func (m *Meter) followBand(ctx context.Context) {
	for ok := true; ok; ok = clock.Sleep(ctx, bandInterval) {
		if band, err := m.Band(ctx); err == nil {
			m.with(func(b *backlog) { b.band = band })
		}
	}
}

// levels are the frequencies by which samples are kept.
type levels struct{ band plan.Band }

func (b levels) isDip(s sample) bool { return s.f < b.band.Trigger() }

// calm returns the frequency above which the grid is clear of any event: usually 49.9 Hz.
func (b levels) calm() unit.Millihertz { return max(b.band.Nominal()-100, b.band.Release()+15) }

func (m *Meter) levels() (l levels) {
	m.with(func(b *backlog) { l = b.levels })
	return l
}
