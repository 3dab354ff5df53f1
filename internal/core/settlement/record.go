package settlement

import (
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Status is what one device did in one event.
type Status uint8

// A record's status is the highest of its activations'.
const (
	// Missing is no saved report. It is not a report of nothing delivered.
	Missing Status = iota
	// Unplaced is a saved report that may be this event's, and none that surely is.
	Unplaced
	// NoShare is a valid plan that asked for nothing.
	NoShare
	// Fallback is acting without a valid plan.
	Fallback
	// Delivered is acting on a share, whatever the energy came to.
	Delivered
	// Excluded is being left out by the operator, whatever was reported.
	Excluded
)

func (s Status) String() string {
	return [...]string{"missing", "unplaced", "no_share", "fallback", "delivered", "excluded"}[s]
}

func statusOf(r *checkin.Report) Status {
	switch {
	case r.OnFallback():
		return Fallback
	case r.Curve.Watts == 0:
		return NoShare
	}
	return Delivered
}

// A Record is one device's part in one event.
type Record struct {
	*shard.Member
	Reports []*checkin.Report // its activations, in order
	// Unplaced says that a saved report which is in no record may belong in this one.
	Unplaced bool
	// Inferred says that it holds a report whose date alone could not place it.
	Inferred bool
	// Excluded, unless empty, is why the operator has left it out.
	Excluded string
}

// Fold returns exactly one record for each device of a shard that was enrolled
// during the event (promise 4), and the times at which it looked for events.
// The records point into the extract, whose placed reports get their true crossings.
func Fold(e Event, around Surroundings, x shard.Extract) (records []Record, reach Span) {
	placer, reports := NewPlacer(around, &x), ByDevice(&x)
	records = make([]Record, 0, len(x.Members))
	var placed int
	var outOfStep []Placement
	for i := range x.Members {
		record := Record{Member: &x.Members[i]}
		// A report that was not read may be this event's.
		record.Unplaced = x.Allowance.Exceeded(record.ID)
		for _, p := range placer.Place(reports[record.ID]) {
			switch {
			case p.Event == e.ID:
				p.Report.Crossing = p.Crossing
				record.Reports = append(record.Reports, &p.Report)
				record.Inferred = record.Inferred || p.date.loose
				placed++
				if p.byShape != 0 && !p.options[0].live {
					outOfStep = append(outOfStep, p)
				}
			case p.Event == 0 && placer.mayBeIn(&p, e):
				record.Unplaced = true
			}
		}
		absent := record.Enrolled > e.End || record.Revoked != 0 && record.Revoked < e.Start
		if absent && len(record.Reports) == 0 {
			continue
		}
		records = append(records, record)
	}
	// If most dates are out of step with a recording, then its clock is a little wrong, and not their sensors.
	if 2*len(outOfStep) > placed {
		for _, p := range outOfStep {
			p.Report.Crossing = p.byShape
		}
	}
	return records, placer.Reach
}

// Main returns the first of the activations that decide the record's status,
// or nil if it has none.
func (r Record) Main() *checkin.Report {
	var main *checkin.Report
	for _, report := range r.Reports {
		if main == nil || statusOf(report) > statusOf(main) {
			main = report
		}
	}
	return main
}

// Status says what the device did.
func (r Record) Status() Status {
	switch {
	case r.Excluded != "":
		return Excluded
	case len(r.Reports) > 0:
		return statusOf(r.Main())
	case r.Unplaced:
		return Unplaced
	}
	return Missing
}

// Totals sum some records.
type Totals struct {
	// Devices counts the records of each Status.
	Devices     [Excluded + 1]int
	Activations int
	Energy      unit.Millijoules
}

// Total sums records.
func Total(records []Record) Totals {
	var t Totals
	for _, r := range records {
		t.Devices[r.Status()]++
		t.Activations += len(r.Reports)
		for _, report := range r.Reports {
			t.Energy += report.Energy
		}
	}
	return t
}

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	for status, n := range other.Devices {
		t.Devices[status] += n
	}
	t.Activations += other.Activations
	t.Energy += other.Energy
}

// Records counts the records of every status.
func (t Totals) Records() (records int) {
	for _, n := range t.Devices {
		records += n
	}
	return records
}
