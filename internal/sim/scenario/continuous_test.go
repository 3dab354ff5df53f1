package scenario

import (
	"strings"
	"testing"
)

const sellsFCRN = `
name: n
duration: 1h
regions: [{name: north, devices: 100}]
fleet: {homes: measured, managed: {spot: 1, continuous: true}}
continuous: {product: nordic-fcr-n, sales: [{at: 2m, for: 10m, mw: {north: 0.04}}, {at: 12m, for: 5m, mw: {north: 0.02}}]}`

func TestAContinuousSaleScalesWithItsFleet(t *testing.T) {
	s, err := Parse([]byte(sellsFCRN), ".")
	if err != nil {
		t.Fatal(err)
	}
	if half, whole := s.Scaled(0.5).Continuous.Sales[0].Share("north"), s.Continuous.Sales[0].Share("north"); half != 20_000 || whole != 40_000 {
		t.Errorf("half of the fleet sells %d W, and all of it %d W", half, whole)
	}
}

func TestABadContinuousSaleIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"nordic-fcr-n", "fcr", "continuous.product"},
		{", continuous: true", "", "no battery may serve it"},
		{"at: 12m", "at: 11m", "can begin at 12m0s or later"},
		{"for: 5m, ", "", "sales[1].for"},
		{"{north: 0.02}", "{south: 0.02}", `no region "south"`},
	} {
		if _, err := Parse([]byte(strings.Replace(sellsFCRN, c[0], c[1], 1)), "."); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q, want %q and got %v", c[1], c[0], c[2], err)
		}
	}
}
