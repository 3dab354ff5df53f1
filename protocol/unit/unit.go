// Package unit holds the quantities that the rest of prearm counts in. They
// are integers, so that running sums never drift and every replica agrees.
package unit

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// Watts is power. A response is positive, whether it sheds load or discharges a battery.
type Watts int64

// Multiples of a watt.
const (
	Kilowatt Watts = 1000
	Megawatt Watts = 1000 * Kilowatt
)

// FromMW rounds megawatts to the nearest watt.
func FromMW(mw float64) Watts { return Watts(math.Round(mw * float64(Megawatt))) }

// MW returns w in megawatts, for people to read.
func (w Watts) MW() float64 { return float64(w) / float64(Megawatt) }

// Percent returns p percent of w, rounded towards zero.
func (w Watts) Percent(p int) Watts { return w * Watts(p) / 100 }

// Joules is energy that is stored.
type Joules int64

// Millijoules is energy that was delivered. A brief response gives only a few
// joules, and rounding each to a whole one would put an event's sum 2% out (promise 10).
type Millijoules int64

// Joule is one joule.
const Joule Millijoules = 1000

// FromJoules rounds joules to the nearest millijoule.
func FromJoules(j float64) Millijoules { return Millijoules(math.Round(j * float64(Joule))) }

// Joules returns e in joules.
func (e Millijoules) Joules() float64 { return float64(e) / float64(Joule) }

// String returns e in joules, with as many decimals as it needs.
func (e Millijoules) String() string { return string(e.Append(nil)) }

// Append appends what String returns.
func (e Millijoules) Append(b []byte) []byte { return strconv.AppendFloat(b, e.Joules(), 'f', -1, 64) }

// For returns the energy of w over the whole milliseconds of d.
func (w Watts) For(d time.Duration) Millijoules { return Millijoules(int64(w) * d.Milliseconds()) }

// Millihertz is grid frequency.
type Millihertz int32

// FromHz rounds hertz to the nearest millihertz.
func FromHz(hz float64) Millihertz { return Millihertz(math.Round(hz * 1000)) }

// Hz returns f in hertz.
func (f Millihertz) Hz() float64 { return float64(f) / 1000 }

func (f Millihertz) String() string { return fmt.Sprintf("%.3f Hz", f.Hz()) }

// An Instant is a reading, in nanoseconds, of one monotonic clock that counts
// suspend. Leases are measured in it. Readings of different clocks, or of one
// clock across a reboot, cannot be compared.
type Instant int64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// UTC is cluster time, in milliseconds since 1970. It labels events and plays
// no part in leases. Zero means unknown.
type UTC int64

// LastUTC ends the year 9999. RFC 3339 can write no later time.
const LastUTC UTC = 253_402_300_799_999

// FromTime truncates t to the millisecond.
func FromTime(t time.Time) UTC { return UTC(t.UnixMilli()) }

// Time returns t as the standard library's type.
func (t UTC) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns the time d after t.
func (t UTC) Add(d time.Duration) UTC { return t + UTC(d.Milliseconds()) }

// Sub returns the time from u to t.
func (t UTC) Sub(u UTC) time.Duration { return time.Duration(t-u) * time.Millisecond }

func (t UTC) String() string { return string(t.Append(nil)) }

// Append appends t in RFC 3339, with three decimals. The library is much slower at any layout but its own.
func (t UTC) Append(b []byte) []byte {
	moment := t.Time()
	b, ms := moment.AppendFormat(b, time.RFC3339), moment.Nanosecond()/1e6
	return append(b[:len(b)-1], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z')
}

// How far clocks may disagree.
const (
	// StepTolerance is the most that a wall clock can move against a monotonic
	// one without having stepped.
	StepTolerance = time.Second
	// MeterTolerance is the most that the reference meter's time and another can differ
	// and still agree. It covers a sample a second, and the post's trip.
	MeterTolerance = 2 * time.Second
)
