package extract

import (
	"testing"

	"prearm/internal/core/filing"
	"prearm/internal/core/moves"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const home checkin.DeviceID = 7

func TestAMoversReportsAreInOneOrderWhateverEachLogsIndex(t *testing.T) {
	first := (&Extract{Stays: []moves.Stay{{Device: home, Index: 100}, {Device: home, Index: 900, Moves: 2}}}).Journeys()
	second := (&Extract{Stays: []moves.Stay{{Device: home, Index: 3, Moves: 1}}}).Journeys()
	savedAt := func(j Journeys, index uint64) uint64 { return j.Along(filing.Filed{Device: home, Index: index}).Index }
	if before, away, back := savedAt(first, 800), savedAt(second, 5), savedAt(first, 901); before >= away || away >= back {
		t.Errorf("its reports from before it left, while it was away and once it was back are at %d, %d and %d", before, away, back)
	}
}

func TestAWithdrawalDropsOnlyAnEarlierReportOfTheSameHomeAndDate(t *testing.T) {
	const date unit.UTC = 1_800_000_000_000
	filed := func(device checkin.DeviceID, index uint64, crossing unit.UTC) filing.Filed {
		return filing.Filed{Device: device, Index: index, Report: checkin.Report{Number: 1, Crossing: crossing}}
	}
	withdrawal := filed(home, 20, date)
	withdrawal.Report.Partial = true
	for name, c := range map[string]struct {
		report filing.Filed
		left   int
	}{
		"the one that it names": {filed(home, 10, date), 0},
		"one saved again later": {filed(home, 30, date), 1},
		"one with another date": {filed(home, 10, date+1), 1},
		"another home's":        {filed(home+1, 10, date), 1},
	} {
		x := Extract{Reports: []filing.Filed{c.report}, Parts: []filing.Filed{withdrawal}}
		if x.DropWithdrawn(); len(x.Reports) != c.left {
			t.Errorf("%s: %d reports are left", name, len(x.Reports))
		}
	}
}
