package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// trip is a moment under the trigger, as a flapping sensor makes. It returns the report.
func (r *rig) trip() checkin.Report {
	r.run(300*time.Millisecond, 49_750)
	r.run(2*time.Second, plan.Nominal)
	return r.Device.disk.Reports[len(r.Device.disk.Reports)-1]
}

// With no share, every report has the same energy.
func TestAFlappingSensorCostsARealDipNothing(t *testing.T) {
	r := armedRig(1, plan.Curve{})
	r.config.Fallback = plan.Curve{}
	for range 2 * mayHaveBeenSent {
		r.trip()
	}
	r.run(4*time.Second, 49_600)
	r.run(2*time.Second, plan.Nominal)
	dip := r.Device.disk.Filed
	for range MaxBacklog + 2*mayHaveBeenSent {
		r.trip()
	}
	for _, report := range r.stored().Reports {
		if report.Number == dip && report.Merged == 0 && report.Crossing != 0 {
			return
		}
	}
	t.Errorf("report %d was merged with false trips", dip)
}

func TestAFullBacklogLosesNoActivationAndNoEnergy(t *testing.T) {
	const activations = MaxBacklog + 100
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.offline = true
	began := epoch.Add(time.Duration(h.now))
	var delivered unit.Millijoules
	for n := range activations {
		if n == activations/2 {
			h.bootFrom(h.disk) // the later half have no dates
			h.run(2*time.Second, plan.Nominal)
		}
		delivered += h.trip().Energy
	}
	h.offline = false
	h.live(2*time.Minute, plan.Nominal)
	h.expect(MaxBacklog)

	var counted uint32
	var saved unit.Millijoules
	for _, report := range h.stored {
		counted += max(report.Merged, 1)
		saved += report.Energy
		if d := report.Dating; report.Merged > 0 && (d.NotBefore.Time < began || d.NotAfter.Time <= d.NotBefore.Time || report.Merged != 101) {
			t.Errorf("%d activations were merged, between %v and %v", report.Merged, d.NotBefore.Time, d.NotAfter.Time)
		}
	}
	if counted != activations || saved != delivered || delivered == 0 {
		t.Errorf("%d activations gave %v J, and the cluster has %d with %v J", activations, delivered, counted, saved)
	}
}

// The cluster may have saved a report whose reply was lost.
func TestAReportThatWasSentIsNeverMerged(t *testing.T) {
	r := armedRig(1, plan.Curve{})
	r.config.Fallback = plan.Curve{}
	for range checkin.MaxReports {
		r.trip()
	}
	for range MaxBacklog {
		r.run(time.Second, 49_600) // longer, and so worth more than those
		r.trip()
	}
	for i, report := range r.stored().Reports[:checkin.MaxReports] {
		if report.Number != checkin.ReportNumber(i+1) || report.Merged > 0 {
			t.Errorf("report %d has become %+v", i+1, report)
		}
	}
}

func TestAnActivationHasCheckpointsThoughTheBacklogIsFull(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(2*time.Second, plan.Nominal)
	for range MaxBacklog {
		r.trip()
	}
	r.run(4*time.Second, plan.Full)

	var state State
	checkpoint := r.Checkpoint(r.now)
	must(state.Decode(checkpoint.Append(nil)))
	if last := state.Reports[len(state.Reports)-1]; last.Number != MaxBacklog+1 || !last.PowerLost || last.Energy == 0 {
		t.Errorf("if the power failed now, the last report would be %+v", last)
	}
}

// Promise 10. A home is cut off for six years of 300 dips, and restarts halfway.
func TestYearsOfRealDipsEachKeepTheirOwnReport(t *testing.T) {
	const dips = 6 * 300
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.offline = true
	for n := range dips {
		h.now = h.now.Add(365 * 24 * time.Hour / 300)
		h.run(2*time.Second, plan.Nominal)
		if h.trip(); n == dips/2 {
			h.bootFrom(h.disk)
		}
	}
	stored := h.rig.stored()
	if size := len(stored.Append(nil)); len(stored.Reports) != dips || size > 128<<10 {
		t.Fatalf("%d dips left %d reports, in %d bytes", dips, len(stored.Reports), size)
	}
	h.offline = false
	for range 4 {
		h.live(3*time.Minute, plan.Nominal)
		t.Logf("%d are unsaved", h.Backlog())
		h.now = h.now.Add(24 * time.Hour)
	}
	h.live(3*time.Minute, plan.Nominal)
	h.expect(dips)
}

// Promise 10. No disk holds every dip's own report. One that is of several says so, and its records then say unplaced.
func TestAReportOfSeveralDipsSaysHowMany(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(2*time.Second, plan.Nominal)
	for range MaxBacklog + 1 {
		r.trip()
	}
	dips, reports := 0, r.stored().Reports
	for _, report := range reports {
		if dips += max(int(report.Merged), 1); report.Merged > 0 && report.Crossing != 0 {
			t.Errorf("a report of %d dips has the crossing of one", report.Merged)
		}
	}
	if len(reports) != MaxBacklog || dips != MaxBacklog+1 {
		t.Errorf("%d reports are of %d dips", len(reports), dips)
	}
}
