package settlement

import (
	"fmt"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// One recording ends at 10 s. The next begins at 1,210 s, which is 2 s before its dip. Twenty homes are enrolled.
func TestTheHomesSayWhetherARecordingBeganTooLate(t *testing.T) {
	dip := square{1212, 6, 49.6}
	m := metered()
	m.Import(corners(0, 50, 10, 50).sampled(Tick))
	m.Import(corners(1210, 50, 1211.95, 50, 1212.05, 49.6, 1217.95, 49.6, 1218.05, 50, 1240, 50).sampled(Tick))
	for name, c := range map[string]struct {
		reported, alsoSaw int
		hidden            square
		basis             Basis
		scored            bool
	}{
		"there was no other dip":         {20, 0, square{}, Wall, true},
		"another ended 3 s before":       {20, 20, square{1205, 4, 49.7}, Wall, false},
		"a long one did":                 {20, 20, square{909, 300, 49.7}, Wall, false},
		"another ended 8 s before":       {20, 20, square{1200, 4, 49.7}, Wall, true},
		"two homes tripped falsely":      {20, 2, square{1205, 4, 49.7}, Wall, true},
		"three homes saw another":        {20, 3, square{1205, 4, 49.7}, Wall, false},
		"only two homes have reported":   {2, 0, square{}, Wall, false},
		"it is a live meter that paused": {20, 0, square{}, Measured, false},
	} {
		var x someHomes
		for i := range 20 {
			var reports []checkin.Report
			if i < c.alsoSaw {
				reports = append(reports, c.hidden.dated(c.hidden.at, 0.05))
			}
			if i < c.reported {
				reports = append(reports, dip.dated(dip.at, 0.05))
			}
			for n := range reports {
				reports[n].Number = checkin.ReportNumber(n + 1)
			}
			x.device(fmt.Sprint("home-", i), reports...)
		}
		e := m.Events[0]
		r := Revision{Event: e, Terms: asOne(standing(contract.Static, time.Hour)), Basis: c.basis, Around: m.Surroundings(e.Shown())}
		r.Around.Clocks.TrustWall = true
		if asked := r.Around.Holes.Reports(e); !asked.Holds(at(11)) {
			t.Fatalf("reports are read only for %v", asked)
		}
		own := NewSeries(e)
		own.Add(r.Fold(&x.Extract).Records)
		sent, err := DecodeSeries(e, own.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		fleet := NewSeries(e)
		r.Merge(fleet, sent)
		if r.Unscored = r.Chart(fleet, m.Trace.Around(e.Shown())).Unscored; r.Scored() != c.scored {
			t.Errorf("%s: %v is unscored", name, r.Unscored)
		}
	}
}

// Promise 97. The hole lasts 40 s, and ends 2 s before the dip.
func TestNoTestimonyExcusesAGapInARecording(t *testing.T) {
	m := metered()
	m.Import(corners(0, 50, 100, 50, 100.5, 49.6, 120, 49.6, 121, 50, 200, 50).sampled(Tick).silenced(58, 98))
	e := m.Events[0]
	r := Revision{Event: e, Basis: Wall, Around: m.Surroundings(e.Shown())}
	if len(r.unseenLead(testimony{homes: 20})) == 0 {
		t.Error("the event is scored")
	}
}
