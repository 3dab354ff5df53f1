package plan

import (
	"time"

	"prearm/protocol/unit"
)

// An Envelope is what a device's credential allows a server to ask of it,
// besides its rating. Only the authority can widen it (promise 9).
type Envelope struct {
	// Side is the fleet's. No widening changes it. Under [High], Trigger is mirrored like every other frequency.
	Side Side `json:",omitempty"`
	// Trigger is the highest frequency at which a response may start. It also sets the fleet's [Band].
	Trigger unit.Millihertz
	// Fallback is the most that the device delivers without a valid plan.
	Fallback unit.Watts
	// Lease is the longest lease of a plan.
	Lease time.Duration
	// LeastSustain is the shortest sustain time of a plan.
	LeastSustain time.Duration
	// Hold is the longest that a response may keep the equipment: the longest sustain time, and RestoreWindow more.
	Hold time.Duration
	// Timed is the longest sustain time of a [Timed] response, which goes on after the dip is over.
	Timed time.Duration `json:",omitempty"`
	// Silence is the longest that the device may be told to stay away.
	Silence time.Duration
	// Jump is how far a plan's version may be above the one that the device booted with. The limit
	// then rises by one every microsecond. So a stolen node cannot use up a device's versions, and the
	// true cluster always has a higher one to give.
	Jump Version
	// SlowRestore stretches the ramp after a release from RestoreWindow to ReturnWindow. In a small fleet one home is
	// too large a step for the shorter ramp. It is off in a large one, where it would delay fresh power by 30 s.
	// It is in no plan, since a server could then add two ramps up. See journal/slower-return.md.
	SlowRestore bool `json:",omitempty"`
	// Continuous is the continuous product that a battery may be given, or zero. Only a widening names one, so
	// that a credential stays as older firmware knows it.
	Continuous ContinuousProduct `json:",omitempty"`
}

// UsualJump is the default [Envelope.Jump]. It is 2,700 years of renewals, so a device with an old or
// blank disk can catch up. Yet it is only one part in two million of all versions.
const UsualJump Version = 1 << 32

// Allows reports whether a plan's terms fit the envelope and the rating.
func (e *Envelope) Allows(p Plan, rating unit.Watts) bool {
	if p.Curve.Watts > 0 && (p.Curve.Threshold() > e.Trigger || !e.AllowsRules(p.Curve.Rules, p.Sustain)) {
		return false
	}
	return p.Curve.Watts <= rating && p.Lease <= e.Lease && e.LeastSustain <= p.Sustain && p.Sustain <= e.LongestSustain()
}

// AllowsRules reports whether a response may follow some rules for a sustain time.
func (e *Envelope) AllowsRules(r Rules, sustain time.Duration) bool {
	band := e.Band()
	return r.Reach() <= band.Trigger() && NominalNear(r.Trigger()) == band.Nominal() && (r.Manner != Timed || sustain <= e.Timed)
}

// Band returns the band of a fleet with this envelope.
func (e *Envelope) Band() Band { return BandOf(e.Trigger) }

// LongestSustain returns the longest sustain time of a plan.
func (e *Envelope) LongestSustain() time.Duration { return e.Hold - RestoreWindow }

// ReturnWindow returns the time over which responses end after a sustain time: ReturnWindow, or RestoreWindow where
// Hold leaves no room for that. There is nothing between, or a server could aim a device's end by its sustain time.
func (e *Envelope) ReturnWindow(sustain time.Duration) time.Duration {
	if sustain+ReturnWindow > e.Hold {
		return RestoreWindow
	}
	return ReturnWindow
}

// RestoreDelay returns when a device that is due so far into RestoreWindow restores its load, under a sustain time.
func (e *Envelope) RestoreDelay(due, sustain time.Duration) time.Duration {
	if !e.SlowRestore {
		return due
	}
	return due * (e.ReturnWindow(sustain) / time.Second) / (RestoreWindow / time.Second)
}

// ReturnTimeout is how long a ledger allows for a stolen node to keep a home from the true cluster. A home
// changes gateway after twice Silence. It may just have been told to stay away for one more Silence,
// and RequestLife more is allowed for it to be heard. A home whose packets are lost can take longer: each lost
// try to leave costs up to half a Silence, and its waits. See journal/seventh-reading.md.
func (e *Envelope) ReturnTimeout() time.Duration { return 3*e.Silence + RequestLife }

// HighestVersion returns the highest version that a device may take, given the
// one that it booted with and how long it has run.
func (e *Envelope) HighestVersion(atBoot Version, uptime time.Duration) Version {
	return atBoot + e.Jump + Version(uptime.Microseconds())
}
