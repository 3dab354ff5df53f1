package contract

import (
	"slices"
	"strings"
	"testing"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func fcrN(region string, from, to unit.UTC, share unit.Watts, price Price) ContinuousSale {
	return ContinuousSale{Period{from, to}, region, plan.FCRN, share, price}
}

func TestContinuousResultsChangeOnlyTheirOwnTimeFromNowOn(t *testing.T) {
	const mw = unit.Megawatt
	var sales ContinuousSales
	for _, step := range []struct {
		now           unit.UTC
		results, want ContinuousSales
	}{
		{
			0,
			ContinuousSales{fcrN("south", 10, 20, mw, ""), fcrN("south", 20, 40, mw, ""), fcrN("north", 10, 20, mw, "9 EUR"), fcrN("north", 10, 20, 2*mw, "7 EUR")},
			ContinuousSales{fcrN("north", 10, 20, 3*mw, "1 MW at 9 EUR + 2 MW at 7 EUR"), fcrN("south", 10, 40, mw, "")},
		},
		{
			15,
			ContinuousSales{fcrN("north", 0, 20, 0, ""), fcrN("south", 0, 12, 0, ""), fcrN("south", 25, 30, 2*mw, "5 EUR")},
			ContinuousSales{fcrN("north", 10, 15, 3*mw, "1 MW at 9 EUR + 2 MW at 7 EUR"), fcrN("south", 10, 25, mw, ""), fcrN("south", 25, 30, 2*mw, "5 EUR"), fcrN("south", 30, 40, mw, "")},
		},
	} {
		var err error
		if sales, err = sales.Book(step.results, step.now); err != nil || !slices.Equal(sales, step.want) {
			t.Fatalf("got %v: %v", sales, err)
		}
	}
	if before, after := sales.Cut(27); len(before) != 3 || len(after) != 2 || after.At("south", 27).Share != 2*mw || after.At("south", 26).Share != 0 {
		t.Errorf("cut into %v and %v", before, after)
	}
	if _, err := sales.Book(ContinuousSales{fcrN("north", 50, 60, mw, ""), fcrN("north", 50, 60, mw, "")}, 0); err == nil {
		t.Error("a result that was given twice was booked twice")
	}
}

func TestAContinuousSaleNeedsAnEnvelopeThatNamesIt(t *testing.T) {
	for want, e := range map[string]plan.Envelope{
		"":                            {Trigger: plan.Trigger, Continuous: plan.FCRN},
		"prearm envelope widen":       {Trigger: plan.Trigger, Continuous: plan.ContinentalFCR},
		"cluster that answers a fall": {Trigger: plan.Trigger, Continuous: plan.FCRN, Side: plan.High},
		"at 60 Hz":                    {Trigger: 59_800, Continuous: plan.FCRN},
	} {
		if err := fcrN("north", 1, 2, 5, "").Check([]string{"north"}, e); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestTheContinuousPresetsHaveTheirLines(t *testing.T) {
	for f, want := range map[unit.Millihertz][2]unit.Watts{49_500: {1000, 1000}, 49_900: {1000, 500}, 49_990: {100, 0}, 50_000: {}, 50_020: {-200, -100}, 50_300: {-1000, -1000}} {
		for i, p := range ContinuousPresets {
			if got := p.At(1000, f); got != want[i] {
				t.Errorf("%v owes %d W at %v", p, got, f)
			}
		}
	}
}
