package sunspec

import "time"

// LimitsLife is how long a reading of an inverter's settings stands. It costs requests, and they seldom change.
const LimitsLife = 2500 * time.Millisecond

// A Freshness says when settings are to be read again. A change is read again at once, so that a wild reading does not stand.
type Freshness struct {
	read    time.Time
	changed bool
}

// Stands reports whether the last reading does.
func (f *Freshness) Stands() bool { return !f.changed && time.Since(f.read) < LimitsLife }

// Note takes each reading, and whether it is unlike the last.
func (f *Freshness) Note(differs bool) {
	f.read, f.changed = time.Now(), differs && !f.read.IsZero() && !f.changed
}
