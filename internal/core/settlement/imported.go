package settlement

import (
	"slices"
	"time"

	"prearm/internal/core/shard"
)

// Nothing compares the clock of an imported recording with the cluster's. If it was
// wrong, the reports of its event lie at some other time, and fit no event there.

// maxRecordingError is how wrong a recording's clock is taken to be, at most. It covers any time zone.
const maxRecordingError = 24 * time.Hour

// MostlyMissing reports whether more records are missing than hold a report.
func (t Totals) MostlyMissing() bool {
	return t.Devices[Missing] > t.Devices[NoShare]+t.Devices[Fallback]+t.Devices[Delivered]
}

// Widened returns the event, stretched over every time at which it may have happened if its recording's clock was wrong.
func (e Event) Widened() Event {
	e.Start = e.Start.Add(-maxRecordingError)
	e.End = e.End.Add(maxRecordingError)
	return e
}

// DoubtRecording makes a missing record unplaced if its device has a report that fits no event,
// but has this one's shape and lies within [Event.Widened]. The extract must cover that
// time. It returns the times at which it looked for events.
func DoubtRecording(e Event, around Surroundings, x shard.Extract, records []Record) (reach Span) {
	placer, reports := NewPlacer(around, &x), ByDevice(&x)
	widened := e.Widened()
	for i := range records {
		record := &records[i]
		if record.Status() != Missing {
			continue
		}
		record.Unplaced = slices.ContainsFunc(placer.Place(reports[record.ID]), func(p Placement) bool {
			return len(p.options) == 0 && placer.hasShapeOf(&p.Report, e) && placer.mayBeIn(&p, widened)
		})
	}
	return placer.Reach.Hull(widened.Shown())
}
