package prequalify

import (
	"fmt"
	"strings"
	"testing"

	"prearm/api"
)

// O520.
func TestATestIsStoppedIfTooManyHomesRunTheLastRelease(t *testing.T) {
	for earlier, want := range map[int]string{2: "<nil>", 3: "3 homes in north run an agent of release 0.2.0, which plays no test"} {
		north := api.Region{Name: "north", Reserve: api.Reserve{Devices: api.Headcount{Leased: 100, EarlierAgents: earlier}}}
		if err := checkSameSale(north, []api.Region{north}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %d of 100: %v", earlier, err)
		}
	}
}
