package virtual

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// estimateIsNear compares the operator's estimate with what the homes truly deliver.
func estimateIsNear(t *testing.T, owed, contract unit.Watts, tolerance float64) chore {
	return func(o *operator) error {
		r, err := o.client.Response(o.ctx)
		truth := o.devices.Stats().Delivered
		if err != nil || r.Event != 1 || r.Estimate == nil || math.Abs(float64(r.Owed-owed)) > 1000 {
			return fmt.Errorf("the response is %+v, want %d W owed: %w", r, owed, err)
		}
		off := float64(r.Estimate.Delivered-truth) / float64(contract)
		t.Logf("at %v: %+v, and truly %d W: off by %.1f%% of the contract", time.Since(o.zero), *r.Estimate, truth, 100*off)
		if math.Abs(off) > tolerance || r.Estimate.Age > 7 {
			return fmt.Errorf("the estimate is %+v, and the homes deliver %d W", *r.Estimate, truth)
		}
		return nil
	}
}

func TestTheOperatorSeesWhatIsDeliveredInAnEvent(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const contract = 1500 * unit.Kilowatt
	for _, c := range []struct {
		product   string
		owed      unit.Watts
		tolerance float64
	}{{"static", contract, 0.05}, {"droop", contract * 2 / 3, 0.05}} {
		t.Run(c.product, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, `name: estimate
duration: 20s
contract: {product: `+c.product+`, lease: 120s, sustain: 15m}
regions: [{name: north, devices: 1400, mw: 1.05}, {name: south, devices: 600, mw: 0.45}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [14s, 49.6], [14.4s, 50.0]]}`)
			responding := estimateIsNear(t, c.owed, contract, c.tolerance)
			play(t, s, crash, at(10*time.Second), responding, at(13*time.Second), responding)
		})
	}
}

func TestEveryHomeThatOffersNothingSaysWhy(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	causesAreKnown := func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 1000})
		seen := make(map[string]bool)
		for _, d := range page.Devices {
			seen[d.Cause] = true
			if (d.Offer == 0) != (d.Why != "") || d.Cause == "unstated" {
				return fmt.Errorf("a device is %+v", d)
			}
		}
		if !seen["opted_out"] || !seen["empty"] || !seen["idle"] {
			return fmt.Errorf("the causes are %+v: %w", page.Causes, err)
		}
		return nil
	}
	play(t, parsed(t, "name: causes\nduration: 3s"+shippedTerms), crash, causesAreKnown)
}

func TestASilentRegionRaisesItsAlarmWithinAPeriodAndAHalf(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	isRecorded := func(o *operator) error {
		alarms, err := o.client.AlarmHistory(o.ctx, 100)
		for _, a := range alarms {
			if a.Code == "region_silent" && a.Region == "south" && a.Ended.IsZero() {
				t.Logf("the alarm began %v after the cut", a.Began.Sub(o.zero.Add(time.Second)))
				return nil
			}
		}
		return fmt.Errorf("the alarms are %+v: %w", alarms, err)
	}
	s := parsed(t, "name: silent\nduration: 34s\nfaults: [{at: 1s, do: cut_region, region: south, for: 31s}]"+shippedTerms)
	play(t, s, crash, at(31*time.Second), isRecorded)
}

// No server ends a response, so the homes go on giving the old share.
func TestTheOperatorSeesResponsesThatOutlastTheirPlans(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const sold = 600 * unit.Kilowatt
	s := parsed(t, `name: outlasting
duration: 50s
contract: {lease: 24s, sustain: 15m}
regions: [{name: north, devices: 800, mw: 0.6}]
frequency: {points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [44s, 49.6], [44.4s, 50.0]]}`)
	halve := func(o *operator) error {
		status, err := o.client.Contract(o.ctx)
		if err == nil {
			status.Contract.Shares["north"] = sold / 2
			_, err = o.client.SetContract(o.ctx, status.Contract)
		}
		return err
	}
	play(t, s, crash, at(10*time.Second), halve, at(40*time.Second), estimateIsNear(t, sold/2, sold, 0.05))
}
