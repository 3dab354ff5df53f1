package settlement

import (
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A TestLog sums the reports of a prequalification test. No event holds them, and no meter saw their dip. But
// the homes started the test by the same clock that dated their reports, so those dates are taken as they are.
type TestLog struct {
	// Homes counts those that have reported.
	Homes int
	// Parts has those, and the homes that read a real dip meanwhile.
	Parts map[checkin.DeviceID]TestPart

	span   Span
	series *Series
}

// A TestPart is the part that one home took in a test.
type TestPart struct {
	// Share is the largest of the plans that its reports of the test name, and Until how long after the start they end.
	Share unit.Watts
	Until time.Duration
	// Yielded says that it had a real activation meanwhile.
	Yielded bool
}

// NewTestLog returns the log of the test that was played during a span, with nothing in it yet.
func NewTestLog(s Span) *TestLog {
	return &TestLog{Parts: make(map[checkin.DeviceID]TestPart), span: s, series: NewSeries(Event{Start: s.From.Add(mergeGap), End: s.To.Add(-mergeGap)})}
}

// Add adds the reports of an extract's members. Those of tests give the power, and real ones say who yielded.
func (l *TestLog) Add(x *extract.Extract) {
	reports := ByDevice(x)
	for i := range x.Members {
		record := Record{Member: &x.Members[i]}
		part := l.Parts[record.ID]
		for _, filed := range reports[record.ID] {
			switch r := &filed.Report; {
			case !r.Test:
				part.Yielded = part.Yielded || r.Crossing < l.span.To && endOf(r) > l.span.From
			case l.span.widened(edgeMargin).Holds(r.Crossing):
				filing.ClampReport(r, record.Rating) // a report from near a forgotten time is saved whole
				record.Reports = append(record.Reports, r)
				part.Until = max(part.Until, endOf(r).Sub(l.span.From))
				if !r.OnFallback() {
					part.Share = max(part.Share, r.Curve.Watts)
				}
			}
		}
		if part != (TestPart{}) {
			l.Parts[record.ID] = part
		}
		if len(record.Reports) > 0 {
			l.Homes++
			l.series.Add([]Record{record})
		}
	}
}

// Baseline returns what the homes drew before they responded.
func (l *TestLog) Baseline() unit.Watts { return l.series.Baseline }

// Response returns their power against the baseline at each step, which must be a multiple of Tick.
func (l *TestLog) Response(step time.Duration) (response []unit.Watts) {
	ticks := l.series.Response()
	for i := 0; i < len(ticks); i += int(step / Tick) {
		response = append(response, ticks[i])
	}
	return response
}
