package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/checkin"
)

func TestAnEmptyManagedBatteryCanBeBookedAheadAndIsToldOfIt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		h := homes[len(homes)-1]
		rating := h.Rating
		h.Rating = 0 // which is what it offers
		says := checkin.Request{OwnRelease: true, Telemetry: checkin.Telemetry{Given: true}, Reach: checkin.Reach{2000, 2000, 1000, 200}}
		w.exchange(h, says)
		coast := must(w.Capacity(w.ctx)).Regions[1]
		if coast.Managed != (api.Managed{Homes: 1, Empty: 1, WithNotice: 2000}) || coast.Lasting[2].WithNotice != 1000 {
			w.Fatalf("the coast is %+v", coast)
		}
		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		book := func(in time.Duration) error {
			from := time.Now().Add(in)
			_, err := careful.Book(w.ctx, []api.Result{{From: from, To: from.Add(time.Hour), Region: "coast", Share: coast.Offered + 1500}})
			return err
		}
		w.refused(book(10*time.Minute), http.StatusUnprocessableEntity, "its managed batteries would charge for 0.002 MW more")
		w.ok(book(50*time.Minute + 2*time.Second))
		time.Sleep(5 * time.Second)
		h.Rating, says.Stamina.Given = rating, true
		if c := w.exchange(h, says).Coming; c.Watts != 2000 || c.Sustain != 15*time.Minute || c.In > 50*time.Minute || c.In < 49*time.Minute {
			w.Errorf("it is told of %+v", c)
		}
	})
}
