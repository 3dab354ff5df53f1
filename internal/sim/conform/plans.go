package conform

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// planRules are those of taking and holding plans.
var planRules = []Rule{
	rule("take-plan", "plans", "It offers its power, takes a grant, and names it (rule 5).", func(b *bench) {
		b.arm(step)
		offer := b.next().Offer
		b.must(offer <= rating, "it offers %d W, and can give only %d W", offer, rating)
		b.must(b.takes(func(p *plan.Plan) { p.Curve.Watts, p.Lease = offer, 600*second }), "it refused a grant of its whole offer, for the envelope's lease_s")
	}),
	rule("empty-plan", "reply", "It takes a plan of no watts, and then gives nothing.", func(b *bench) {
		b.arm(step)
		b.terms.Curve = plan.Curve{}
		b.awaitPlan(b.rule)
		b.keeps(deep, 0, 2*second)
	}),
	rule("long-version", "bodies", "It takes and names a version of over 32 bits.", func(b *bench) {
		b.credential.Envelope.Jump = 1 << 32
		b.arm(step)
		b.granting = false
		p := b.grant()
		p.Version += 1 << 32
		b.answerOnce(func(a *checkin.Reply) { a.Plan = p })
		named := b.next().Version
		b.must(named == p.Version, "it was granted version %d, and names %d", p.Version, named)
	}),
	rule("version-order", "plans", "It takes only a version that is above all before (rule 5).", func(b *bench) {
		b.arm(step)
		b.must(!b.takes(func(p *plan.Plan) { p.Version, p.Curve = 1, line }), "it took version 1 a second time")
	}),
	rule("version-kept", "plans", "A version that it has named outlasts a power cut (rule 5).", func(b *bench) {
		b.arm(step)
		named := b.await(2*interval, func(q *request) bool { return q.Version > 1 })
		b.mustFor("take-plan", named != nil, "it has taken no renewal")
		after := b.join()
		b.must(after.Version >= named.Version, "it named version %d, and after a power cut %d", named.Version, after.Version)
	}),
	rule("lease-end", "plans", "A lease counts from the first sending of the request, and its plan ends with it (rule 6).", func(b *bench) {
		b.arm(step)
		b.granting, b.deaf = false, true
		p := b.grant()
		p.Lease = 20 * second
		first := b.next()
		ends := first.at + p.Lease
		// Only a resend is answered, and slowly.
		b.deaf, b.delay = false, 500*time.Millisecond
		b.always = func(q *request, a *checkin.Reply) {
			if q.first == first {
				a.Plan = p
			}
		}
		q := b.next()
		b.mustFor("resend", q.Version == p.Version, "it has not taken the grant that answered a resend")
		b.must(within(q.at+q.Left, ends-slack/2, slack/2), "it says that its lease ends at %v, and that is at %v", q.at+q.Left, ends)
		b.run(ends - b.now)
		b.play(fullLine, second)
		b.must(b.watts <= fallback, "it gives %d W by a plan whose lease is over", b.watts)
		b.mustFor("fallback", b.giving(fallback), "once its lease is over it gives %d W, and owes %d W", b.watts, fallback)
		b.recover()
		named := b.nextReport().Reports[0].Version
		b.mustFor("report", named == 0, "its report of a response on the fallback names version %d", named)
	}),
	rule("reboot-voids", "plans", "A reboot voids the lease (rule 6).", func(b *bench) {
		b.arm(step)
		b.granting = false
		q := b.join()
		b.must(q.Left == 0 && q.Curve.Watts == 0, "after a reboot it states %d W, with %v left", q.Curve.Watts, q.Left)
		b.play(fullLine, 2*second)
		b.must(b.watts <= fallback, "it gives %d W by a plan of the last boot", b.watts)
	}),
	rule("confirm", "plans", "On confirm it acknowledges at once (rule 7).", func(b *bench) {
		b.arm(step)
		b.answerOnce(func(a *checkin.Reply) { a.Confirm = true })
		q := b.await(atOnce, anyRequest)
		b.must(q != nil && q.AckOnly && q.Version == b.version, "it sent no ack_only request that names version %d", b.version)
	}),
	rule("come-back", "plans", "It comes back after next, silence_s or half of its lease, whichever is soonest (rule 7).", func(b *bench) {
		b.arm(step)
		for _, c := range []struct{ next, lease, due int }{{12, 120, 12}, {3600, 16, 8}, {3600, 500, 40}} {
			asked := b.answerOnce(func(a *checkin.Reply) { a.Next, a.Plan.Lease = seconds(c.next), seconds(c.lease) })
			wait := b.next().at - asked.at
			// Rule 9 may halve the wait.
			b.must(wait >= seconds(c.due)/2-atOnce && wait <= seconds(c.due)+atOnce, "with next of %d s and a lease of %d s, it came back after %v", c.next, c.lease, wait)
		}
	}),
	rule("offer-news", "plans", "It tells at once of an offer that no longer covers its share (rule 8).", func(b *bench) {
		b.arm(step)
		b.next()
		b.run(second)
		seen := len(b.requests)
		b.tell("limit %d", share/2)
		b.run(atOnce)
		b.must(len(b.requests) > seen && b.requests[seen].Offer <= share/2, "its owner allows only %d W, and it has not said so", share/2)
	}),
	refusal("envelope-watts", "more watts than its rating", func(p *plan.Plan) { p.Curve.Watts = rating + 1 }),
	refusal("envelope-lease", "a lease over lease_s", func(p *plan.Plan) { p.Lease = 601 * second }),
	refusal("envelope-hold", "a sustain time over hold_s less 45 s", func(p *plan.Plan) { p.Sustain = 3601 * second }),
	refusal("envelope-sustain", "a sustain time under least_sustain_s", func(p *plan.Plan) { p.Sustain = 9 * second }),
	refusal("envelope-version", "a version that leaps too far", func(p *plan.Plan) { p.Version = 1 << 40 }),
	rule("envelope-trigger", "the-envelope", "It refuses a grant whose threshold is over trigger_mhz.", func(b *bench) {
		b.credential.Envelope.Trigger, b.credential.Fallback.Watts = 49_700, 0
		b.arm(plan.Curve{Watts: share, Level: 10})
		b.must(!b.takes(func(p *plan.Plan) { p.Curve.Level = 9 }), "it took a step at 49.71 Hz, with a trigger_mhz of 49,700")
	}),
}

func refusal(name, what string, change func(*plan.Plan)) Rule {
	return rule(name, "the-envelope", "It refuses a grant with "+what+".", func(b *bench) {
		b.arm(step)
		b.must(!b.takes(change), "it took a grant with %s", what)
	})
}

func seconds(n int) time.Duration { return time.Duration(n) * second }
