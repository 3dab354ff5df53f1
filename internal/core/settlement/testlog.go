package settlement

import (
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A TestLog sums the reports of a prequalification test. No event holds them, and no meter saw their dip. But
// the homes started the test by the same clock that dated their reports, so those dates are taken as they are.
type TestLog struct {
	// Homes counts those that have reported.
	Homes int

	span   Span
	series *Series
}

// NewTestLog returns the log of the test that was played during a span, with nothing in it yet.
func NewTestLog(s Span) *TestLog {
	return &TestLog{span: s, series: NewSeries(Event{Start: s.From.Add(mergeGap), End: s.To.Add(-mergeGap)})}
}

// Add adds a shard's reports of the test. The extract must be of tests, and have the members.
func (l *TestLog) Add(x *shard.Extract) {
	reports := ByDevice(x)
	for i := range x.Members {
		record := Record{Member: &x.Members[i]}
		for _, filed := range reports[record.ID] {
			if l.span.widened(edgeMargin).Holds(filed.Report.Crossing) {
				record.Reports = append(record.Reports, &filed.Report)
			}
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
