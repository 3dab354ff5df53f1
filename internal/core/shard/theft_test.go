package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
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

const returnTimeout = 130 * time.Second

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
	r.assignment.ReturnTimeout = returnTimeout
	w.run(tick)
	return w, r, captives
}

func TestAfterATheftNoShareIsRaisedUntilSilentHomesHaveHadTimeToReturn(t *testing.T) {
	w, r, _ := robbedWorld(t)
	if floor := r.floor(); floor > 5 {
		t.Errorf("the floor is %.0f%%, though any plan may have been replaced", floor)
	}
	w.run(30 * time.Second)
	if floor := r.floor(); floor < 97 {
		t.Errorf("the floor is %.0f%%, though the homes have said what they hold", floor)
	}
	before := w.inForce(r, plan.Full)
	w.reorder(r, func(o *shard.Assignment) { o.Share = o.Share.Percent(110) })
	w.run(returnTimeout-35*time.Second, func() {
		if now := w.inForce(r, plan.Full); now > before {
			t.Fatalf("the plans rose from %d W to %d W, beside those that the thief may have granted", before, now)
		}
	})
	w.until("the larger share", time.Minute, func() bool { return r.floor() >= 97 })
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
	w.reorder(r, func(o *shard.Assignment) { o.Share += shed })
	w.run(time.Minute)
	limit := r.assignment.Share.Percent(contract.CeilingPercent)
	if all := w.inForce(r, plan.Full) + shed; all > limit || all < r.assignment.Share {
		t.Errorf("with the thief's, %d W are in force; want just under the limit of %d W", all, limit)
	}
	say(0)
	w.until("the room that the thief's plans took", 30*time.Second, func() bool { return r.floor() >= 97 })
}

func TestAfterATheftALiarDoesNotHoldUpAChangeOfContract(t *testing.T) {
	w, r, captives := robbedWorld(t)
	liar := captives[0]
	w.run(30 * time.Second)
	w.reorder(r, func(o *shard.Assignment) { o.Share = 0 })
	w.until("the end of the contract", 2*static.Lease, func() bool {
		liar.sequence++
		q := checkin.Request{Number: liar.number(), Version: 1 << 31, Curve: plan.Curve{Watts: liar.Rating}, Left: time.Minute}
		w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(liar.ID, q.Append(nil))})
		return r.Summary().Shrunk
	})
}
