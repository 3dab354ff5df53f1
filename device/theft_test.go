package device

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// swallow has the device go through some dips, and be told of each that its report is saved.
func (r *rig) swallow(dips int) {
	for range dips {
		r.swing(time.Second)
		r.answer(checkin.Reply{Saved: r.exchange.lastReport})
	}
}

// saveAll says "saved" to every request for a while, and returns the reports that came.
func (r *rig) saveAll() (numbers []checkin.ReportNumber) {
	for range 20 {
		r.run(2*time.Second, plan.Nominal)
		for _, report := range r.request.Reports {
			if !slices.Contains(numbers, report.Number) {
				numbers = append(numbers, report.Number)
			}
		}
		r.answer(checkin.Reply{Saved: r.exchange.lastReport})
	}
	return numbers
}

func TestReportsThatAThiefSaidWereSavedAreSentAgain(t *testing.T) {
	const theft = 7
	for name, hearOfTheft := range map[string]func(*rig){
		"with no reboot": func(r *rig) { r.NoteDirectory(r.now, theft) },
		"after a reboot": func(r *rig) {
			r.boot()
			r.NoteDirectory(r.now, theft)
		},
		"and the power fails once that is on disk": func(r *rig) {
			r.NoteDirectory(r.now, theft)
			r.serve()
			r.boot()
			r.NoteDirectory(r.now, theft)
		},
		"and the power fails before that is on disk": func(r *rig) {
			r.NoteDirectory(r.now, theft)
			r.boot()
			r.NoteDirectory(r.now, theft)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := armedRig(1, plan.Curve{Watts: 1000})
			r.swallow(maxReceipts + 1)
			hearOfTheft(r)
			r.request = checkin.Request{}
			resent := r.saveAll()
			if len(resent) != maxReceipts || resent[0] != 2 || !slices.IsSorted(resent) || len(r.stored().Reports) > 0 {
				t.Errorf("it sent %v again, and has %d unsaved", resent, len(r.stored().Reports))
			}
			r.boot()
			r.NoteDirectory(r.now, theft)
			if again := r.saveAll(); len(again) > 0 {
				t.Errorf("for the same theft it sent %v once more", again)
			}
		})
	}
}

// A new credential's first directory can tell of a theft, and gives up no request.
func TestAReplySavesNoReceiptThatItsRequestDidNotCarry(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.swallow(2)
	r.swing(time.Second)
	r.NoteDirectory(r.now, 7)
	r.answer(checkin.Reply{Saved: 3})
	r.request = checkin.Request{}
	if resent := r.saveAll(); !slices.Equal(resent, []checkin.ReportNumber{1, 2, 3}) {
		t.Errorf("it sent %v again", resent)
	}
}

func TestAfterATheftADeviceStartsAfreshAtTheGatewayThatToldIt(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.NoteTheft(r.now, 2)
	r.serve()
	if r.request.Nonce == 0 || r.retry.home != 2 {
		t.Errorf("it went to gateway %d with %+v", r.retry.home, r.request)
	}
}

func TestReceiptsFitOnePageOfFlashAndKeepTheirEnergy(t *testing.T) {
	const pageLessHeader = 4096 - 16
	largest := checkin.Report{Nonce: 1, Number: 1 << 52, Crossing: 1 << 42, Duration: time.Hour, Energy: 1 << 30}
	for i := range stretchPoints {
		point := checkin.Breakpoint{After: time.Duration(i) * 50 * time.Second, Watts: checkin.MaxWatts - unit.Watts(i)}
		largest.Power = append(largest.Power, point)
	}
	k := disk{State: State{Boot: 1 << 31, Version: checkin.MaxVersion, Filed: 1 << 52, LastTheft: 1 << 52, EpochMark: 1 << 31}}
	for n := range 2 * maxReceipts {
		k.keepReceipts([]checkin.Report{largest})
		size := len(k.Append(nil))
		if size > pageLessHeader || len(k.Receipts) != min(n+1, maxReceipts) || k.Receipts[0].Energy != largest.Energy {
			t.Fatalf("after %d reports the state has %d receipts in %d bytes; the oldest is %+v", n+1, len(k.Receipts), size, k.Receipts[0])
		}
	}
}

// A thief files empty reports under a home's next numbers. The true report must be stored, whenever the home
// learns of the theft.
func TestAReportUnderAForgedNumberIsSaved(t *testing.T) {
	for _, learns := range []string{"before the dip", "in the dip", "after the dip", "never"} {
		t.Run(learns, func(t *testing.T) {
			h := newServed(t)
			h.live(30*time.Second, plan.Nominal)
			// The home is told how many have been filed, so the second batch is numbered from beyond that count.
			for _, after := range []checkin.ReportNumber{0, 2 * checkin.MaxReports} {
				forged := checkin.Request{Number: h.request.Number, Version: h.request.Version, AckOnly: true}
				for number := range checkin.ReportNumber(checkin.MaxReports) {
					forged.Reports = append(forged.Reports, checkin.Report{Nonce: h.nonce, Number: after + number + 1, Crossing: epoch})
				}
				if reply, _ := h.ask(forged); reply.Saved != after+checkin.MaxReports {
					t.Fatalf("the forged reports were not saved: %+v", reply)
				}
			}
			learn := func(when string) {
				if when == learns {
					h.NoteDirectory(h.now, 2)
					h.NoteTheft(h.now, 0)
				}
			}
			learn("before the dip")
			h.live(5*time.Second, plan.Nominal)
			h.live(4*time.Second, 49_500)
			learn("in the dip")
			h.live(4*time.Second, 49_500)
			h.live(time.Minute, plan.Nominal)
			learn("after the dip")
			h.live(5*time.Minute, plan.Nominal)
			for _, r := range h.stored {
				if r.Energy > 0 {
					return
				}
			}
			t.Errorf("the true report is not stored, and the home has %d unsaved", h.Backlog())
		})
	}
}

func TestTheLastHorizonIsSentBackAfterAReboot(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	var want time.Duration
	for _, horizon := range []time.Duration{time.Hour, 0, time.Minute, 0} {
		r.boot()
		for !r.exchange.open {
			r.run(time.Second, plan.Nominal)
		}
		if r.request.Horizon != want {
			t.Errorf("it sent %v, want %v", r.request.Horizon, want)
		}
		r.answer(checkin.Reply{Horizon: horizon})
		r.run(time.Second, plan.Nominal)
		if horizon != 0 {
			want = horizon
		}
	}
}

func TestReceiptsAreSentAgainOnceInEachEpoch(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.swallow(3)
	for _, mark := range []uint32{9, 4} { // marks have no order
		for _, want := range [][]checkin.ReportNumber{{1, 2, 3}, nil} {
			r.boot()
			var resent []checkin.ReportNumber
			for range 5 {
				r.run(2*time.Second, plan.Nominal)
				if !r.exchange.open {
					continue
				}
				for _, report := range r.request.Reports {
					resent = append(resent, report.Number)
				}
				r.answer(checkin.Reply{Saved: r.exchange.lastReport, EpochMark: mark})
			}
			if !slices.Equal(resent, want) {
				t.Errorf("with the mark %d it sent %v, want %v", mark, resent, want)
			}
		}
	}
}

// misdated has a stolen node tell the time an hour fast, and then lets a dip pass. It returns the true crossing.
func (h *served) misdated() unit.UTC {
	h.live(30*time.Second, plan.Nominal)
	h.offline = true
	for !h.exchange.open {
		h.live(SamplePeriod, plan.Nominal)
	}
	h.Receive(h.now, 0, &checkin.Reply{Number: h.request.Number, Time: epoch.Add(time.Duration(h.now) + time.Hour), Era: h.calendar.best.Era, Next: 20 * time.Second})
	crossing := epoch.Add(time.Duration(h.now))
	h.live(5*time.Second, 49_600)
	h.live(2*time.Second, plan.Nominal)
	return crossing
}

// wantStoredAfterTheft has the device hear of a theft, and demands that a report with the true crossing is then stored.
func (h *served) wantStoredAfterTheft(crossing unit.UTC) {
	h.t.Helper()
	h.offline = false
	h.NoteDirectory(h.now, 2)
	h.NoteTheft(h.now, 0)
	h.live(2*time.Minute, plan.Nominal)
	if !slices.ContainsFunc(h.stored, func(r checkin.Report) bool { return r.Crossing.Sub(crossing).Abs() < time.Second }) {
		h.t.Errorf("no stored report has the true crossing, of %d stored and %d unsaved", len(h.stored), h.Backlog())
	}
}

func TestAReportThatAThiefMisdatedAndThrewAwayIsDatedAgain(t *testing.T) {
	h := newServed(t)
	crossing := h.misdated()
	h.Receive(h.now, 0, &checkin.Reply{Number: h.request.Number, Saved: 1})
	h.wantStoredAfterTheft(crossing)
}

func TestAReportThatAThiefMisdatedAndTheClusterSavedIsDatedAgain(t *testing.T) {
	h := newServed(t)
	crossing := h.misdated()
	h.ask(h.request)
	h.wantStoredAfterTheft(crossing)
}

func TestAReportThatIsDatedAgainIsWithdrawnFromItsWrongDate(t *testing.T) {
	h := newServed(t)
	crossing := h.misdated()
	h.ask(h.request)
	h.wantStoredAfterTheft(crossing)
	x := extract.Extract{Reports: []filing.Filed{{Index: 1, Report: h.stored[0]}, {Index: 2, Report: h.stored[1]}}}
	for _, part := range h.parts {
		x.Parts = append(x.Parts, filing.Filed{Index: 2, Report: part})
	}
	if x.JoinParts(); len(x.Reports) != 1 || x.Reports[0].Index != 2 {
		t.Errorf("a reader is left with %+v", x.Reports)
	}
}

// A reboot loses the only clock that could tell how long ago the crossing was.
func TestAReportThatAThiefMisdatedBeforeARebootIsDatedAgain(t *testing.T) {
	if known.Bug(t, "S13", "no stored report has the true crossing") {
		return
	}
	h := newServed(t)
	crossing := h.misdated()
	h.ask(h.request)
	h.live(time.Second, plan.Nominal)
	h.boot()
	h.wantStoredAfterTheft(crossing)
}

func TestEveryReportThatAThiefThrewAwayIsSentAgain(t *testing.T) {
	if known.Bug(t, "S13", "were sent again") {
		return
	}
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.swallow(maxReceipts + 1)
	r.NoteDirectory(r.now, 7)
	r.request = checkin.Request{}
	if resent := r.saveAll(); len(resent) != maxReceipts+1 {
		t.Errorf("only %d of %d reports were sent again", len(resent), maxReceipts+1)
	}
}

func TestTheNewestReceiptKeepsItsShapeHoweverManyCameBefore(t *testing.T) {
	report := rampReport()
	var k disk
	for n := range 2 * maxReceipts {
		k.keepReceipts([]checkin.Report{report})
		if newest := k.Receipts[len(k.Receipts)-1]; !slices.Equal(newest.Power, report.Power) {
			t.Fatalf("receipt %d has %d of its %d points", n+1, len(newest.Power), len(report.Power))
		}
		for _, r := range k.Receipts {
			if r.Flattened != (len(r.Power) == 1) {
				t.Fatalf("a receipt with %d points says that it is flattened: %v", len(r.Power), r.Flattened)
			}
		}
	}
}

// A thief could otherwise make a restore wait an hour, for plans that no home would have taken.
func TestNoHorizonIsKeptBeyondTheEnvelope(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.config.Envelope = r.Device.config.Envelope
	r.config.Envelope.Lease = 5 * time.Minute
	for range 2 {
		r.boot()
		for !r.exchange.open {
			r.run(time.Second, plan.Nominal)
		}
		r.answer(checkin.Reply{Horizon: time.Hour})
		r.run(time.Second, plan.Nominal)
	}
	if got := r.stored().Horizon; got != 5*time.Minute {
		t.Errorf("it keeps %v", got)
	}
}

// rampReport returns a report whose power rises through many points.
func rampReport() checkin.Report {
	report := checkin.Report{
		Nonce: 1, Number: 300, Version: 1 << 20, Curve: plan.Curve{Watts: 5000, Shape: plan.Line}, Baseline: 900, Depth: 300,
		Crossing: epoch, Dating: checkin.Dating{Era: 1 << 31}, ToFull: time.Second, Duration: time.Minute, Energy: 1 << 27,
	}
	for i := range 4 * stretchPoints {
		report.Power = append(report.Power, checkin.Breakpoint{After: time.Duration(i) * 200 * time.Millisecond, Watts: unit.Watts(15 * i)})
	}
	return report
}
