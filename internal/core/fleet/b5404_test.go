package fleet

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// The smaller sale may have been recorded and confirmed after the backup. A contract says nothing of which is sold.
func TestAContractEndsNoDoubtAboutAContinuousSale(t *testing.T) {
	if known.Bug(t, "B5404", "north is to hold 2000 W again") {
		return
	}
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000))
	l.settles(1500, 500, 0)
	l.must(Command{Change: l.asks(continuousSale("north", 0, time.Hour, 400))})
	l.must(Command{Change: &Founding{Config: *l.Config.Restored(l.Config.Topology)}})
	if due := l.Config.continuousDue("north", Now{Cluster: l.now}); due != 400 {
		t.Fatalf("the restore itself asks for %d W", due)
	}
	l.must(Command{Change: &Amend{Schedule: l.Config.Schedule}})
	if due := l.Config.continuousDue("north", Now{Cluster: l.now}); due != 400 {
		t.Errorf("north is to hold %d W again, though 400 W may have been confirmed", due)
	}
}
