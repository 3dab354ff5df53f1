package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// paidInFull settles an event, and demands a pay factor of 1.
func paidInFull(t *testing.T, event uint64) chore {
	return func(o *operator) error {
		s, err := o.client.Settle(o.ctx, event)
		if err != nil {
			return err
		}
		t.Logf("event %d: peak %.4f, error %.4f, pay factor %.2f", event, float64(s.Peak)/float64(s.Share), s.Score.Error, s.Score.MeasuredK)
		if s.Score.K == nil || *s.Score.K != 1 {
			t.Errorf("event %d is not paid in full", event)
		}
		return nil
	}
}

// The tutorial's fleet and dip, from just after arming to minutes later. A second dip comes while load is still off.
func TestASoundFleetIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for seed := 1; seed <= 20 && (seed == 1 || depth.Long()); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dip := func(at int) string {
				return fmt.Sprintf("[%ds, 50], [%ds, 49.6], [%ds, 49.6], [%ds, 50]", at, at+1, at+6, at+7)
			}
			first := 2 + (seed-1)*(seed-1)/2
			second := first + 20 + 2*seed
			o := play(t, parsed(t, fmt.Sprintf(`
name: paid-in-full-%d
seed: %[1]d
duration: %ds
regions: [{name: north, devices: 600, mw: 0.3}]
frequency: {points: [[0s, 50], %s, %s]}`, seed, second+30, dip(first), dip(second))), crash,
				at(time.Duration(second+25)*time.Second), paidInFull(t, 1), paidInFull(t, 2))
			o.demandRecovery(t)
		})
	}
}

// The static responses run on, and a home that takes one of the block's plans responds at once.
func TestADipThatOutlastsItsProductIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, block := range []string{"product: nordic-fcr-d-up, mw: {north: 0.1}", "product: droop, mw: {north: 0.1}", "product: droop", "product: droop, mw: {north: 0.19}"} {
		t.Run(block, func(t *testing.T) {
			t.Parallel()
			demandFullPay(t, `{name: dip-across-products, duration: 110s, fleet: {mix: {battery: 1}}, regions: [{name: north, devices: 400, mw: 0.2}],
		frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [55s, 49.45], [56s, 50]]}, amendments: [{at: 30s, for: 1h, `+block+`}]}`)
		})
	}
}
