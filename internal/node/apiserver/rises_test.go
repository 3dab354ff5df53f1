package apiserver_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

func TestAFleetThatAnswersRisesShowsTrueFrequenciesAndPowers(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		h := w.homes("coast", 1)[0]
		says := checkin.Telemetry{Given: true, Draw: 700, Delivered: 100} // it would give 800 W, and gives 700
		if p := w.exchange(h, checkin.Request{OwnRelease: true, Telemetry: says}).Plan; h.Envelope.Side != plan.High || p.Curve.Watts > 0 {
			w.Errorf("with the envelope %+v, a home that does not mirror is granted %+v", h.Envelope, p)
		}
		says.Side = plan.High
		h.plan = w.exchange(h, checkin.Request{OwnRelease: true, Telemetry: says}).Plan
		if c := must(w.Capacity(w.ctx)).Regions[1].Curve; h.plan.Curve.Watts == 0 || c != (api.Levels{Trigger: 50.1, Full: 50.5, Release: 50.05}) {
			w.Errorf("it is granted %+v, of %+v", h.plan, c)
		}
		if coast := must(w.Telemetry(w.ctx)).Regions[1]; coast.Power != 700 || coast.Baseline != 800 || coast.Activated != -100 {
			w.Errorf("the coast's telemetry is %+v", coast)
		}

		w.dip()
		start := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(14 * time.Second)
		var rise []api.Sample
		for second, hz := range []float64{50, 50.1, 50.4, 50.4, 50.4, 50.1, 50, 50, 50, 50, 50, 50, 50} {
			rise = append(rise, api.Sample{Time: start.Add(time.Duration(second) * time.Second), Hz: hz})
		}
		w.ok(w.PostMeter(w.ctx, rise))
		report := h.report(1, rise[1].Time)
		report.Baseline = 800
		w.checkIn(h, report)
		if events := must(w.Events(w.ctx)); len(events) != 1 || events[0].Nadir != 50.4 {
			w.Fatalf("after a dip and a rise, the events are %+v", events)
		}
		revision := must(w.Settle(w.ctx, 1)).Revision
		for file, want := range map[client.File]string{client.RecordsCSV: ",-800,", client.SeriesCSV: ",50.400,0.000800,-0.00"} {
			if text := w.export(w.Client, revision, file); !strings.Contains(text, want) {
				w.Errorf("%s lacks %s:\n%s", file, want, text)
			}
		}

		won := api.Result{From: time.Now(), To: time.Now().Add(time.Hour), Region: "coast", Share: share / 10}
		must(w.Book(w.ctx, []api.Result{won}))
		won.From, won.To, won.Product = won.To, won.To.Add(time.Hour), &contract.FCRDUp
		_, err := w.Book(w.ctx, []api.Result{won})
		w.refused(err, http.StatusUnprocessableEntity, "this fleet answers a rise")
	}, func(s *bootstrap.Spec) { s.Contract.Product = contract.FCRDDown })
}
