package conform

import (
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

var (
	fcrD = plan.Curve{Watts: share, Shape: plan.Line, Rules: contract.FCRDUp.Rules}
	// wide allows FCR-D, and timed responses of up to 30 s.
	wide = warrant.Widening{Issued: start, Trigger: 49_900, LeastSustain: 10 * second, Hold: 3645 * second, Timed: 30 * second}
)

// productRules bind only a device that sends telemetry.
var productRules = []Rule{
	productRule("telemetry", "It sends telemetry and own_release, so that it is admitted to other products.", func(b *bench) {
		b.arm(step)
		b.dip(second)
		q := b.next()
		b.must(!admission.OldAgent(&q.Request), "it does not set own_release")
		b.must(within(q.Telemetry.Delivered, share, leeway) && within(q.Telemetry.Draw, -share, leeway),
			"it says that it draws %d W and delivers %d W, while it gives %d W", q.Telemetry.Draw, q.Telemetry.Delivered, share)
	}),
	productRule("widening", "It takes the authority's widening, but not in an activation, and keeps it on disk.", func(b *bench) {
		b.arm(step)
		b.dip(second)
		b.sendWidening(b.authority)
		b.next()
		b.must(b.next().Telemetry.Widened == 0, "it took a widening in an activation")
		b.play(nominal, 2*second+interval)
		b.must(b.next().Telemetry.Widened == wide.Issued, "it does not name the widening")
		b.must(b.join().Telemetry.Widened == wide.Issued, "the widening did not outlast a power cut")
	}),
	productRule("forged-widening", "It ignores a widening that the authority did not sign.", func(b *bench) {
		b.arm(step)
		b.sendWidening(b.nodeKeys[1])
		b.next()
		b.must(b.next().Telemetry.Widened == 0, "it names a widening that a node signed")
		b.must(!b.takes(func(p *plan.Plan) { p.Curve = fcrD }), "it took a curve that only that widening allows")
	}),
	productRule("envelope-release", "It refuses a curve whose release is over the band's.", func(b *bench) {
		b.arm(step)
		b.must(!b.takes(func(p *plan.Plan) { p.Curve = b.curve(plan.Step, 49_800, 49_900, plan.Follow) }), "it took a curve with its release at 49.9 Hz")
	}),
	productRule("envelope-timed", "It refuses a timed curve whose sustain time is over timed.", func(b *bench) {
		b.armWide(step)
		timed := b.curve(plan.Step, 49_700, 49_750, plan.Timed)
		b.must(!b.takes(func(p *plan.Plan) { p.Curve, p.Sustain = timed, wide.Timed+second }), "it took one of 31 s, where 30 s are allowed")
	}),
	productRule("band", "In a widened band, activations, calm and depth go by that band.", func(b *bench) {
		b.armWide(step)
		b.run(6 * second)
		q := b.next()
		b.must(q.Calm > 0 && q.CalmBand.Trigger() == wide.Trigger, "it states no calm with the trigger 49,900")
		b.play(49_880, second)
		b.play(49_940, 2*second)
		b.must(b.next().Frozen, "it is not frozen at 49.94 Hz, after a dip to 49.88 Hz")
		b.recover()
		depth := b.nextReport().Reports[0].Depth
		b.must(depth == 20, "it reports a depth of %d mHz, which was 20", depth)
	}),
	productRule("fcr-d-line", "It is admitted to nordic-fcr-d-up, and follows its line from 49.9 to 49.5 Hz, both ways.", func(b *bench) {
		b.terms.Sustain = contract.FCRDUp.Endurance
		b.armWide(fcrD)
		equipment := admission.Typical(b.credential.Kind)
		equipment.FullWithin = b.next().FullWithin
		flaw := admission.Judge(contract.FCRDUp, equipment)
		b.must(flaw == 0, "such devices are not admitted: %v", flaw)
		b.followsLine(49_900, 49_500)
		b.recover()
		b.must(b.nextReport().Reports[0].Curve == fcrD, "its report does not give the curve with its four values")
	}),
	productRule("fcr-d-endurance", "Under nordic-fcr-d-up it gives full power for 20 minutes, and reports all of that.", func(b *bench) {
		b.terms.Sustain = contract.FCRDUp.Endurance
		b.armWide(fcrD)
		b.endsAt(ownMomentAfter(b.dip(second), b.terms.Sustain))
		b.recover()
		b.accountsForAll(b.nextReport().Reports[0]) // which is over 2³¹ mJ
	}),
	productRule("own-release", "A response ends at its own curve's release, and the next crossing begins another.", func(b *bench) {
		b.armWide(step)
		b.dip(2 * second)
		released := b.now + filterDelay + second
		b.keeps(49_870, share, 2*second)
		q := b.next()
		b.must(q.Frozen && q.Unanswered && q.Holding == step, "above its curve's release it does not say frozen and unanswered, with its curve as holding")
		b.recover()
		b.endsAt(released + restoreDelay)
		b.dip(2 * second)
		b.play(49_870, restoreDelay+2*second)
		b.reaches(deep, share)
	}),
	productRule("watch", "It states calm in the band that it is told to watch, and says when a dip is too shallow for that.", func(b *bench) {
		b.armWide(step)
		b.always = func(_ *request, a *checkin.Reply) { a.Watch = 49_800 }
		b.next()
		b.play(49_880, 7*second)
		q := b.next()
		b.must(q.Frozen && q.Shallow, "at 49.88 Hz it does not say frozen and shallow")
		b.must(q.Calm > 0 && q.CalmBand.Trigger() == 49_800, "at 49.88 Hz it states no calm in the band of 49.8 Hz")
		b.dip(second)
		q = b.next()
		b.must(q.Calm == 0 && !q.Shallow, "in a deep dip it still says calm or shallow")
	}),
	productRule("holding-covers", "Holding covers only a grant with the same four values.", func(b *bench) {
		b.armWide(line)
		b.dip(second)
		b.must(!b.takes(func(p *plan.Plan) { p.Curve = fcrD }), "while it responds on the usual line, it took the line of FCR-D")
	}),
	productRule("ease", "A curve that eases gives less only after the restore delay.", func(b *bench) {
		b.armWide(b.curve(plan.Line, 49_900, 49_950, plan.Ease))
		b.dip(2 * second)
		b.keeps(49_700, share, restoreDelay-slack)
		b.reaches(49_700, share/2)
	}),
	productRule("latch", "A curve that latches keeps its power until the release.", func(b *bench) {
		b.armWide(b.curve(plan.Line, 49_900, 49_950, plan.Latch))
		b.reaches(49_700, share/2)
		b.keeps(49_930, share/2, restoreDelay+2*second)
		b.endsAt(b.recover() + restoreDelay)
	}),
	productRule("timed", "A timed response, and its activation, last for the sustain time.", func(b *bench) {
		b.terms.Sustain = wide.Timed
		b.armWide(b.curve(plan.Step, 49_700, 49_750, plan.Timed))
		crossed := b.dip(2 * second)
		b.recover()
		q := b.nextReport()
		b.must(within(q.at, crossed+wide.Timed, atOnce) && !q.Reports[0].EarlyEnd, "it ended the activation at %v, and its time was over at %v", q.at, crossed+wide.Timed)
		b.must(b.giving(share), "it gives %d W at the end of its time", b.watts)
		b.endsAt(ownMomentAfter(crossed, wide.Timed))
	}),
}

func productRule(name, says string, trial func(*bench)) Rule {
	return rule(name, "other-products", says, func(b *bench) {
		// Its first request shows what it claims. The trial boots it again.
		b.granting = false
		if !b.join().Telemetry.Given {
			b.mustFor("telemetry", !b.options.NeedProducts, "it sends no telemetry, so it can serve only static and droop")
			panic(ending{rule: name, verdict: Skipped, detail: "it sends no telemetry"})
		}
		b.granting = true
		trial(b)
	})
}

// curve returns one of the usual share, which is full at 49.5 Hz.
func (b *bench) curve(shape plan.Shape, trigger, release unit.Millihertz, manner plan.Manner) plan.Curve {
	rules, err := plan.NewRules(trigger, 49_500, release, manner)
	b.abandonOn(err)
	return plan.Curve{Watts: share, Shape: shape, Rules: rules}
}

// sendWidening puts a widening in each reply, until the firmware names it. As from a real shard, no grant comes with it.
func (b *bench) sendWidening(signer handshake.SigningKey) {
	signed := string(wide.Sign(signer.Private()))
	b.always = func(q *request, a *checkin.Reply) {
		if q.Telemetry.Given && q.Telemetry.Widened < wide.Issued {
			a.Widening, a.Plan, a.Confirm = signed, plan.Plan{}, false
		}
	}
}

// armWide is arm, in a fleet whose envelope is widened after enrolment.
func (b *bench) armWide(c plan.Curve) {
	b.terms.Curve = c
	b.sendWidening(b.authority)
	b.join()
	b.mustFor("widening", b.await(silence, func(q *request) bool { return q.Telemetry.Widened == wide.Issued }) != nil, "it does not name the widening")
	b.awaitPlan(b.rule)
}
