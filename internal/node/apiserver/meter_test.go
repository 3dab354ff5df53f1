package apiserver_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
)

// recording is a sample a second from the given time.
func recording(from time.Time, hz ...float64) (samples []api.Sample) {
	for second, f := range hz {
		samples = append(samples, api.Sample{Time: from.Add(time.Duration(second) * time.Second), Hz: f})
	}
	return samples
}

func (w *world) exportAll(c *client.Client, revision int) string {
	w.Helper()
	return w.export(c, revision, client.RecordsCSV) + w.export(c, revision, client.RecordsParquet) + w.export(c, revision, client.SeriesCSV)
}

func TestAReplacedRecordingMakesNewRevisionsAndKeepsClosedOnes(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		must(w.Settle(w.ctx, 1))
		must(w.CloseStatement(w.ctx, 1, 1))
		closed := w.exportAll(w.Client, 1)

		deeper := api.Recording{Reason: "it read high", Samples: recording(crossing.Add(-time.Second), 50, 49.7, 49.5, 49.5, 49.5, 49.7, 50, 50, 50, 50, 50, 50, 50)}
		_, err := w.authority.ReplaceMeter(w.ctx, deeper)
		w.refused(err, 409, "event 1 is closed")
		deeper.Reopen = true
		events := must(w.authority.ReplaceMeter(w.ctx, deeper)).Events
		if len(events) != 1 || events[0].Nadir != 49.5 || events[0].Statement.Revision != 2 || events[0].Statement.Closed || events[0].Statement.Missing != 0 {
			w.Errorf("after a deeper recording the events are %+v", events)
		}

		erased := must(w.authority.ReplaceMeter(w.ctx, api.Recording{Reason: "it never happened", From: crossing.Add(-time.Minute), To: time.Now()}))
		var event api.Event
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/events/1", nil, &event))
		if len(erased.Withdrawn) != 1 || len(must(w.Events(w.ctx))) != 0 || event.State != "withdrawn" {
			w.Errorf("erasing gave %+v, and the event is %+v", erased, event)
		}
		_, err = w.Settle(w.ctx, 1)
		w.refused(err, 409, "was withdrawn")

		if w.exportAll(w.At(3), 1) != closed || !must(w.Statements(w.ctx, 1))[0].Closed {
			w.Error("the closed revision changed")
		}
		audit := must(w.Audit(w.ctx, 0))
		if last := audit[len(audit)-1].Action; !strings.Contains(last, "(it never happened), which withdrew 1 events") {
			w.Errorf("the audit log ends with %q", last)
		}
	})
}

func TestPostsAfterAReopeningLeaveTheClosedRevisionAsItWas(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		crossing := w.settledDip(w.armedFleet(), 1)
		must(w.CloseStatement(w.ctx, 1, 1))
		closed := w.exportAll(w.Client, 1)

		w.ok(w.authority.ReopenStatement(w.ctx, 1))
		w.ok(w.PostMeter(w.ctx, recording(crossing.Add(1500*time.Millisecond), 49.55, 49.55)))
		if w.exportAll(w.At(3), 1) != closed {
			w.Error("the closed revision changed")
		}
	})
}

// The meter lost its power before a long dip, and came back two minutes into it.
func TestAReportFromBeforeTheMeterCameBackIsNotMissing(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.ok(w.PostMeter(w.ctx, recording(time.Now().Add(-3*time.Second), 50, 50, 50)))
		crossing := time.Now().Add(time.Second)
		time.Sleep(140 * time.Second)
		w.ok(w.PostMeter(w.ctx, recording(crossing.Add(2*time.Minute), 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
		for _, h := range homes[1:] {
			report := h.report(1, crossing)
			report.Duration = 124 * time.Second
			w.checkIn(h, report)
		}

		must(w.authority.SetRetention(w.ctx, time.Minute))
		if next := must(w.NextExport(w.ctx)); next.Open != 1 || !next.Plan.Before.Before(crossing) {
			w.Errorf("while the event is open, the next export is %+v", next)
		}
		if s := must(w.Settle(w.ctx, 1)); s.Missing != 1 || s.Unplaced != len(homes)-1 {
			w.Errorf("one home did not report, and the totals are %+v", s.Totals)
		}
		if n := strings.Count(w.export(w.Client, 1, client.RecordsCSV), "unplaced"); n != len(homes)-1 {
			w.Errorf("the export has %d unplaced records", n)
		}
	})
}

// The meter was 70 s slow. The second part of the true recording withdraws the second dip, and shows the first.
func TestALongRecordingGivesNoExclusionToAnotherDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		liar := w.homes("north", 1)[0]
		start := time.Now()
		time.Sleep(4 * time.Minute)
		record := func(first, step time.Duration) (samples []api.Sample) {
			for at := time.Duration(0); at < 4*time.Minute; at += step {
				sample := api.Sample{Time: start.Add(at), Hz: 50}
				if (at-first).Abs() < time.Second || (at-first-76*time.Second).Abs() < time.Second {
					sample.Hz = 49.6
				}
				samples = append(samples, sample)
			}
			return samples
		}
		w.ok(w.ImportMeter(w.ctx, record(70*time.Second, 100*time.Millisecond)))
		exclusion := "/v1/events/2/exclusions/" + liar.ID.String()
		w.ok(w.Call(w.ctx, http.MethodPut, exclusion, api.Grounds{Reason: "it lied"}, nil))

		truth := api.Recording{Reason: "the meter was slow", Samples: record(140*time.Second, time.Millisecond)}
		_, err := w.authority.ReplaceMeter(w.ctx, truth)
		w.refused(err, 409, "event 2 leaves out 1 devices")
		if events := must(w.Events(w.ctx)); len(events) != 2 || events[0].ID != 1 || events[1].ID != 2 {
			w.Fatalf("the refused recording has left the events %+v", events)
		}
		w.ok(w.Call(w.ctx, http.MethodDelete, exclusion, nil, nil))
		if replaced := must(w.authority.ReplaceMeter(w.ctx, truth)); len(replaced.Events) != 2 || len(replaced.Withdrawn) != 2 {
			w.Errorf("with the device put back it gave %+v", replaced)
		}
	})
}
