package settlement

import (
	"time"

	"prearm/internal/core/timeline"
)

// reportsDue is how long after an event's end settling waits for reports that may decide who was a member.
const reportsDue = time.Minute

// A Turnout counts a shard's records of an event.
type Turnout struct {
	records, reported int
	// revokedUnseen have no report, and may have been revoked in the unmeasured time in which the event began.
	revokedUnseen int
}

// Add counts some of a revision's records.
func (t *Turnout) Add(r *Revision, records []Record) {
	unseen := r.Unmeasured.Before
	t.records += len(records)
	for i := range records {
		switch record := &records[i]; {
		case len(record.Reports) > 0:
			t.reported++
		case record.Revoked == 0 || record.forgotten || unseen == (Span{}):
		case record.perhapsAbsent || record.Revoked <= unseen.To.Add(timeline.Sharp):
			t.revokedUnseen++
		}
	}
}

// TooSoon reports whether reports that are still due may show that a device with a record was not a member (promise 4).
func (t *Turnout) TooSoon(r *Revision) bool {
	return t.revokedUnseen > 0 && t.reported <= t.records/2 && r.Made.Sub(r.Event.End).Abs() < reportsDue
}
