package shard_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	books "prearm/internal/core/armed"
	"prearm/internal/core/availability"
	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestNoVersionIsGrantedTwiceAfterATheft(t *testing.T) {
	const raisedByThief = 1 << 31
	w := newWorld(t, 1, static, 10)
	var highest plan.Version = raisedByThief
	// Every reply is lost, so the device goes on naming the thief's version.
	for i, ackOnly := range []bool{false, true, false, false, true, true, false} {
		_, reply, _ := w.ask(checkin.Request{Number: checkin.Number(i + 1), Version: raisedByThief, Offer: 2000, AckOnly: ackOnly})
		if !ackOnly && reply.Plan.Version <= highest {
			t.Fatalf("request %d was granted version %d, after version %d", i+1, reply.Plan.Version, highest)
		}
		highest = max(highest, reply.Plan.Version)
	}
}

const returnTimeout, thiefsLease = 130 * time.Second, 10 * time.Minute

// robbedWorld returns a shard that has refilled its share after every fifth home went
// silent. A stolen node has given those homes all that they offer, and is now shut out.
func robbedWorld(t *testing.T) (w *world, r *region, captives []*home) {
	w = newWorld(t, 1, static, 200)
	r = w.regions[0]
	w.run(time.Minute)
	for i := 0; i < len(r.homes); i += 5 {
		r.homes[i].dark = true
		r.homes[i].lying = true // by naming the thief's plans
		captives = append(captives, r.homes[i])
	}
	w.run(3 * time.Minute)
	r.assignment.Revision++
	r.assignment.LastTheft = 1
	r.assignment.ReturnTimeout, r.assignment.ThiefsLease = returnTimeout, thiefsLease
	w.run(tick)
	return w, r, captives
}

// The captives lose every packet. They may take the thief's last plan as their time to return ends.
func TestNoShareRisesBesideAThiefsPlansThatOutlastTheWait(t *testing.T) {
	w, r, captives := robbedWorld(t)
	if floor := r.floor(); floor > 5 {
		t.Errorf("the floor is %.0f%%, though any plan may have been replaced", floor)
	}
	w.run(30 * time.Second)
	if floor := r.floor(); floor < 97 {
		t.Errorf("the floor is %.0f%%, though the homes have said what they hold", floor)
	}
	before := w.inForce(r, plan.Full)
	w.reorder(r, func(o *directive.Assignment) { o.Share = o.Share.Percent(110) })
	var err error
	if r.Shard, err = shard.Restore(r.Snapshot()); err != nil {
		t.Fatal(err)
	}
	w.run(returnTimeout+thiefsLease-35*time.Second, func() {
		if now := w.inForce(r, plan.Full); now > before {
			t.Fatalf("the plans rose from %d W to %d W, beside those that the thief may have granted", before, now)
		}
	})
	w.until("the larger share", time.Minute, func() bool { return r.floor() >= 97 })

	// A thief on their lines could still be renewing them, so they are listed until they are heard or revoked.
	for i, step := range []func(){
		func() {},
		func() {
			w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: captives[0].ID}}}})
		},
		func() { captives[1].dark = false; w.run(time.Minute) },
	} {
		if step(); r.Summary().NotBack != len(captives)-i || r.Summary().Hidden != 0 {
			t.Errorf("after step %d, %d of %d homes are not back, with %d W", i, r.Summary().NotBack, len(captives), r.Summary().Hidden)
		}
	}
}

// Each captive is heard once, and its reply is lost.
func TestAfterATheftRoomIsKeptForAsLongAsAHomeSaysThatItsPlanLasts(t *testing.T) {
	for left, kept := range map[time.Duration]bool{time.Minute: false, 5 * time.Minute: true} {
		w, r, captives := robbedWorld(t)
		w.run(30 * time.Second)
		for _, h := range captives {
			h.sequence++
			q := checkin.Request{Number: h.number(), Version: 1 << 31, Curve: plan.Curve{Watts: h.Rating}, Left: left}
			w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(h.ID, q.Append(nil))})
		}
		if w.run(4 * time.Minute); r.Summary().Hidden > 0 != kept {
			t.Errorf("4 minutes after plans with %v left, %d W are kept", left, r.Summary().Hidden)
		}
	}
}

func TestAfterATheftAResponseUnderTheThiefsPlanIsCounted(t *testing.T) {
	w, r, captives := robbedWorld(t)
	w.run(30 * time.Second)
	var shed unit.Watts
	// say has each captive check in, with no offer, and with or without its load off.
	say := func(holding unit.Watts) {
		shed = 0
		for _, h := range captives {
			h.sequence++
			q := checkin.Request{Number: h.number(), Version: 1 << 31, Holding: plan.Curve{Watts: holding}}
			w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(h.ID, q.Append(nil))})
			shed += holding
		}
	}
	say(400) // few enough watts for the other homes to fill the larger share
	w.reorder(r, func(o *directive.Assignment) { o.Share += shed })
	w.run(time.Minute)
	limit := r.assignment.Share.Percent(contract.CeilingPercent)
	if all := w.inForce(r, plan.Full) + shed; all > limit || all < r.assignment.Share {
		t.Errorf("with the thief's, %d W are in force; want just under the limit of %d W", all, limit)
	}
	say(0)
	w.until("the room that the thief's plans took", 30*time.Second, func() bool { return r.floor() >= 97 })
}

// leftOff returns a full shard, in which a car has just begun to offer a percentage of its rating. It is a
// tenth of the share, and stays off under a thief's plan for those watts.
func leftOff(t *testing.T, seed uint64, percent int) (*world, *region) {
	w := newWorld(t, seed, static, 100)
	r := w.regions[0]
	car := r.homes[4]
	car.offer = 0
	w.run(time.Minute)
	car.lying = true // by naming the thief's plan
	car.speaks = func(q *checkin.Request) { q.Holding = plan.Curve{Watts: car.Rating.Percent(percent)} }
	w.reorder(r, func(o *directive.Assignment) { o.LastTheft, o.ReturnTimeout = 1, returnTimeout })
	w.run(time.Minute)
	car.offer = car.Rating.Percent(percent)
	return w, r
}

func TestAfterATheftALoadThatIsStillOffTakesAShare(t *testing.T) {
	for seed := range uint64(8) {
		w, r := leftOff(t, seed, 100)
		w.until("the end of the excess", 30*time.Second, func() bool { return r.Summary().Shrunk && r.floor() >= 97 })
	}
}

// C1460. Any share would take the car's whole rating, which is more than the room that its hidden power leaves.
func TestAfterATheftBatteriesMakeNoWayForALoadThatCannotFit(t *testing.T) {
	for seed := range uint64(8) {
		w, r := leftOff(t, seed, 95)
		w.run(time.Minute, func() {
			if floor := r.floor(); floor < 97 {
				t.Fatalf("seed %d: the floor fell to %.1f%%", seed, floor)
			}
		})
	}
}

func TestAfterATheftALiarDoesNotHoldUpAChangeOfContract(t *testing.T) {
	w, r, captives := robbedWorld(t)
	liar := captives[0]
	for _, h := range captives[1:] {
		h.dark = false // a silent home would hold it up, rightly
	}
	w.run(30 * time.Second)
	w.reorder(r, func(o *directive.Assignment) { o.Share = 0 })
	w.until("the end of the contract", 2*static.Lease, func() bool {
		liar.sequence++
		q := checkin.Request{Number: liar.number(), Version: 1 << 31, Curve: plan.Curve{Watts: liar.Rating}, Left: time.Minute}
		w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(liar.ID, q.Append(nil))})
		return r.Summary().Shrunk
	})
}

// A thief's devices hold plans for over an hour. Half are revoked first, and disowned only later.
func TestAvailabilityLeavesOutDisownedDevices(t *testing.T) {
	w := armed(t, 1, static, 60)
	r := w.regions[0]
	own := len(r.homes)
	const offer = 500
	periods := func() []availability.PeriodFloor {
		s, err := shard.Restore(r.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		return s.Availability(availability.Query{To: unit.LastUTC, Clocks: timeline.Evidence{TrustWall: true}})
	}
	truth := map[unit.UTC]int64{} // the integral of what the fleet's own homes hold, by period
	run := func(d time.Duration) {
		w.run(d, w.every(time.Second, func() {
			period := availability.PeriodOf(r.Summary().Time)
			for _, h := range r.homes[:own] {
				truth[period] += 1000 * int64(h.plan.Curve.Watts)
			}
		}))
	}
	run(70 * time.Minute)
	theft := r.Summary().Time
	for i := range own {
		name := fmt.Sprint("false-", i)
		theirs := roster.Applicant{ID: checkin.Place(name, []shard.ID{r.id}), Name: name, Rating: offer}
		r.homes = append(r.homes, &home{Member: w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{theirs}}}).Enrolled[0], offer: offer, lying: true})
	}
	darken(r.homes[:own/2], true) // so that their shares go to the thief
	run(availability.Period)
	theirs := r.homes[own:]
	darken(theirs[:own/2], true)
	for _, h := range theirs[:own/2] {
		w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: h.ID}}}})
	}
	run(availability.Period)

	before := periods()
	for _, h := range append(theirs, theirs...) { // an order may be repeated
		w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: h.ID}}, Disown: true}})
	}
	for i, p := range periods() {
		switch most := truth[p.From] * 101 / 100; {
		case p.From.Add(availability.Period) <= theft:
			if !reflect.DeepEqual(p, before[i]) {
				t.Errorf("a half hour before the theft was %+v, and is now %+v", before[i], p)
			}
		case p.WattMillis > most || int64(p.Lowest)*p.Covered.Milliseconds() > most:
			t.Errorf("a half hour is %+v, where the fleet's own homes held %d watt-milliseconds", p, truth[p.From])
		case p.WattMillis+p.Disowned != before[i].WattMillis || p.Disowned > offer*int64(own)*p.Covered.Milliseconds():
			t.Errorf("a half hour was %+v, and is now %+v", before[i], p)
		}
	}
}

// The earlier answer counted devices that nobody could know to be false. So it stands, as an earlier revision.
func TestAvailabilityDoesNotFallWhenADeviceIsDisowned(t *testing.T) {
	w := armed(t, 1, static, 60)
	r := w.regions[0]
	w.run(time.Minute)
	q := availability.Query{To: unit.LastUTC, Clocks: timeline.Evidence{TrustWall: true}}
	q.From = r.Availability(q)[0].From
	q.To = q.From
	var record books.Record
	answer := func() { record.Add(availability.SumFloors(q, nil, r.Availability(q))[0], 0, nil) }
	answer()
	before := record[0]
	for _, h := range r.homes {
		w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: h.ID}}, Disown: true}})
	}
	answer()
	if len(record) != 2 || !reflect.DeepEqual(record[0], before) || record[1].Mean >= before.Mean || record[1].Cause != books.Disowning {
		t.Errorf("availability was %+v, and its record is now %+v", before, record)
	}
}
