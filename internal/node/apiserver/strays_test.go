package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
)

func TestPagesOfStraysListEachOnceThoughMoreArrive(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes, now := w.armedFleet(), time.Now()
		for _, h := range homes {
			w.checkIn(h, h.report(1, now.Add(-2*time.Hour)), h.report(2, now.Add(-time.Hour)))
		}
		all := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations
		var paged []api.Activation
		for after, more := "", true; more; more = after != "" {
			var page api.Strays
			w.ok(w.Call(w.ctx, http.MethodGet, "/v1/strays?limit=3&after="+after, nil, &page))
			if after == "" {
				for _, h := range homes {
					if h.ID == page.Activations[0].Device {
						w.checkIn(h, h.report(3, now.Add(-time.Minute)))
					}
				}
			}
			paged, after = append(paged, page.Activations...), page.Next
		}
		if len(all) != 2*len(homes) || len(all) <= 3 || !slices.Equal(paged, all) {
			w.Errorf("of %d homes, the strays are %+v, and in pages %+v", len(homes), all, paged)
		}
		w.refused(w.Call(w.ctx, http.MethodGet, "/v1/strays?after=1-2-3-4z", nil, nil), 422, "the next of the page before")
	})
}
