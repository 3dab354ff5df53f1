package apiserver_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// Promise 9. The authority that replaced the node also accepts the loss, but has no copy of the audit log.
func TestAStolenNodeStaysOutAfterALossThoughNoAuditLogWasKept(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "K93", "the stolen node has rejoined") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.copyEarly()
		must(w.loadAuthority().Admit(w.ctx, w.authority, api.JoinRequest{Site: topology.Site{Name: "n1"}, Replaces: "n1", Stolen: true}, vfs.NewMem(), folder))
		w.copyDisks("lost", 1, 2, 3, 4, 5)
		w.startFrom("early", 1, 2, 3, 4, 5)
		time.Sleep(5 * time.Second)
		honest := w.authority.At(3)
		must(honest.Decide(w.ctx, api.Decision{AcceptLoss: true, Stolen: w.loadAuthority().StolenAmong(must(honest.Cluster(w.ctx)).Nodes, nil)}))
		time.Sleep(10 * time.Second)
		if w.nodes[1].FleetConfig() != nil && must(honest.Cluster(w.ctx)).Nodes[0].Reachable {
			w.Error("the stolen node has rejoined")
		}
	})
}
