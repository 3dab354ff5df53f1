package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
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
