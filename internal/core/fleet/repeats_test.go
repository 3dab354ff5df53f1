package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func (g *group) obeyed(o shard.Order) shard.Order {
	g.must(Command{Change: &Ordering{Orders: []Order{{Shard: 1, Order: o}}}})
	return g.deliver(1)
}

func TestARecoveredShardIsGivenJustTheOrdersThatItLacksBeforeAnyOther(t *testing.T) {
	g := founded(t)
	var given []shard.Order
	for device := range checkin.DeviceID(4) {
		given = append(given, g.obeyed(shard.Order{Revoke: []shard.Revoked{{Device: device + 1}}}))
	}
	for first := 0; first <= maxKeptArrivals; first += maxClaim {
		g.must(enrol(first, maxClaim))
		given = append(given, g.deliver(1))
	}
	g.goBack(g.Snapshot(), false)
	g.must(suspend(7))
	g.must(Command{Change: &Receipt{1, g.inThisEpoch(shard.Place{Number: g.NotLost(1, given[1].Place)})}})
	for _, want := range []shard.Place{given[2].Place, given[3].Place, given[5].Place, given[6].Place, {}} {
		if got := g.deliver(1).Repeats; got != want {
			t.Errorf("it is given %+v again, want %+v", got, want)
		}
	}
}

func TestNoKeptOrderHasTheNameOfAForgottenDevice(t *testing.T) {
	g := founded(t)
	g.obeyed(shard.Order{Enroll: shard.Applicants{{ID: 1, Name: "gone"}, {ID: 2, Name: "stays"}}})
	g.obeyed(shard.Order{Edit: &shard.Edit{Devices: []checkin.DeviceID{1}, Retag: true, Tags: "street"}})
	g.obeyed(shard.Order{Edit: &shard.Edit{Devices: []checkin.DeviceID{1}, Forget: true}})
	if kept := g.Queues[1].Kept; len(kept[0].Enroll) != 1 || kept[0].Enroll[0].Name != "stays" || kept[1].Edit != nil {
		t.Errorf("it keeps %+v", kept)
	}
}

func TestNoNumberOfEditsPushesOutARevocation(t *testing.T) {
	g := founded(t)
	revoked := g.obeyed(shard.Order{Revoke: []shard.Revoked{{Device: 1}}})
	for range 3 {
		g.obeyed(shard.Order{Edit: &shard.Edit{Devices: make([]checkin.DeviceID, maxKeptChanges/2), Retag: true, Tags: "street"}})
	}
	g.goBack(g.Snapshot(), false)
	if got := g.deliver(1).Repeats; got != revoked.Place {
		t.Errorf("it is first given %+v again, want %+v", got, revoked.Place)
	}
}

func TestARepeatedOrderSaysWhenItWasFirstObeyed(t *testing.T) {
	g := founded(t)
	first, obeyed := g.obeyed(shard.Order{Revoke: []shard.Revoked{{Device: 1}}}), g.Time
	for range 2 {
		g.goBack(g.Snapshot(), false)
		if again := g.deliver(1); first.Obeyed != 0 || again.Obeyed != obeyed {
			t.Errorf("it is dated %v, and then %v, want %v", first.Obeyed, again.Obeyed, obeyed)
		}
	}
}
