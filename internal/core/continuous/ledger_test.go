package continuous

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/room"
	"prearm/internal/core/standby"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	beat   = 200 * time.Millisecond
	lease  = 2 * time.Minute
	rating = 5000
	// round is the longest interval, and time for its last acknowledgement.
	round = 28 * time.Second
)

// A battery keeps the protocol as docs/protocol.md gives it, and shares no code with the ledger.
type battery struct {
	about          Home
	reach, lacks   unit.Watts
	plan           plan.Continuous
	version, asked checkin.Number
	expires, next  unit.Instant
	acks, silent   bool
}

func (b *battery) inForce(now unit.Instant) unit.Watts {
	if now >= b.expires {
		return 0
	}
	return b.plan.Watts
}

func (b *battery) request(now unit.Instant) checkin.Request {
	b.asked++
	q := checkin.Request{Number: b.asked, AckOnly: b.acks, Continuous: checkin.ContinuousState{Product: plan.FCRN, Reach: b.reach}}
	if s := &q.Continuous; now < b.expires {
		s.Version, s.Watts, s.Left, s.Offer = b.version, b.plan.Watts, b.expires.Sub(now).Truncate(time.Millisecond), min(max(b.reach-b.lacks, 0), b.plan.Reserved())
	}
	return q
}

// A message is a request, or the reply to one, on its way.
type message struct {
	home            int
	q               checkin.Request
	opened, arrives unit.Instant
	grant           *checkin.ContinuousGrant
	next            time.Duration
}

// A street is one shard and its batteries. After every entry it checks the ledger against what they truly hold.
type street struct {
	*testing.T
	*Ledger
	dice       *rand.Rand
	now        unit.Instant
	clock      ledger.Clock
	assignment directive.Assignment
	holder     standby.Holder
	learning   bool
	// forDips is sold for dips. The homes offer dearest watts for that, for each watt of their reach that is no room.
	forDips unit.Watts
	// forgotten says that homes may hold plans which the ledger has not seen.
	forgotten   bool
	batteries   []battery
	flying      []message
	loss        float64
	delay       time.Duration
	acknowledge int
}

func newStreet(t *testing.T, seed uint64, homes int) *street {
	s := &street{T: t, Ledger: new(Ledger), dice: rand.New(rand.NewPCG(seed, 64)), delay: 50 * time.Millisecond}
	s.assignment = directive.Assignment{Revision: 1, Epoch: 1, Terms: contract.Terms{Lease: lease}, Continuous: &directive.Continuous{Product: plan.FCRN}}
	for range homes {
		s.batteries = append(s.batteries, battery{about: Home{Rating: rating, Most: rating}, reach: 1000 + s.watts(3000), next: s.within(20 * time.Second)})
	}
	return s
}

func (s *street) watts(most unit.Watts) unit.Watts { return unit.Watts(s.dice.Int64N(int64(most))) }

func (s *street) within(d time.Duration) unit.Instant {
	return s.now.Add(time.Duration(s.dice.Int64N(int64(d))))
}

// sell does as the fleet group would for a lone shard.
func (s *street) sell(watts unit.Watts) {
	terms := *s.assignment.Continuous
	terms.Account.Merge(s.account)
	group := []room.Region{{Sold: watts, Holders: []room.Holder{{Account: terms.Account, Can: watts}}}}
	room.Move(group)
	terms.Account, terms.Own, terms.Room, terms.Coming = group[0].Holders[0].Account, watts, watts, watts
	s.assignment.Continuous = &terms
}

func (s *street) inForce() (sum unit.Watts) {
	for i := range s.batteries {
		sum += s.batteries[i].inForce(s.now)
	}
	return sum
}

func (s *street) offeredForDips() (sum unit.Watts) {
	for i := range s.batteries {
		sum += dearest * (s.batteries[i].reach - s.batteries[i].plan.Reserved())
	}
	return sum
}

func (s *street) send(m message) {
	if m.arrives = s.within(s.delay); s.dice.Float64() >= s.loss && !s.batteries[m.home].silent {
		s.flying = append(s.flying, m)
	}
}

func (s *street) step() {
	s.now, s.clock.Fast, s.clock.Slow = s.now.Add(beat), s.clock.Fast.Add(beat+plan.Drift(beat)), s.clock.Slow.Add(beat-plan.Drift(beat))
	s.Advance(&s.clock, &s.assignment)
	s.Begin(Setting{Assignment: &s.assignment, Members: len(s.batteries), Learning: s.learning, Holder: &s.holder, ForDips: s.forDips, OfferedForDips: s.offeredForDips()})
	arrived := slices.Clone(s.flying)
	s.flying = slices.DeleteFunc(s.flying, func(m message) bool { return m.arrives <= s.now })
	for _, m := range arrived {
		b := &s.batteries[m.home]
		switch {
		case m.arrives > s.now || m.q.Number != b.asked: // a shard and a device both drop what a later request has overtaken
		case m.grant == nil:
			m.next = s.CheckIn(m.home, &m.q, b.about, s.within(10*time.Second).Sub(s.now)+15*time.Second)
			m.grant = new(s.Grant(m.home, m.q.Number))
			s.send(m)
		default:
			if b.acks, b.next = false, s.now.Add(m.next); m.grant.Product != 0 {
				b.plan, b.version, b.expires = m.grant.Continuous, m.q.Number, m.opened.Add(m.grant.Lease-plan.Drift(m.grant.Lease))
			}
			if m.grant.Confirm {
				b.acks, b.next = true, s.now
				s.acknowledge++
			}
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.next <= s.now {
			s.send(message{home: i, q: b.request(s.now), opened: s.now})
			b.acks, b.next = false, s.now.Add(plan.RequestLife)
		}
	}
	s.check()
}

func (s *street) check() {
	s.Helper()
	for i := range s.batteries {
		if held := s.batteries[i].inForce(s.now); s.Share(i) > held {
			s.Fatalf("at %v the floor counts %d W for home %d, which holds %d W", time.Duration(s.now), s.Share(i), i, held)
		}
	}
	if held := s.inForce(); !s.forgotten && (held > s.ceiling || s.ceiling > perMille(s.account.Held(), limitPerMille)) {
		s.Fatalf("at %v homes hold %d W, under a ceiling of %d W, in room for %d W", time.Duration(s.now), held, s.ceiling, s.account.Held())
	}
}

// run returns the least floor of its time.
func (s *street) run(d time.Duration) unit.Watts {
	s.Helper()
	least := s.Floor()
	for range d / beat {
		s.step()
		least = min(least, s.Floor())
	}
	return least
}

func (s *street) armedFor(watts unit.Watts) *street {
	s.Helper()
	s.sell(watts)
	s.run(2 * time.Minute)
	s.holds(watts)
	return s
}

func (s *street) holds(watts unit.Watts) {
	s.Helper()
	if s.Floor() < watts || s.inForce() > watts.Percent(102) {
		s.Fatalf("at %v the floor is %d W and homes hold %d W, for a sale of %d W", time.Duration(s.now), s.Floor(), s.inForce(), watts)
	}
}

func (s *street) snapshot() []byte { return s.Stream(nil, func(b []byte) []byte { return b }) }

func TestHomesHoldASaleEvenlyAndAcknowledgeNothingInCalm(t *testing.T) {
	s := newStreet(t, 1, 300).armedFor(400_000)
	s.run(time.Minute)
	s.acknowledge = 0
	if least := s.run(10 * time.Minute); least < 400_000 || s.acknowledge > 0 {
		t.Errorf("in ten minutes of calm the floor fell to %d W, and homes were asked for %d acknowledgements", least, s.acknowledge)
	}
	for i, b := range s.batteries {
		if part := b.reach * 400_000 / s.reach; b.plan.Watts < part.Percent(94) || max(b.plan.Watts, b.plan.Room) > part.Percent(113) {
			t.Fatalf("home %d holds %d W and keeps room for %d W, where its part is %d W", i, b.plan.Watts, b.plan.Room, part)
		}
	}
}

func TestTheFirstHomesToBeHeardKeepNoMoreThanTheirPartsFromDips(t *testing.T) {
	s := newStreet(t, 10, 300)
	s.sell(200_000)
	for range time.Minute / beat {
		s.step()
		var kept unit.Watts
		for _, b := range s.batteries {
			kept += b.plan.Reserved()
		}
		if kept > 230_000 {
			t.Fatalf("at %v homes keep %d W free, for a sale of 200000 W", time.Duration(s.now), kept)
		}
	}
	s.holds(200_000)
}

func TestSpareRoomGivesWayToASaleForDips(t *testing.T) {
	const sale = 600 * unit.Kilowatt
	s := newStreet(t, 1, 300).armedFor(sale)
	s.forDips = s.offeredForDips() + dearest*sale.Percent(7)
	if least := s.run(2 * round); least < sale.Percent(97) || s.offeredForDips() < s.forDips {
		t.Errorf("homes offer %d W of the %d W for dips, and held at least %d W of FCR-N", s.offeredForDips(), s.forDips, least)
	}
	s.holds(sale)
	s.forDips /= 4
	if s.run(2 * round); s.offered < sale.Percent(107) {
		t.Errorf("with plenty for dips, they keep room for only %d W", s.offered)
	}
}

func TestBatteriesWithChargeTakeOverFromThoseWithout(t *testing.T) {
	s := newStreet(t, 11, 300)
	for i := range 150 {
		s.batteries[i].lacks = s.batteries[i].reach - s.watts(300)
	}
	s.armedFor(200_000)
	if least := s.run(10 * time.Minute); least < 200_000 || s.offered > 230_000 {
		t.Errorf("with half of the batteries nearly empty, the floor fell to %d W, and homes offer %d W", least, s.offered)
	}
	for i := range 150 {
		s.batteries[i].lacks = 0
	}
	if least := s.run(5 * time.Minute); least < 200_000 {
		t.Errorf("as they charged, the floor fell to %d W", least)
	}
	for i, b := range s.batteries {
		if part := b.reach * 200_000 / s.reach; b.plan.Reserved() > part.Percent(115) {
			t.Fatalf("once all have charge, home %d still keeps %d W from dips, where its part is %d W", i, b.plan.Reserved(), part)
		}
	}
}

func TestAChangeOfSaleTakesOneCheckInAndLeavesNoGap(t *testing.T) {
	s := newStreet(t, 2, 300).armedFor(400_000)
	s.sell(200_000)
	if least := s.run(round); least < 200_000 || s.account.Held() > 200_000 {
		t.Errorf("as the sale halved the floor fell to %d W, and the shard still holds room for %d W", least, s.account.Held())
	}
	s.holds(200_000)
	for i, b := range s.batteries {
		if b.plan.Watts == 0 {
			t.Fatalf("home %d lost all of its share, where all could have come down evenly", i)
		}
	}
	s.assignment.Continuous.Room = 500_000
	s.run(time.Minute)
	s.sell(500_000)
	s.run(round)
	s.holds(500_000)

	s.sell(0)
	s.run(round)
	for i, b := range s.batteries {
		if b.expires > s.now {
			t.Fatalf("home %d still has a lease, and so would go on tallying: %+v", i, b.plan)
		}
	}
	if s.account.Held() != 0 {
		t.Errorf("the shard still holds room for %d W", s.account.Held())
	}
}

func TestSilentHomesKeepTheirRoomUntilTheirLeasesEnd(t *testing.T) {
	s := newStreet(t, 3, 300).armedFor(400_000)
	for i := range 100 {
		s.batteries[i].silent = true
	}
	s.run(lease + time.Minute) // each entry checks the ceiling
	s.holds(400_000)
	for i := range s.batteries {
		s.batteries[i].silent = true
	}
	if s.run(lease + time.Second); s.totals != (totals{}) || !s.AtRest() {
		t.Errorf("a lease after the last home was heard, the totals are %+v", s.totals)
	}
}

func TestWhoeverMayNotServeGetsNoLease(t *testing.T) {
	s := newStreet(t, 4, 50).armedFor(50_000)
	s.batteries[0].about.Most, s.batteries[1].about.Most = 0, 300
	s.run(time.Minute)
	s.holds(50_000)
	if benched, limited := s.batteries[0], s.batteries[1]; benched.expires > s.now || limited.plan.Watts == 0 || limited.plan.Reserved() > 300 {
		t.Errorf("a benched home has %+v, and one that is limited to 300 W has %+v", benched.plan, limited.plan)
	}
	slow := checkin.Request{Number: 1, FullWithin: 3 * time.Second, Continuous: checkin.ContinuousState{Product: plan.FCRN, Offer: 2000, Reach: 2000}}
	other := checkin.Request{Number: 1, Continuous: checkin.ContinuousState{Product: plan.ContinentalFCR, Offer: 2000, Reach: 2000}}
	for _, q := range []checkin.Request{slow, other} {
		for ; q.Number < 4; q.Number++ {
			if s.CheckIn(50, &q, Home{Rating: rating, Most: rating}, time.Minute); s.Grant(50, q.Number).Product != 0 {
				t.Errorf("%+v is granted %+v", q, s.Grant(50, q.Number))
			}
		}
	}
}

func TestALiarCannotRaiseEitherSum(t *testing.T) {
	s := newStreet(t, 5, 50).armedFor(50_000)
	before, honest := s.totals, s.homes[0].held
	for _, claim := range []checkin.ContinuousState{{Version: honest.version, Watts: checkin.MaxWatts}, {Version: 1 << 40, Watts: honest.watts}} {
		claim.Product, claim.Left, claim.Offer, claim.Reach = plan.FCRN, lease, checkin.MaxWatts, checkin.MaxWatts
		s.CheckIn(0, &checkin.Request{Number: 1 << 41, AckOnly: true, Continuous: claim}, s.batteries[0].about, time.Minute)
		if s.Share(0) != 0 || s.ceiling > before.ceiling || s.offered > before.offered+rating || s.reach > before.reach+rating {
			t.Errorf("a claim of %+v made the totals %+v, from %+v", claim, s.totals, before)
		}
	}
}

func TestLeaversGoAsOthersTakeOver(t *testing.T) {
	s := newStreet(t, 6, 300).armedFor(400_000)
	for i := range 60 {
		s.batteries[i].about.Leaving = true
	}
	if least := s.run(lease); least < 388_000 {
		t.Errorf("as a fifth of the homes left, the floor fell to %d W", least)
	}
	for i := range 60 {
		if s.MayHold(i) {
			t.Fatalf("leaver %d may still hold a share", i)
		}
	}
}

// strikes leave the ledger to learn what homes hold.
var strikes = map[string]func(*street){
	"restore": func(s *street) { s.Ledger, s.learning, s.assignment.Epoch = new(Ledger), true, 2 },
	"theft":   func(s *street) { s.assignment.LastTheft, s.assignment.ReturnTimeout = 1, 2*time.Minute },
}

func TestAfterARestoreOrATheftNoShareRises(t *testing.T) {
	for name, strike := range strikes {
		s := newStreet(t, 7, 100).armedFor(100_000)
		strike(s)
		s.forgotten = true
		if s.sell(150_000); s.run(beat) > 5000 { // a few are heard in the same entry
			t.Errorf("after a %s the floor is still %d W", name, s.Floor())
		}
		before := slices.Clone(s.batteries) // the replies that were on their way have come
		s.run(3 * time.Minute)
		s.holds(100_000)
		for i, b := range s.batteries {
			if b.plan.Watts > before[i].plan.Watts {
				t.Fatalf("after a %s home %d rose from %d W to %d W", name, i, before[i].plan.Watts, b.plan.Watts)
			}
		}
		s.learning, s.forgotten = false, false
		s.run(2 * time.Minute)
		s.holds(150_000)
	}
}

func TestAFallingSaleTakesOneCheckInAfterARestoreOrATheftToo(t *testing.T) {
	for name, strike := range strikes {
		t.Run(name, func(t *testing.T) {
			s := newStreet(t, 12, 100).armedFor(130_000)
			strike(s)
			s.forgotten = true
			s.run(time.Minute)
			s.holds(130_000)
			s.sell(100_000)
			least := s.run(round)
			s.holds(100_000)
			if least = min(least, s.run(lease)); least < 100_000 {
				t.Errorf("the floor fell to %d W", least)
			}
			s.holds(100_000)
		})
	}
}

func TestNoPlanOutlastsTheSeriesThatTheLenderKnows(t *testing.T) {
	s := newStreet(t, 8, 100)
	s.holder.Roll = standby.Roll{Witnesses: []topology.NodeID{1, 2, 3, 4, 5, 6, 7}, Takers: []standby.Taker{{Shard: 2, Most: unit.Megawatt}}}
	var index uint64
	run := func(d time.Duration, witnessed bool) {
		for range d / beat {
			var renewal standby.Renewal
			if index++; witnessed {
				renewal.Number = s.holder.Lease.Number
			}
			s.holder.Advance(s.clock, renewal)
			s.holder.Settle(2, standby.Takeover{Series: s.holder.Lease.Series, Closed: true}) // a waiver does not bind the witnesses
			s.holder.Follow(1, index, s.clock.Fast, standby.Terms{Epoch: 1, Term: lease, Watts: 1000, Share: 1000})
			s.step()
		}
	}
	s.sell(100_000)
	if run(time.Minute, true); s.inForce() != 0 {
		t.Fatalf("homes hold %d W before the lender knows the series", s.inForce())
	}
	s.assignment.Continuous.Series = s.Summary().Series
	run(time.Minute, true)
	s.holds(100_000)

	if run(s.holder.Lease.Term, false); s.inForce() != 0 {
		t.Fatalf("homes hold %d W when the witnesses can show a lapse", s.inForce())
	}
	if run(time.Minute, true); s.inForce() != 0 || s.Summary().Series <= s.assignment.Continuous.Series {
		t.Fatalf("homes hold %d W in room that may be forfeit, under series %d", s.inForce(), s.Summary().Series)
	}
	s.assignment.Continuous.Series = s.Summary().Series
	run(time.Minute, true)
	s.holds(100_000)
}

// Sales, offers, silences and reboots are drawn, and packets are lost and late. Each entry checks both sums.
func TestTheSumsHoldWhateverBecomesOfPackets(t *testing.T) {
	for seed := range uint64(40) {
		s := newStreet(t, seed, 5+int(seed))
		s.loss, s.delay = s.dice.Float64()/2, time.Duration(1+s.dice.IntN(8000))*time.Millisecond
		for range 30 {
			sale := s.watts(2000 * unit.Watts(len(s.batteries)))
			s.sell(sale)
			for range 5 {
				b := &s.batteries[s.dice.IntN(len(s.batteries))]
				b.lacks = s.watts(rating) / 2
				b.reach, b.silent, b.about.Leaving = s.watts(rating), s.dice.IntN(4) == 0, s.dice.IntN(8) == 0
			}
			if s.dice.IntN(5) == 0 { // a failover that nothing bounds
				s.clock.Fast = s.clock.Fast.Add(lease + time.Second)
			}
			d := s.within(3 * time.Minute).Sub(s.now)
			if s.run(d); d > lease+time.Second && s.inForce() > sale.Percent(103) {
				t.Fatalf("seed %d: %v after a sale of %d W, homes hold %d W", seed, d, sale, s.inForce())
			}
			restored, from := new(Ledger), piecewise.Of(s.snapshot())
			restored.Read(from, len(s.batteries))
			if err := from.End(); err != nil || restored.totals != s.totals || !slices.Equal(restored.homes, s.homes) || restored.account != s.account {
				t.Fatalf("seed %d: a snapshot gives %+v for %+v (%v)", seed, restored.totals, s.totals, err)
			}
			if s.Ledger = restored; s.Grant(0, s.batteries[0].asked).Product != 0 {
				t.Fatalf("seed %d: a plan is granted with no entry to date it", seed)
			}
		}
	}
}

func TestAHomesLeaseIsNoLongerStraightAfterASnapshot(t *testing.T) {
	s := newStreet(t, 1, 10).armedFor(10_000)
	restored := new(Ledger)
	restored.Read(piecewise.Of(s.snapshot()), len(s.batteries))
	if got, was := restored.Holding(0, s.clock.Fast), s.Holding(0, s.clock.Fast); *got != *was || got.Left <= 0 || got.Left > lease {
		t.Errorf("a snapshot turns %+v into %+v", was, got)
	}
}

func TestAFleetWithNoSuchProductKeepsNothing(t *testing.T) {
	s := newStreet(t, 9, 10)
	s.assignment.Continuous = nil
	if s.run(time.Minute); s.homes != nil || s.Summary() != nil || !bytes.Equal(s.snapshot(), []byte{0}) {
		t.Errorf("the ledger has %d homes, and a snapshot of %x", len(s.homes), s.snapshot())
	}
}

func TestAnOfferEndsWithItsPlanHoweverLongTheLeaseForDipsIs(t *testing.T) {
	s := newStreet(t, 1, 20)
	s.assignment.Terms.Lease = 10 * time.Minute
	s.sell(10_000)
	for range 2 * lease / beat {
		s.step()
	}
	if s.Summary().Can < 10_000 {
		t.Fatalf("the homes offer only %d W", s.Summary().Can)
	}
	for i := range s.batteries {
		s.batteries[i].silent = true
	}
	for range (lease + 5*time.Second) / beat {
		s.step()
	}
	if m := s.Summary(); m.Can != 0 || m.Reach != 0 {
		t.Errorf("once every plan has ended, the shard still counts on %+v", m)
	}
}
