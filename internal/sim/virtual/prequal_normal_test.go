package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/cli/prequalify"
	"prearm/internal/core/nordic"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// sellNormal widens the envelope, books FCR-N in the tested region for the rest of the run, and waits for the sale to begin.
func sellNormal(share unit.Watts) chore {
	return func(o *operator) error {
		if err := o.client.Widen(o.ctx, warrant.WideningTo(plan.Envelope{LeastSustain: contract.MaxSustain, Continuous: plan.FCRN}, unit.FromTime(time.Now()))); err != nil {
			return err
		}
		from := time.Now().Add(2 * time.Minute).Truncate(time.Minute)
		_, err := o.client.Overselling().BookContinuous(o.ctx, []api.ContinuousSale{{From: from, To: from.Add(3 * time.Hour), Region: "tested", Product: plan.FCRN, Share: share}})
		time.Sleep(time.Until(from) + time.Second)
		return err
	}
}

// regulatingBatteries returns a region of them in the evening, when most are neither full nor empty, and so need no notice.
func regulatingBatteries(t *testing.T, duration string) *scenario.Scenario {
	s := measuredBatteries(t, "nordic-fcr-d-up", 100, 0.01, duration, "spot: 0.5, self_consumption: 0.5, continuous: true")
	s.Fleet.Start = "19:00"
	return s
}

func TestOnlyTheContinuousPlansFollowATestOfFCRN(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	test := nordic.Test{Name: "brief", Kind: nordic.NormalSteps, Signal: warrant.Signal{Points: []warrant.Point{
		{Frequency: 49_800}, {At: 20 * time.Second, Frequency: 49_800}, {At: 20 * time.Second, Frequency: 50_050}, {At: 40 * time.Second, Frequency: 50_050},
	}}}
	dir := t.TempDir()
	o := play(t, regulatingBatteries(t, "5m"), crash, sellNormal(10_000), func(o *operator) error {
		played, err := o.player("tested").Programme(o.ctx, []nordic.Test{test}, dir, "FI")
		if err != nil {
			return err
		}
		if low, high := played[0].Response[150], played[0].Response[350]; low < 9700 || low > 10_500 || high > -4850 || high < -5250 {
			return fmt.Errorf("it gave %d W at 49.8 Hz, and %d W at 50.05 Hz", low, high)
		}
		return nil
	})
	o.demand(t, o.Events == 0, "the signal was taken for a dip")
}

func TestManagedBatteriesPassTheProgrammesOfFCRN(t *testing.T) {
	depth.SkipUnlessAudit(t)
	for name, tests := range map[string][]nordic.Test{"steps and sines": nordic.NormalProgramme(), "energy": nordic.NormalEnergyProgramme()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			play(t, regulatingBatteries(t, "125m"), crash, sellNormal(15_000), func(o *operator) error {
				results, err := o.player("tested").Programme(o.ctx, tests, dir, "FI")
				if err != nil {
					return err
				}
				verdicts, err := prequalify.Score(results)
				for _, v := range verdicts {
					if t.Logf("%+v", v); !v.Passed {
						t.Fail()
					}
				}
				return err
			})
		})
	}
}
