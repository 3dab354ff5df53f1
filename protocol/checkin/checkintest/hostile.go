// Package checkintest makes the replies with which a stolen node would try to wedge a device.
package checkintest

import (
	"math"
	"math/rand/v2"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// HostileReply returns a reply to q that can be decoded. Each field is ordinary, or at or near one of its limits.
func HostileReply(r *rand.Rand, q *checkin.Request) checkin.Reply {
	const days49 = (1 << 32) * time.Millisecond
	duration := func(usual time.Duration) time.Duration {
		return oneOf(r, usual, usual, usual, 0, time.Millisecond, time.Hour, days49)
	}
	const today, half = 1_800_000_000_000, checkin.MaxTime / 2
	a := checkin.Reply{
		Number:     q.Number,
		Confirm:    r.IntN(2) == 0,
		PartSaved:  r.IntN(2) == 0,
		Recorded:   oneOf(r, q.Version, 0, math.MaxUint64),
		Saved:      oneOf[checkin.ReportNumber](r, 0, 0, 1, math.MaxUint64),
		LastReport: oneOf[checkin.ReportNumber](r, 0, 0, 1, 1<<52-1),
		Restart:    oneOf[uint32](r, 0, 0, 0, 0, 0, 0, 1, 1<<24, math.MaxUint32),
		Time:       oneOf[unit.UTC](r, today, 0, 1, 2, unit.UTC(r.IntN(100_000)), half, half+1, checkin.MaxTime-unit.UTC(r.IntN(100_000)), checkin.MaxTime),
		Era:        oneOf[checkin.Era](r, 0, 1, math.MaxUint32),
		Next:       duration(time.Second),
		Resend:     duration(time.Second),
		Plan: plan.Plan{
			Version: oneOf(r, q.Version+1, q.Version+1, 0, q.Version+plan.UsualJump/2, q.Version+plan.UsualJump, checkin.MaxVersion, math.MaxUint64),
			Curve:   oneOf(r, plan.Curve{Level: plan.Deepest}, plan.Curve{}, plan.Curve{Shape: plan.Line}).WithWatts(oneOf(r, 0, 1, 2000, q.Offer, checkin.MaxWatts)),
			Lease:   duration(2 * time.Minute),
			Sustain: duration(15 * time.Minute),
			Restore: oneOf(r, 0, plan.LastSlot),
		},
	}
	a.EpochMark = oneOf[uint32](r, 0, 0, 1, math.MaxUint32)
	a.Horizon = a.Plan.Lease
	var decoded checkin.Reply
	if err := decoded.Decode(a.Append(nil)); err != nil {
		panic(err) // every value above is within the limits
	}
	return decoded
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
