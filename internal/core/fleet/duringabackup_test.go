package fleet

import (
	"testing"
	"time"

	"prearm/protocol/contract"
)

// restoredAcross returns the group as a backup restores it, if a change came between its copies of the books and of the fleet config.
func (g *group) restoredAcross(change func()) *group {
	restored := &group{t: g.t}
	if err := restored.Restore(g.Snapshot()); err != nil {
		g.t.Fatalf("%v", err)
	}
	change()
	restored.doAt(g.now.Sub(zero)+time.Hour, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	return restored
}

func TestABookingDuringABackupLeavesItThePastContinuousSales(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", time.Hour, 2*time.Hour, 1000))
	l.doAt(3*time.Hour, Command{})
	restored := l.restoredAcross(func() { l.books(continuousSale("north", 24*time.Hour, 25*time.Hour, 1000)) })

	count := func(g *group) int {
		return len(g.EndAlmanac(g.BeginAlmanac(AlmanacQuery{Period: contract.Period{From: zero, To: zero.Add(3 * time.Hour)}})).Sales)
	}
	if had, has := count(l.group), count(restored); had != 1 || has != had {
		t.Errorf("%d sales had ended before the backup, and the restored books have %d", had, has)
	}
	if has := count(l.restoredAcross(func() {})); has != 1 {
		t.Errorf("with no booking in the backup, the restored books have %d sales", has)
	}
}

func TestAPriceThatIsSetDuringABackupIsNotBackdated(t *testing.T) {
	priced := func(price contract.Price) Command {
		c := sold(contract.Static, 1000, 100)
		c.Prices = map[string]contract.Price{"north": price}
		return Command{Change: &Amend{Schedule: contract.Schedule{Standing: c}}}
	}
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, priced("50 EUR"))
	g.doAt(10*time.Hour, Command{})
	restored := g.restoredAcross(func() { g.doAt(11*time.Hour, priced("1 EUR")) })

	priceIn := func(g *group) contract.Price { return g.sold().At(zero.Add(5 * time.Hour)).SaleOf("north").Price }
	if had, has := priceIn(g), priceIn(restored); had != "50 EUR" || has != had {
		t.Errorf("five hours before the backup the price was %s, and the restored books have %s", had, has)
	}
}
