package conform

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// responseRules are those of the power that a device gives, and of what it says meanwhile.
var responseRules = []Rule{
	rule("full-power", "responding", "It is at full power within 1 s of its threshold, with no word from the cluster (rule 12).", func(b *bench) {
		b.arm(step)
		b.deaf = true
		b.keeps(49_801, 0, 2*second)
		b.reaches(49_799, share)
		b.keeps(49_840, share, 3*second)
	}),
	rule("median", "responding", "Two wild readings start nothing (rule 10).", func(b *bench) {
		b.arm(step)
		b.keeps(deep, 0, 2*tick)
		b.keeps(nominal, 0, 2*second)
	}),
	rule("line", "curves", "On the line, its power follows frequency down and up.", func(b *bench) {
		b.arm(line)
		b.followsLine(49_800, 49_500)
	}),
	rule("stair", "curves", "A step above level 0 comes back on as frequency rises, later the second time, and not the third.", func(b *bench) {
		b.arm(plan.Curve{Watts: share, Level: 10})
		b.keeps(49_705, 0, 2*second)
		for _, dwell := range []time.Duration{300 * time.Millisecond, 3600 * time.Millisecond} {
			b.reaches(49_700, share)
			b.keeps(49_705, share, second)
			b.frequency = 49_715
			b.endsAt(b.now + filterDelay + dwell)
		}
		b.reaches(49_700, share)
		b.keeps(49_780, share, 5*second)
	}),
	rule("fallback", "responding", "With no plan, it follows its fallback (rule 12).", func(b *bench) {
		b.granting = false
		b.join()
		b.run(2 * second)
		b.reaches(49_650, fallback/2)
		b.reaches(deep, fallback)
	}),
	rule("fallback-end", "responding", "A response on the fallback ends after the sustain time, or after its own delay from the release (rules 13 and 15).", func(b *bench) {
		b.granting, b.credential.Sustain = false, 30
		b.credential.Fallback.Shape = "step" // since a line gives nothing by the time of its release
		dipAfterBoot := func() (crossed time.Duration) {
			b.frequency = nominal
			b.join()
			b.run(2 * second)
			crossed = b.now + filterDelay
			b.play(deep, 2*second)
			b.mustFor("fallback", b.giving(fallback), "at %v it gives %d W, and owes %d W", deep, b.watts, fallback)
			return crossed
		}
		b.endsAt(ownMomentAfter(dipAfterBoot(), 30*second))
		dipAfterBoot()
		b.endsAt(b.recover() + fallbackDelay)
	}),
	rule("sustain", "responding", "A response outlasts its lease, and ends at its own moment after the sustain time (rule 13).", func(b *bench) {
		b.terms.Lease, b.terms.Sustain = 20*second, 30*second
		b.arm(step)
		b.endsAt(ownMomentAfter(b.dip(second), b.terms.Sustain))
		b.keeps(deep, 0, interval)
		q := b.next()
		b.mustFor("frozen", q.Frozen && q.Offer == 0, "once its response has stopped, it does not say frozen and offer nothing")
	}),
	rule("owner-limit", "responding", "The owner's limits end a response (rule 13).", func(b *bench) {
		b.arm(step)
		b.dip(2 * second)
		b.tell("limit 0")
		b.reaches(deep, 0)
	}),
	rule("rest", "responding", "A response on the line ends at rest, and the next crossing begins another (rule 13).", func(b *bench) {
		b.arm(line)
		b.dip(2 * second)
		b.play(49_830, restAfter+atOnce)
		q := b.next()
		b.must(q.Frozen && q.Unanswered && q.Holding.Watts == 0, "after a rest it does not say frozen and unanswered, with no holding")
		b.reaches(deep, share)
	}),
	rule("frozen", "responding", "In an activation it says frozen, and what it is holding (rule 14).", func(b *bench) {
		b.arm(plan.Curve{Watts: share, Level: 10})
		b.play(49_750, second)
		q := b.next()
		b.must(q.Frozen && q.Unanswered && q.Holding.Watts == 0, "before its threshold it does not say frozen and unanswered, with no holding")
		b.dip(second)
		q = b.next()
		b.must(q.Frozen && !q.Unanswered && q.Holding == b.terms.Curve, "in its response it does not say frozen, with its curve as holding")
	}),
	rule("frozen-grants", "responding", "In a response it takes only a grant that holding covers, and goes on unchanged (rule 14).", func(b *bench) {
		b.arm(step)
		b.dip(second)
		b.must(!b.takes(func(p *plan.Plan) { p.Curve.Watts++ }), "it took a grant of more watts than it is holding")
		b.must(b.takes(func(p *plan.Plan) { p.Curve.Watts /= 2 }), "it refused a grant that holding covers")
		b.keeps(deep, share, second)
	}),
	rule("restore", "responding", "It restores the load in the slot that its plan names, and states holding until then (rules 15 and 8).", func(b *bench) {
		b.arm(step)
		b.dip(2 * second)
		b.always = func(_ *request, a *checkin.Reply) { a.Next = silence } // so that only news brings it back
		b.terms.Curve.Watts /= 2                                           // so that the end of holding frees some room
		released := b.recover()
		b.must(b.nextReport().Holding == step, "after the release it does not state holding")
		b.until(released+restoreDelay-second-b.now, func() bool { return !b.giving(share) })
		b.must(b.giving(share), "it gives %d W, and was to hold %d W until %v", b.watts, share, released+restoreDelay)
		b.endsAt(released + restoreDelay)
		b.run(atOnce)
		b.must(b.requests[len(b.requests)-1].Holding.Watts == 0, "it has not told of the end of holding")
	}),
	rule("restore-slot", "responding", "It restores in its first slot if the plan names one that is not its second (rule 15).", func(b *bench) {
		b.terms.Restore = secondSlot + 1
		b.arm(step)
		b.dip(2 * second)
		b.endsAt(b.recover() + firstDelay)
	}),
	rule("no-readings", "responding", "With no readings it offers nothing, keeps its power, and after 10 s ends the activation (rule 10).", func(b *bench) {
		b.arm(step)
		b.dip(2 * second)
		last := b.now
		b.keeps(unread, share, 2*second)
		b.must(b.requests[len(b.requests)-1].Offer == 0, "it has not withdrawn its offer")
		q := b.await(last+10*second+atOnce-b.now, func(q *request) bool { return len(q.Reports) > 0 })
		b.must(q != nil && q.Reports[0].EarlyEnd, "it has sent no report with early_end")
		b.must(b.until(last+second+restoreDelay+slack-b.now, func() bool { return b.watts == 0 }), "it still gives %d W", b.watts)
	}),
	rule("calm", "responding", "It says when the grid is calm, and claims no more than it has seen (rule 17).", func(b *bench) {
		b.arm(step)
		b.play(49_810, second)
		q := b.next()
		b.must(q.Calm == 0, "it states a calm of %v at 49.81 Hz", q.Calm)
		began := b.now
		b.play(nominal, 6*second)
		q = b.next()
		b.must(q.Calm <= q.at-began && q.Calm >= q.at-began-2*second, "it states a calm of %v, which has lasted %v", q.Calm, q.at-began)
		b.must(within(q.HeldFor, interval, atOnce), "it says that it took its plan %v ago, and that was about %v", q.HeldFor, interval)
	}),
}

// followsLine plays frequencies on a line, both ways, and beyond its full power.
func (b *bench) followsLine(trigger, full unit.Millihertz) {
	b.keeps(trigger+5, 0, 2*second)
	for _, percent := range []int{10, 50, 100, 120, 70, 20, 0, 40} {
		f, owed := trigger-(trigger-full)*unit.Millihertz(percent)/100, share.Percent(min(percent, 100))
		b.reaches(f, owed)
		b.keeps(f, owed, second)
	}
}

// ownMomentAfter returns the end of a response that began at the crossing, in a dip that goes on.
func ownMomentAfter(crossed, sustain time.Duration) time.Duration {
	moment := ownMoment
	for moment < sustain {
		moment += 75 * second
	}
	return crossed + moment
}
