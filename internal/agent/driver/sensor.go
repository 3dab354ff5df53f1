package driver

import (
	"context"
	"fmt"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// Frequency converts a reading, and refuses one outside 45 to 65 Hz. A meter that has lost its voltage
// reads 0, which must not be taken for a deep dip.
func Frequency(hz float64) (unit.Millihertz, error) {
	if hz >= 45 && hz <= 65 {
		return unit.FromHz(hz), nil
	}
	return 0, fmt.Errorf("%g Hz is no reading of a 50 Hz grid, or a 60 Hz one: check the sensor's wiring and scale", hz)
}

// PollEvery is the time between two readings of a sensor that has to be asked.
const PollEvery = 50 * time.Millisecond

// A Pace spaces polls PollEvery apart. The zero Pace is ready.
type Pace struct{ next time.Time }

// Wait returns when the next poll is due. Polls that were missed are not made up.
func (p *Pace) Wait(ctx context.Context) error {
	wait := time.Until(p.next)
	if wait <= 0 {
		p.next = time.Now()
	}
	p.next = p.next.Add(PollEvery)
	if !clock.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}
