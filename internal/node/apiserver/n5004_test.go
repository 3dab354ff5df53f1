package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
)

// The four homes that stay could hold the whole sale. They check in every two seconds, and the lease is 30 s.
func TestADisownedDevicesContinuousShareIsFreeAtOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		const sold = 8000
		all := w.lineHomes("coast", 8)
		w.allowFCRN()
		must(w.BookContinuous(w.ctx, []api.ContinuousSale{fcrN("coast", 0, time.Hour, sold)}))
		w.holdLines(all, all, lease, sold*105/100)
		if held := following(all); held < sold {
			w.Fatalf("the homes hold only %d W", held)
		}
		for _, f := range all[:4] {
			w.ok(w.authority.Disown(w.ctx, f.ID))
		}
		if w.holdLines(all[4:], all[4:], lease/2, sold*105/100); following(all[4:]) < sold*97/100 {
			w.Errorf("half a lease after the disowning, the others hold %d W of %d", following(all[4:]), sold)
		}
	})
}
