package ledger

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestOnlyAPlanAboveTheCeilingEndsWithItsRoom(t *testing.T) {
	const lease, lasts = time.Minute, 7 * time.Second
	var others Totals
	others.Ceiling.Total = 9000
	for name, c := range map[string]struct {
		account Account
		watts   unit.Watts
		lasts   time.Duration
		want    time.Duration
	}{
		"up to the ceiling":           {Account{}, 1000, lasts, lease},
		"a watt above":                {Account{}, 1001, lasts, lasts},
		"a load's rating is above":    {Account{mostDraw: 2000}, 500, lasts, lasts},
		"its response is above":       {Account{Holding: plan.Curve{Watts: 2000}}, 500, lasts, lasts},
		"no share":                    {Account{Holding: plan.Curve{Watts: 2000}}, 0, lasts, lease},
		"the room outlasts the lease": {Account{}, 2000, time.Hour, lease},
		"no room was given":           {Account{}, 2000, 0, lease},
	} {
		p := plan.Plan{Curve: plan.Curve{Watts: c.watts}, Lease: lease}
		if got := (Overdraft{10_000, c.lasts}).Lease(&c.account, &others, p); got != c.want {
			t.Errorf("%s: the lease is %v, want %v", name, got, c.want)
		}
	}
}
