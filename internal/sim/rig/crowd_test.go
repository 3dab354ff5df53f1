package rig

import (
	"slices"
	"testing"
)

func TestBusyProcessesWeighAsMuchAsTheirShare(t *testing.T) {
	for share, want := range map[float64][]int{0: nil, 0.2: {6}, 0.5: {0}, 0.6: {0, 3}, 0.75: {0, 0, 0}} {
		if got := nicenesses(share); !slices.Equal(got, want) {
			t.Errorf("a share of %v takes processes of niceness %v, want %v", share, got, want)
		}
	}
}
