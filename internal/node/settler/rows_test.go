package settler

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestRowsThatWereMadeWhileSettlingAreTheSameAndKeepNoErasedName(t *testing.T) {
	f, reads := &madeUpFleet{homes: leastReadyRows, deposits: 1, name: "high-street"}, 0
	f.deposit = func(_ int, add func(int, *checkin.Report)) {
		reads++
		for home := range f.homes {
			add(home, &checkin.Report{Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: crossing, Duration: 6 * time.Second, Energy: unit.Millijoules(home)})
		}
	}
	s := f.dips(49_600, 5*time.Second).settler(1)
	var r settlement.Revision
	settle := func() {
		d, err := s.DraftNext(t.Context(), f.event(settlement.Wall), nil)
		if r = d.Revision; err != nil {
			t.Fatal(err)
		}
		r.Number, reads = 1, 0
	}
	fetch := func() string {
		var file strings.Builder
		if err := s.WriteRecords(t.Context(), &r, settlement.CSV, &file); err != nil {
			t.Fatal(err)
		}
		return file.String()
	}
	settle()
	ready := fetch()
	if reads != 0 || fetch() != ready || reads == 0 || strings.Count(ready, f.name) != f.homes {
		t.Errorf("two fetches read %d deposits, or gave different files", reads)
	}
	settle()
	if f.name = ""; fetch() != strings.ReplaceAll(ready, "high-street", "") {
		t.Error("the names were erased, and the file is not the same less those")
	}
}
