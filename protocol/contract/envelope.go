package contract

import (
	"fmt"
	"time"

	"prearm/protocol/plan"
)

// WidestEnvelope returns an envelope that allows any terms, for a fleet whose usual lease is given.
// Its Silence is a third of that lease. That is just over the longest check-in interval, and lets a
// home get away from a stolen node within one lease. It allows no fallback: each device is given its
// own at enrolment.
func WidestEnvelope(lease time.Duration) plan.Envelope {
	return plan.Envelope{
		Trigger: plan.Trigger,
		Lease:   MaxLease,
		Hold:    MaxSustain + plan.RestoreWindow,
		Silence: (lease / 3).Truncate(time.Millisecond),
		Jump:    plan.UsualJump,
	}
}

// CheckEnvelope says why devices with the envelope would refuse the terms, if they would.
func (t Terms) CheckEnvelope(e plan.Envelope) error {
	switch {
	case t.Lease > e.Lease:
		return fmt.Errorf("homes would refuse a lease of %v, which is outside their envelope: use %v or less", t.Lease, e.Lease)
	case t.Sustain > e.LongestSustain():
		return fmt.Errorf("homes would refuse a sustain time of %v, which is outside their envelope: use %v or less", t.Sustain, e.LongestSustain())
	case t.Sustain < e.LeastSustain:
		return fmt.Errorf("homes would refuse a sustain time of %v, which is outside their envelope: use %v or more", t.Sustain, e.LeastSustain)
	}
	return nil
}
