// Package check judges a history against the promises in docs/promises.md, and
// measures the run. It shares no logic with what it judges: the curves, the
// leases and the events are all worked out again here, from the documents.
package check

import (
	"math"
	"time"
)

// Millis is a time in milliseconds.
type Millis float64

// Never is the time to something that did not happen. JSON has no infinity, so
// it is written as 1e12: a number, and one that misses every target.
const Never Millis = 1e12

func millis(d time.Duration) Millis {
	return min(Millis(math.Round(float64(d)/1e5)/10), Never)
}

func (m Millis) String() string {
	if m >= Never {
		return "never"
	}
	return time.Duration(m * 1e6).Round(time.Millisecond).String()
}
