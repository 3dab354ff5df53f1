// Package cadence spreads a shard's check-ins and leases over time, so that homes neither come nor lapse together.
package cadence

import (
	"math/rand/v2"
	"time"

	"prearm/protocol/checkin"
)

// A Draw is two pseudo-random fractions, in 65,536ths. It is seeded by the request, so every replica
// draws the same.
type Draw struct {
	Interval, Phase uint16
}

// NewDraw returns that of a request.
func NewDraw(id checkin.DeviceID, number checkin.Number) Draw {
	bits := rand.NewPCG(uint64(id), uint64(number)).Uint64()
	return Draw{Interval: uint16(bits), Phase: uint16(bits >> 16)}
}

// Between returns the time that is a fraction of the way from one to another.
func Between(least, most time.Duration, fraction uint16) time.Duration {
	return (least + (most-least)*time.Duration(fraction)>>16).Truncate(time.Millisecond)
}

// Usual returns the time from one check-in to the next in calm: 75% to 125% of the period.
func (d Draw) Usual(period time.Duration) time.Duration {
	return Between(period*3/4, period*5/4, d.Interval)
}

// AfterCrowd returns the time to the next check-in for a device that came with many others: a random part
// of a usual interval, plus a tenth of the period for the crowd to clear. The crowd then does not
// return together, and there is no long pause in which no device could fill a gap.
func (d Draw) AfterCrowd(period time.Duration) time.Duration {
	return (period/10 + d.Usual(period) - d.LeaseCut(period)).Truncate(time.Millisecond)
}

// LeaseCut returns the part of the interval that AfterCrowd skips, by which the lease is shortened too.
// Otherwise, if the region were then cut off, all of its leases would end in one second, too fast for
// others to take over.
func (d Draw) LeaseCut(period time.Duration) time.Duration {
	return Between(0, d.Usual(period), d.Phase)
}
