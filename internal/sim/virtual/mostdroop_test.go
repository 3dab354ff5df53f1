package virtual

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The south of the scenario amend once had a quarter fewer homes, and then needed its cars for the last sale, of droop.
// That fleet must be refused the sale, and must then keep the share that the refusal names.
func TestAFleetThatIsRefusedDroopKeepsTheShareThatItIsOffered(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const text = `{name: most-droop, seed: 1, duration: 95s, contract: {product: static, lease: 12s},
		regions: [{name: north, devices: 480, mw: 0.28}, {name: south, devices: 320, mw: 0.32}], network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005},
		frequency: {points: [[0s, 50], [80s, 50], [82s, 49.45], [85s, 49.45], [88s, 50]]}}`
	var offered float64
	askForDroop := func(o *operator) error {
		seller, err := o.dialPlainly(o.profile)
		if err != nil {
			return err
		}
		status, err := seller.Contract(o.ctx)
		if err != nil {
			return err
		}
		status.Contract.Product = contract.Droop
		_, err = seller.SetContract(o.ctx, status.Contract)
		named := regexp.MustCompile(`south .*? can sell(?: is)? ([0-9.]+) MW`).FindStringSubmatch(fmt.Sprint(err))
		if named == nil {
			return fmt.Errorf("the sale should be refused, with what the south can sell: %w", err)
		}
		if offered, err = strconv.ParseFloat(named[1], 64); err != nil {
			return err
		}
		status.Contract.Shares["south"] = unit.Watts(offered * 1e6)
		_, err = seller.SetContract(o.ctx, status.Contract)
		return err
	}
	asking := parsed(t, text)
	asking.Duration, asking.Frequency.Points = 66*time.Second, asking.Frequency.Points[:1]
	play(t, asking, crash, excuse("the checker is not told of the sale, which the next run makes again", "overshoot", "act"), at(64*time.Second), askForDroop)
	if t.Logf("the south can sell %v MW", offered); offered < 0.24 {
		t.Fatal("that is under three quarters of what was asked")
	}

	selling := parsed(t, fmt.Sprintf("%s, amendments: [{at: 64s, product: droop, mw: {south: %v}}]}", text[:len(text)-1], offered))
	play(t, selling, crash).demandTimelyRecovery(t)
}
