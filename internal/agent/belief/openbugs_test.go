package belief

import (
	"testing"

	"prearm/internal/sys/known"
)

func TestAFirstReadingOfAFullBatteryCastsNoLongDoubt(t *testing.T) {
	if known.Bug(t, "D3809", "after five minutes at 20%") {
		return
	}
	f := newFeed()
	f.percent(100, 1)
	if least, most, doubted := f.percent(20, 300); doubted {
		t.Errorf("after five minutes at 20%%, it is believed to have %d%% to %d%%", least, most)
	}
}
