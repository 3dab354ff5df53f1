package logbook

import (
	"testing"

	"prearm/protocol/unit"
)

// afterALoss returns a book that lost what came between entry 10, at time 1000, and entry 11, at 5000. It is now 9000.
func afterALoss() *Book {
	l := &Book{Index: 10}
	l.Now = 1000
	l.BeginLostTime(l.LostFromNow())
	l.Index, l.Now = 11, 5000
	l.EndLostTime()
	l.Index, l.Now = 20, 9000
	return l
}

func TestAnOrderKeepsItsFirstDateOnlyInALostTime(t *testing.T) {
	for name, c := range map[string]struct {
		obeyed  unit.UTC
		repeats bool
		want    unit.UTC
	}{
		"a new order":                      {0, false, 9000},
		"one that was lost":                {3000, false, 3000},
		"one that the shard never had":     {500, false, 9000},
		"a repeat whose receipt was late":  {6000, true, 4999},
		"a repeat by a clock that is slow": {500, true, 1002},
	} {
		if got := afterALoss().DateOf(c.obeyed, c.repeats); got != c.want {
			t.Errorf("%s is dated %d, not %d", name, got, c.want)
		}
	}
}

func TestADateMovesOnlyIntoALostTimeAndEarlierReadersKeepTheOldOne(t *testing.T) {
	l, date := afterALoss(), unit.UTC(7000)
	if l.Redate(&date, 15, 6000, Subject{}); date != 7000 {
		t.Errorf("it has moved to %d, which the log still has", date)
	}
	l.Redate(&date, 15, 3000, Subject{})
	for through, want := range map[uint64]unit.UTC{19: 7000, 20: 3000} {
		seen := date
		if l.UndoRedatings(through, false, func(_ int, earlier unit.UTC) { seen = earlier }); seen != want {
			t.Errorf("as of entry %d the date is %d, not %d", through, seen, want)
		}
	}
}
