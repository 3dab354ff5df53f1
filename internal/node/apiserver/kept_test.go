package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestAContinuousDeclarationKeepsAPriceOrIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.allowFCRN()
		from := time.Now().Add(-2 * time.Hour)
		declare := func(watts unit.Watts, price contract.Price) error {
			sale := api.ContinuousSale{From: from, To: from.Add(time.Hour), Region: "coast", Product: plan.FCRN, Share: watts, Price: price}
			return w.authority.DeclareContinuous(w.ctx, api.ContinuousDeclaration{Sales: []api.ContinuousSale{sale}, Reason: "a letter"})
		}
		w.ok(declare(1000, "0.0004 MW at 1 EUR + 0.0006 MW at 2 EUR"))
		w.ok(declare(1000, ""))
		w.refused(declare(2000, ""), 422, "nothing says what 0.002 MW would earn")
		w.ok(declare(2000, "3 EUR"))
		w.ok(declare(3000, ""))
	})
}
