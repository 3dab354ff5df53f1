package settler

import (
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/sys/known"
)

// Line 25. The archive has the report's first copy, which shows that it is of another event.
func TestAnOldCardsCopyLeavesAMissedEventMissing(t *testing.T) {
	if known.Bug(t, "H724", "is not missing") {
		return
	}
	if _, missed := missedBeforeAnOldCard(t); missed.Cuts[0].Totals.Devices[settlement.Missing] != 1 {
		t.Error("the home is not missing in the event that it missed")
	}
}

// Line 25. The archive has the home's dated report of the first dip, so the blank card's can only be of the second.
func TestABlankCardsReportIsPaidLongAfterALikeDip(t *testing.T) {
	if known.Bug(t, "B1233", "is not paid") {
		return
	}
	if delivered(answeredOnABlankCard(t, time.Hour)) != 1 {
		t.Error("the blank card's report is not paid")
	}
}

// Line 25: where a report's event cannot be known, its record says so. Months went by with no meter, and the wall clocks are not trusted.
func TestAnEventIsSettledThoughThePastIsUndated(t *testing.T) {
	if known.Bug(t, "B6", "there is no statement") {
		return
	}
	if err := draftAfterAnUndatedPast(t); err != nil {
		t.Errorf("there is no statement: %v", err)
	}
}
