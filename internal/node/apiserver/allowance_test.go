package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/availability"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// They add nothing to the audit log, and a client is told to send them again.
func TestOvertakenChangesLeaveTheAllowanceOfBlocksAsItWas(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		node := "https://" + w.profile.Nodes[0]
		sold := must(w.Contract(w.ctx)).Contract
		health := must(w.web.Get(node + "/healthz"))
		health.Body.Close()
		first := time.Now().UTC().Truncate(day).Add(2 * day)
		for from := first; len(sold.Blocks) < contract.MaxBlocks; from = from.Add(availability.Period) {
			sold.Blocks = append(sold.Blocks, api.Block{From: from, To: from.Add(availability.Period), Shares: sold.Shares})
		}
		must(w.At(0).SetContract(w.ctx, sold))
		for try := range contract.MaxBlocks + 20 {
			r := must(http.NewRequestWithContext(w.ctx, http.MethodDelete, node+"/v1/contract/blocks/"+first.Format(time.RFC3339), nil))
			r.Header.Set("Authorization", "Bearer "+w.profile.Token)
			r.Header.Set(api.TurnHeader, health.Header.Get(api.TurnHeader))
			answer := must(w.web.Do(r))
			if answer.Body.Close(); answer.StatusCode != http.StatusPreconditionFailed {
				w.Fatalf("try %d got %s", try+1, answer.Status)
			}
		}
	})
}
