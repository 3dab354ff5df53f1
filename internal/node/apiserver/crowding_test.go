package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/unit"
)

// The coast offers 20 kW for dips and has sold 10. It reaches 8 kW of FCR-N.
func TestTheSameWattsAreNotSoldForDipsAndAsFCRN(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		coast := w.lineHomes("coast", 2)
		w.allowFCRN()
		w.holdLines(coast, coast, 5*time.Second, 0)
		careful := must(client.NewWithDialer(w.profile, w.bench.Dial))
		defer careful.Close()
		hours := func(n time.Duration, watts unit.Watts) api.ContinuousSale {
			return fcrN("coast", time.Until(time.Now().Truncate(time.Hour).Add(n*time.Hour)), time.Hour, watts)
		}
		line := func(c *client.Client, hour time.Duration, watts unit.Watts) error {
			_, err := c.BookContinuous(w.ctx, []api.ContinuousSale{hours(hour, watts)})
			return err
		}
		dips := func(hour time.Duration, watts unit.Watts) error {
			s := hours(hour, watts)
			_, err := careful.Book(w.ctx, []api.Result{{From: s.From, To: s.To, Region: s.Region, Share: watts}})
			return err
		}

		w.refused(line(careful, 1, 7000), http.StatusUnprocessableEntity, "its 0.007 MW of nordic-fcr-n would leave about 0.006 MW")
		w.ok(dips(1, 5000))
		w.ok(line(careful, 1, 7000))
		w.refused(dips(1, 12_000), http.StatusUnprocessableEntity, "coast would owe 0.012 MW")
		w.ok(dips(2, 18_000))

		// An hour that was oversold on purpose stops no other booking, and may be lowered.
		w.ok(line(careful.Overselling(), 2, 7000))
		w.ok(line(careful, 3, 2000))
		w.ok(dips(2, 17_000))
		w.ok(line(careful, 2, 6000))
	})
}
