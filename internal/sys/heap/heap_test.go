package heap

import "testing"

func TestALargerHeapGetsASmallerPartForGarbage(t *testing.T) {
	for live, want := range map[uint64]int{0: mostPercent, 10 << 20: mostPercent, leastRoom: 100, 2 * leastRoom: 50, 4 << 30: leastPercent} {
		if got := percentFor(live); got != want {
			t.Errorf("%d live bytes get %d%%, want %d%%", live, got, want)
		}
	}
}
