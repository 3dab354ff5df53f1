package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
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

// The coast's shard goes back to before a statement's cut, so a late report is saved at an index that the cut has passed.
func TestALateReportIsAStrayThoughItsShardHasLostEntries(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 9, func(w *world) {
		homes := w.armedFleet()
		late := homes[len(homes)-1]
		lost, _ := w.coastsMajority()
		var behind []topology.NodeID
		for _, seat := range must(w.Cluster(w.ctx)).Groups[3].Seats {
			if id := topology.NodeID(seat.Node); !slices.Contains(lost[:3], id) {
				behind = append(behind, id)
			}
		}
		w.profile.Nodes = w.profile.Nodes[lost[0]-1:] // for the homes
		w.copyDisks("early", behind...)
		time.Sleep(5 * time.Second)
		w.live(homes, 4*lease)
		crossing := w.dip()
		for _, h := range homes[:len(homes)-1] {
			w.checkIn(h, h.report(1, crossing))
		}
		report := late.report(1, crossing)
		must(w.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision))

		w.stop(lost[:3]...)
		w.startFrom("early", slices.Concat(lost[:3], behind)...)
		time.Sleep(5 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(10 * time.Second)
		w.checkIn(late, report)
		if saved := must(w.authority.Activations(w.ctx, late.ID)); len(saved) != 1 {
			w.Fatalf("the home has saved %+v", saved)
		}
		if strays := must(w.authority.Strays(w.ctx, time.Time{}, time.Time{})); strays.Total != 1 {
			w.Errorf("the late report is in neither the statement nor the strays: %+v", strays)
		}
	})
}
