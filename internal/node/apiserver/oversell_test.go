package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func TestASaleThatTheHomesCannotMeetIsRefusedWithTheFigureThatTheyCan(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.live(append(w.homes("north", 2), w.homes("coast", 1)...), 4*time.Second)
		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		before, from := must(w.Contract(w.ctx)).Contract, time.Now().Add(time.Hour).Truncate(time.Hour)
		block := func(share unit.Watts) api.Contract {
			c := before
			c.Blocks = []api.Block{{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{"coast": share}}}
			return c
		}
		row := func(p contract.Product, share unit.Watts) []api.Result {
			return []api.Result{{From: from.Add(time.Hour), To: from.Add(2 * time.Hour), Region: "coast", Product: &p, Share: share}}
		}
		_, err := careful.SetContract(w.ctx, block(12_000))
		w.refused(err, 422, "coast would owe 0.012 MW, and is known to offer 0.010 MW now")
		_, err = careful.Book(w.ctx, row(contract.Static, 12_000))
		w.refused(err, 422, "is known to offer 0.010 MW now. To sell that all the same, add --oversell, or send Prearm-Oversell: true")
		_, err = careful.Book(w.ctx, row(contract.NordicFFR, 1000))
		w.refused(err, 422, "is known to offer 0.000 MW now; 1 of its homes cannot serve nordic-ffr")
		if after := must(w.Contract(w.ctx)).Contract; after.BasedOn != before.BasedOn {
			w.Errorf("the contract has become %+v", after)
		}

		must(careful.SetContract(w.ctx, block(5000)))
		must(careful.Book(w.ctx, row(contract.Static, 5000)))
		must(careful.Overselling().Book(w.ctx, row(contract.Static, 12_000)))
		must(careful.Book(w.ctx, row(contract.Static, 12_000))) // a repeat changes nothing
		before.BasedOn = ""
		must(careful.Overselling().SetContract(w.ctx, block(12_000)))
		must(careful.SetContract(w.ctx, block(11_000))) // nor is selling less refused
	})
}

// B1495. The hour of nothing is all that parts a short product from the standing one.
func TestACancellationThatMakesATurnDoesNotCountOnEarlierAgents(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		wider := contract.Terms{}.Under(contract.NordicFFR).Widen(plan.Envelope{LeastSustain: contract.MaxSustain})
		w.ok(w.authority.Widen(w.ctx, warrant.WideningTo(wider, unit.FromTime(time.Now()))))
		homes, from := w.homes("coast", 1), time.Now().Add(time.Hour).Truncate(time.Hour)
		w.live(homes, 4*time.Second)
		w.exchange(homes[0], checkin.Request{Status: checkin.Status{Program: "prearm-agent/v0.2.0"}, Telemetry: checkin.Telemetry{Given: true}, OwnRelease: true})
		time.Sleep(2 * time.Second)
		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		gap, later := from.Add(time.Hour), from.Add(5*time.Hour)
		must(w.Book(w.ctx, []api.Result{
			{From: from, To: gap, Region: "coast", Product: new(contract.NordicFFR), Share: 1000},
			{From: gap, To: gap.Add(time.Hour), Region: "coast"},
			{From: later, To: later.Add(time.Hour), Region: "coast"},
		}))
		must(careful.CancelBlock(w.ctx, later))
		_, err := careful.CancelBlock(w.ctx, gap)
		w.refused(err, 422, "if a dip spans the turn, 1 of its homes give nothing more")
		must(careful.Overselling().CancelBlock(w.ctx, gap))
		if got := codes(must(w.Capacity(w.ctx)).Warnings); !slices.Contains(got, "turn_needs_upgrade coast") {
			w.Errorf("the warnings are %q", got)
		}
	})
}
