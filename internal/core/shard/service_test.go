package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/earnings"
	"prearm/internal/core/room"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A seller is the only home that speaks in a shard which has sold 3 kW for dips, and 1.5 kW of FCR-N. Its battery is rated at 5 kW.
type seller struct {
	*world
	home    *home
	number  checkin.Number
	dips    plan.Plan
	line    plan.Continuous
	version checkin.Number
	// offer is what it offers for dips.
	offer unit.Watts
}

func newSeller(t *testing.T) *seller {
	s := &seller{world: newWorld(t, 1, static, 1), number: checkin.NewNumber(1, 0), offer: 3000}
	s.home = s.regions[0].homes[0]
	group := []room.Region{{Sold: 1500, Holders: []room.Holder{{Can: 1500}}}}
	room.Move(group)
	s.reorder(s.regions[0], func(a *directive.Assignment) {
		a.Share, a.Continuous = 3000, &directive.Continuous{Product: plan.FCRN, Account: group[0].Holders[0].Account, Room: 1500, Own: 1500}
	})
	s.checkIns(8)
	if dips, line := s.armed(); dips < 3000 || line < 1500 {
		t.Fatalf("it is armed with %d W for dips and %d W of FCR-N", dips, line)
	}
	return s
}

func (s *seller) armed() (dips, line unit.Watts) {
	m := s.regions[0].Summary()
	return m.Floor[0], m.Continuous.Armed()
}

func (s *seller) checkIn(change func(*checkin.Request)) {
	s.now += 5 * time.Second
	s.number++
	q := checkin.Request{Number: s.number, Offer: s.offer, Version: s.dips.Version, Curve: s.dips.Curve, Left: max(s.dips.Lease-6*time.Second, 0)}
	q.Continuous = checkin.ContinuousState{
		Product: plan.FCRN, Offer: s.line.Reserved(), Reach: 4000, Version: s.version, Watts: s.line.Watts, Left: max(s.line.Lease-6*time.Second, 0),
	}
	change(&q)
	_, reply, _ := s.ask(q)
	if reply.Plan.Version != 0 {
		s.dips = reply.Plan
	}
	if reply.Continuous.Product != 0 {
		s.line, s.version = reply.Continuous.Continuous, s.number
	}
}

func (s *seller) checkIns(n int) {
	for range n {
		s.checkIn(func(*checkin.Request) {})
	}
}

func (s *seller) order(o directive.Order) {
	if err := s.commit(s.regions[0], shard.Entry{Order: &o}).Err; err != nil {
		s.t.Fatal(err)
	}
}

func (s *seller) edit(e directive.Edit) {
	e.Devices = []checkin.DeviceID{s.home.ID}
	s.order(directive.Order{Edit: &e})
}

func (s *seller) suspend() {
	s.order(directive.Order{Suspension: directive.Suspension{Action: directive.Suspend, Device: s.home.ID}})
}

// Promise 2, and D3807. The home is not heard again.
func TestAHomeThatIsTakenOutLeavesBothFloorsAtOnce(t *testing.T) {
	for name, takeOut := range map[string]func(*seller){
		"suspended": (*seller).suspend,
		"removed":   func(s *seller) { s.edit(directive.Edit{Remove: true}) },
		"revoked":   func(s *seller) { s.order(directive.Order{Revoke: []roster.Revoked{{Device: s.home.ID}}}) },
	} {
		s := newSeller(t)
		takeOut(s)
		if dips, line := s.armed(); dips != 0 || line != 0 {
			t.Errorf("%s: %d W are still armed for dips, and %d W of FCR-N", name, dips, line)
		}
		if m := s.regions[0].Summary(); m.Ceiling[0] < 3000 || m.Continuous.Ceiling < 1500 {
			t.Errorf("%s: its plans have left a ceiling, though it has not been told: %d W and %d W", name, m.Ceiling[0], m.Continuous.Ceiling)
		}
	}
}

// Promise 2, and D3801.
func TestANewBootThatSaysNothingOfFCRNHoldsNone(t *testing.T) {
	for _, rebooted := range []bool{false, true} { // within a boot, a home says nothing of it as it re-arms
		s := newSeller(t)
		if rebooted {
			s.number = checkin.NewNumber(2, 0)
		}
		s.checkIn(func(q *checkin.Request) { q.Continuous = checkin.ContinuousState{} })
		if _, line := s.armed(); (line == 0) != rebooted {
			t.Errorf("rebooted %v: %d W are armed", rebooted, line)
		}
	}
}

// C3402 and H3107.
func TestOneRatingBoundsBothOfAHomesPlans(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*seller)
		rating unit.Watts
	}{
		"rated under both":  {func(s *seller) { s.edit(directive.Edit{Rating: 1000}) }, 1000},
		"rated under one":   {func(s *seller) { s.edit(directive.Edit{Rating: 2000}) }, 2000},
		"rated under a sum": {func(s *seller) { s.edit(directive.Edit{Rating: 4000}) }, 4000},
		"offered twice": {func(s *seller) {
			s.offer = 5000
			s.reorder(s.regions[0], func(a *directive.Assignment) { a.Share = 5000 })
		}, 5000},
	} {
		s := newSeller(t)
		c.change(s)
		for n := range 12 {
			if s.checkIns(1); s.dips.Curve.Watts+s.line.Watts > c.rating {
				t.Fatalf("%s: reply %d has %d W for dips and %d W of FCR-N", name, n+1, s.dips.Curve.Watts, s.line.Watts)
			}
		}
		if dips, line := s.armed(); dips+line < c.rating.Percent(95) {
			t.Errorf("%s: only %d W are armed for dips, and %d W of FCR-N", name, dips, line)
		}
	}
}

// B3306, O3200 and D3803. The home serves a minute, is changed, and a while later claims both that minute and the next.
func TestATallyEarnsByHowItsHomeStoodThen(t *testing.T) {
	const served = 3000 / 15 // a minute's part of a quarter-hour's mean
	for name, c := range map[string]struct {
		change func(*seller)
		want   int64
	}{
		"unchanged":   {func(*seller) {}, 2 * served},
		"suspended":   {(*seller).suspend, served},
		"removed":     {func(s *seller) { s.edit(directive.Edit{Remove: true}) }, served},
		"rated lower": {func(s *seller) { s.edit(directive.Edit{Rating: 1500}) }, served + served/2},
	} {
		s := newSeller(t)
		began := s.regions[0].Summary().Time
		s.checkIns(12)
		c.change(s)
		s.checkIns(12)
		s.order(directive.Order{Suspension: directive.Suspension{Action: directive.ResumeAll}})
		s.checkIn(func(q *checkin.Request) {
			for n := range 2 {
				from := checkin.Moment{Time: began.Add(time.Duration(n) * time.Minute)}
				q.Tallies = append(q.Tallies, checkin.Tally{Number: uint32(n + 1), From: from, Length: time.Minute, Means: checkin.Means{Offered: served}})
			}
		})
		var got int64
		for _, o := range s.regions[0].BeginWeights(earnings.OffersQuery{From: began.Add(-time.Hour), To: began.Add(time.Hour)}).Recent {
			got += o.Total
		}
		if got != c.want {
			t.Errorf("%s: its weight is %d, want %d", name, got, c.want)
		}
	}
}
