package fleet

import (
	"bytes"
	"fmt"
	"testing"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// suspend orders a device to be suspended or, with zero, all to be resumed.
func suspend(id checkin.DeviceID) Command {
	asked := directive.Suspension{Action: directive.Suspend, Device: id}
	if id == 0 {
		asked.Action = directive.ResumeAll
	}
	return Command{Change: &Ordering{Orders: []Order{{Shard: 1, Order: directive.Order{Suspension: asked}}}}}
}

// enrol orders the enrolment of some homes of 1 kW, from the given number on.
func enrol(first, homes int) Command {
	o, keys := Order{Shard: 1}, NameKeys{}
	for i := range homes {
		name := fmt.Sprint("home-", first+i)
		o.Enroll, keys = append(o.Enroll, roster.Applicant{Name: name, Rating: 1000}), append(keys, KeyOf(name))
	}
	return Command{Change: &Ordering{Orders: []Order{o}, Claim: NewNames(map[string]NameKeys{"north": keys})}}
}

// deliver takes the head of a shard's queue.
func (g *group) deliver(id shard.ID) directive.Order {
	next := g.NextOrders(id)[0]
	g.receive(id, next.Place)
	return next
}

// receive logs a receipt, and stores what that files.
func (g *group) receive(id shard.ID, p directive.Place) {
	g.must(Command{Change: &Receipt{id, p}})
	if g.pages == nil {
		g.pages = make(map[int64][]byte)
	}
	filed := g.TakeFiling()
	for _, key := range filed.Keys {
		g.pages[key] = filed.Deposit
	}
}

// replayed returns the orders that shard 1 is given again, if it has obeyed none after a place.
func (g *group) replayed(last directive.Place) (given []directive.Order) {
	r := g.Replay(1)
	r.First = func(from, to int64) ([]byte, error) {
		for from < to && g.pages[from] == nil {
			from++
		}
		return g.pages[from], nil
	}
	if err := r.After(last, func(o directive.Order) error { given = append(given, o); return nil }); err != nil {
		g.t.Fatalf("%v", err)
	}
	return given
}

func TestAnOrderThatIsSentAgainKeepsItsPlace(t *testing.T) {
	g := founded(t)
	order := func(id uint64, device checkin.DeviceID) {
		g.must(Command{ID: id, Change: &Ordering{Orders: suspend(device).Change.(*Ordering).Orders}})
	}
	order(1, 7)
	order(3, 8)
	order(1, 7)
	order(5, 0)
	first := g.deliver(1)
	g.must(Command{Change: &Receipt{1, first.Place}})
	unsure := g.NextOrders(1)[0]
	g.must(Command{Change: &Loss{Group: 1, Number: 1}})
	g.must(Command{Change: &Receipt{1, unsure.Place}}) // the shard may have lost it since
	order(1, 7)
	g.must(Command{Change: &Receipt{1, first.Place}})
	if again := g.replayed(directive.Place{}); len(again) != 1 || again[0].Place != first.Place || again[0].Suspension != first.Suspension {
		t.Errorf("after its loss, the shard is first given %+v", again)
	}
	g.deliver(1) // that ends the replay
	for i, got := range []directive.Order{first, g.deliver(1), g.deliver(1)} {
		if got.Suspension.Device != []checkin.DeviceID{7, 8, 0}[i] || got.Place.Number != uint64(i+1) {
			t.Errorf("order %d is %+v", i+1, got)
		}
	}
	if extra := g.NextOrders(1); extra != nil {
		t.Errorf("%+v is given again", extra)
	}
}

func TestOnlyEnrolmentsShareAReceipt(t *testing.T) {
	g := founded(t)
	for _, c := range []Command{enrol(0, 1), enrol(1, 1), enrol(2, 1), suspend(7), suspend(8), enrol(3, 1)} {
		g.must(c)
	}
	beyond := g.NextOrders(1)[0].Place
	beyond.Number = 4
	g.must(Command{Change: &Receipt{1, beyond}})
	for _, want := range []int{3, 1, 1, 1} {
		run := g.NextOrders(1)
		if len(run) != want {
			t.Fatalf("%d orders are to go together, want %d", len(run), want)
		}
		g.must(Command{Change: &Receipt{1, run[want-1].Place}})
	}
	if q := g.Queues[1]; q.Obeyed.Orders != 6 || len(q.Waiting) > 0 {
		t.Errorf("the queue ends as %+v", q)
	}
}

func TestApplicantsAreKeptWithinBounds(t *testing.T) {
	g := founded(t)
	for first := 0; first < maxQueuedApplicants; first += maxClaim {
		g.must(enrol(first, maxClaim))
	}
	late := enrol(maxQueuedApplicants, 1)
	late.ID = 1
	g.refuses(late, "would wait for their shards")
	if err := g.Restore(g.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for range maxQueuedApplicants / maxClaim {
		if got := len(g.deliver(1).Enroll); got != maxClaim {
			t.Errorf("an order has %d applicants", got)
		}
	}
	if kept := bytes.Count(g.JSON(), []byte(`"Enroll"`)); kept != 0 {
		t.Errorf("the state keeps %d enrolments that have been delivered", kept)
	}
	g.must(late)
	for range maxQueued - 1 {
		g.must(suspend(7))
	}
	g.refuses(suspend(7), "already wait for shard 1")
}

func TestTheSecondOfTwoEnrolmentsOfANameIsVettedAgain(t *testing.T) {
	g := founded(t)
	g.must(enrol(0, 2))
	g.must(enrol(2, 2))
	second := enrol(3, 2)
	g.refuses(second, "may have come first")
	if g.register.count() != 4 {
		t.Errorf("%d names are claimed", g.register.count())
	}
	g.deliver(1)
	second.orders()[0].Seen = g.deliver(1).Place.Number
	g.must(second)
}

func TestEnrolmentsAndASmallerContractMeetInOneLog(t *testing.T) {
	g := founded(t)
	smaller := Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 10, 100)}}}
	before := g.Config.LeastShare(1, g.Config.Schedule)
	g.must(enrol(0, 1))
	g.deliver(1)
	g.must(enrol(1, 1))
	g.must(smaller)
	g.must(enrol(2, 1))
	if first, second := g.deliver(1).LeastShare, g.deliver(1).LeastShare; first != before || second > 10 {
		t.Errorf("the enrolments go by shares of %d and %d W", first, second)
	}
}

func TestOnlyTheAuthorityRevokesADeviceOrGivesAReceipt(t *testing.T) {
	for c, want := range map[*Command]Role{
		new(enrol(0, 1)): Customers,
		new(suspend(7)):  Operate,
		{Change: &Ordering{Orders: []Order{{Shard: 1, Order: directive.Order{Revoke: []roster.Revoked{{Device: 7}}}}}}}: Authority,
		{Change: &Receipt{Shard: 1}}: Authority,
	} {
		if got := c.Needs(); got != want {
			t.Errorf("%+v needs the role %v", c, got)
		}
	}
}

func TestAnOrderThatRestsOnAReadingIsRefusedIfAnotherCameBetween(t *testing.T) {
	g := founded(t)
	x := suspend(7).Change.(*Ordering)
	x.AsSeen = true
	g.must(Command{Change: x})
	g.refuses(Command{Change: x}, "may have come first")
}
