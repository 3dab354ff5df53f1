package plan

import (
	"time"

	"prearm/protocol/unit"
)

// The usual frequencies: those of the zero [Rules] and the zero [Band].
const (
	Nominal unit.Millihertz = 50_000
	// Release is the level above which an activation ends, after ReleaseDwell.
	Release unit.Millihertz = 49_850
	// Near is the level below which a device stops reporting calm. It is 20 mHz above Trigger, since
	// another device's sensor may already have read Trigger.
	Near unit.Millihertz = 49_820
	// Trigger is the level below which an activation begins.
	Trigger unit.Millihertz = 49_800
	// Full is where the droop line reaches its whole share.
	Full unit.Millihertz = 49_500
)

// The times that a device keeps to, and that the ledger's bounds rely on.
const (
	// ReleaseDwell is how long frequency must stay above Release.
	ReleaseDwell = time.Second
	// RestDwell is how long frequency must stay above a curve's threshold before a response that gives nothing is over.
	// Each device adds its own part of RestSpread. Responses that stand in for plans must not all end before those can be granted.
	RestDwell  = 5 * time.Second
	RestSpread = 10 * time.Second

	// MaxSheds is how often a load on a line's staircase is shed in one dip. It then stays off until the release.
	// That spares the owner's equipment, though it can cost pay: see journal/droop.md.
	MaxSheds = 3

	// BlindTimeout is how long an activation goes on after the last reading. A brief sensor fault
	// should not end a response, and a dead sensor must not keep one going.
	BlindTimeout = 10 * time.Second

	// RestoreWindow is the longest that load stays off after a release within the sustain time. Spread over that time,
	// even 105% of the contract comes back at under 2.5% a second.
	RestoreWindow = 45 * time.Second
	// ReturnWindow is the longest that a response runs on after its sustain time. It is longer than RestoreWindow,
	// because no shard evens out that ramp.
	ReturnWindow = 75 * time.Second

	// ReleasedAfter, 5 s, is how long a device must have read above Release before it reports calm. By
	// then every other device has been released too, even one with a noisy sensor.
	ReleasedAfter = ReleaseDwell + 4*time.Second

	// QuietAfter, 50 s, is how long a calm must have lasted to show that every device has also restored its load,
	// unless the dip outlasted the sustain time.
	QuietAfter = ReleasedAfter + RestoreWindow

	// RequestLife is the longest that a device resends one request, unless its line is slow or a storm is long. A lease
	// counts from the first send, so an old request would earn a stale plan.
	RequestLife = 10 * time.Second
	// SlowRequestLife is the longest on a slow line, and so the longest round trip that a device can use.
	SlowRequestLife = 45 * time.Second
)

// StormRequestLife is the longest that a device which is re-arming resends one request, given the wait
// that it was told. A new request would make useless all that a crowded cluster has done for the old.
func StormRequestLife(resend time.Duration) time.Duration {
	return min(max(RequestLife, 8*resend), 3*RequestLife)
}

// DriftPPM bounds how fast or slow any monotonic clock runs.
const DriftPPM = 500

// Drift returns the most that a clock can gain or lose in d, rounded up.
func Drift(d time.Duration) time.Duration { return d/(1_000_000/DriftPPM) + 1 }
