package conform

import (
	"bytes"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// reportRules are those of a device's account of a dip, by which it is paid.
var reportRules = []Rule{
	rule("release", "responding", "It reports at once after 1 s above 49.85 Hz, and no sooner (rules 11 and 15).", func(b *bench) {
		b.arm(step)
		b.dip(2 * second)
		seen := len(b.requests)
		b.play(nominal, 800*time.Millisecond)
		b.play(49_850, 2*second)
		for _, q := range b.requests[seen:] {
			b.must(q.Frozen && len(q.Reports) == 0, "it ended the activation at %v, before a whole second above 49.85 Hz", q.at)
		}
		released := b.recover()
		q := b.nextReport()
		b.must(!q.Frozen && within(q.at, released, atOnce), "it reported at %v, and the release was at %v", q.at, released)
	}),
	rule("report", "report", "A report gives the plan, the depth, the duration, the baseline and the time to full power.", func(b *bench) {
		b.arm(step)
		crossed, version := b.dip(4*second), b.version
		b.play(49_700, second)
		released := b.recover()
		r := b.nextReport().Reports[0]
		b.must(r.Number == 1 && r.Version == version && r.Curve == step, "it is report %d, of version %d and %d W; it should be 1, of %d and %d W", r.Number, r.Version, r.Curve.Watts, version, share)
		b.must(r.Depth == 49_800-deep, "its depth is %d mHz, in a dip to %v", r.Depth, deep)
		b.must(within(r.Duration, released-crossed, slack), "its duration is %v, and the activation lasted %v", r.Duration, released-crossed)
		b.must(!r.LateStart && !r.EarlyEnd, "it says late_start or early_end of a dip that it saw whole")
		b.must(within(r.Baseline, 0, leeway), "its baseline is %d W, and the battery drew nothing at rest", r.Baseline)
		var took time.Duration
		for b.given[(crossed+took)/tick] < share.Percent(90) {
			took += tick
		}
		b.must(within(r.ToFull, took, slack), "its to_full is %v, and it took %v", r.ToFull, took)
	}),
	rule("report-number", "report", "Each dip has a report, with its boot's nonce and the next number, across reboots.", func(b *bench) {
		var number checkin.ReportNumber
		for _, dips := range []int{2, 1} {
			nonce := b.join().Nonce
			b.mustFor("nonce", nonce != 0, "its first request has no nonce")
			b.awaitPlan("take-plan")
			for range dips {
				b.dip(2 * second)
				b.recover()
				r := b.nextReport().Reports[0]
				number++
				b.must(r.Number == number, "the report of dip %d has the number %d", number, r.Number)
				b.must(r.Nonce == nonce, "its report has the nonce %#x, and its boot %#x", r.Nonce, nonce)
				b.run(restoreDelay + interval)
			}
		}
	}),
	rule("report-energy", "responding", "A report's energy and line of power are what it gave (rule 18).", func(b *bench) {
		b.arm(line)
		crossed := b.dip(5 * second)
		b.play(49_650, 15*second)
		b.recover()
		r := b.nextReport().Reports[0]
		b.accountsForAll(r)
		for _, after := range []time.Duration{second, 4 * second, 7 * second, 18 * second} {
			stated, gave := powerAt(r.Power, after), b.given[(crossed+after)/tick]
			b.must(within(stated, gave, share/100), "its line has %d W at %v from the crossing, when it gave %d W", stated, after, gave)
		}
	}),
	rule("report-date", "responding", "A report dates its crossing in the cluster's time (rule 16).", func(b *bench) {
		b.arm(step)
		crossed := start.Add(b.dip(2 * second))
		b.recover()
		r := b.nextReport().Reports[0]
		b.must(r.Dating.Era == era && r.Dating.Uncertainty <= atOnce, "its date is of era %d, within %v; every reply had era %d, and took %v", r.Dating.Era, r.Dating.Uncertainty, era, tick)
		b.must(r.Crossing.Sub(crossed).Abs() <= r.Dating.Uncertainty+filterDelay, "its crossing is %v, and that was at %v", r.Crossing, crossed)
	}),
	rule("report-proof", "proving-reports", "A request with a report is signed, and any tags are right.", func(b *bench) {
		q := b.firstReport()
		_, signed := handshake.Verify(b.credential.PublicKey, id, q.body)
		b.must(signed, "its signature is missing or bad")
		body, proof, _ := new(checkin.Request).DecodeSigned(nil, q.body)
		for node, key := range b.nodeKeys {
			tag, given := proof.Tag(node)
			b.must(!given || key.Pairing()(b.credential.PublicKey).Made(tag, id, body), "its tag for node %d is wrong", node)
		}
	}),
	rule("report-kept", "responding", "It sends a report, unchanged, until that is saved, even after a power cut (rule 16).", func(b *bench) {
		b.always = func(_ *request, a *checkin.Reply) { a.Saved = 0 }
		r := b.firstReport().Reports[0]
		b.sendsAgain(r, "that is not saved")
		b.boot()
		b.sendsAgain(r, "that was not saved before a power cut")
		b.always = nil
		b.next()
		b.must(len(b.next().Reports) == 0, "it still sends a report that is saved")
	}),
	rule("partly-saved", "responding", "It keeps the reports of a request that saved does not cover (rule 16).", func(b *bench) {
		b.always = func(_ *request, a *checkin.Reply) { a.Saved = 0 }
		first := b.firstReport().Reports[0].Number
		b.run(restoreDelay + interval)
		b.dip(2 * second)
		b.play(nominal, 2*second)
		b.always = func(_ *request, a *checkin.Reply) { a.Saved = min(a.Saved, first) }
		b.nextReport()
		b.must(b.await(4*interval, func(q *request) bool { return len(q.Reports) > 0 }) != nil, "only its first report is saved, and it no longer sends the second")
	}),
	rule("last-report", "numbers", "It numbers its reports above last_report (rule 1).", func(b *bench) {
		b.always = func(q *request, a *checkin.Reply) {
			if q.Nonce != 0 {
				a.LastReport = 40
			}
		}
		number := b.firstReport().Reports[0].Number
		b.must(number > 40, "it was told 40, and sent report %d", number)
	}),
	rule("power-cut", "responding", "A power cut in a dip leaves a report with early_end, and the rest is one with late_start (rule 12).", func(b *bench) {
		b.arm(step)
		given := share.For(20*second - filterDelay)
		b.dip(20 * second)
		b.boot()
		q := b.await(2*interval, func(q *request) bool { return len(q.Reports) > 0 })
		b.must(q != nil && q.Reports[0].EarlyEnd, "after the power cut it sent no report with early_end")
		b.must(within(q.Reports[0].Energy, given, given/20), "it reports %v J, and gave %v J", q.Reports[0].Energy, given)
		b.run(2 * second)
		b.recover()
		b.must(b.nextReport().Reports[0].LateStart, "the report of the rest of the dip has no late_start")
	}),
	rule("epoch-mark", "after-a-theft-or-a-restore", "On a new epoch_mark it sends its saved reports again.", func(b *bench) {
		r := b.firstReport().Reports[0]
		b.run(2 * second)
		b.always = func(_ *request, a *checkin.Reply) { a.EpochMark = 7 }
		b.sendsAgain(r, "that a restore may have lost")
	}),
	rule("theft", "after-a-theft-or-a-restore", "After a theft it sends its saved reports again, under a new key.", func(b *bench) {
		r := b.firstReport().Reports[0]
		b.run(2 * second)
		d := *b.directory
		d.Serial++
		d.LastTheft = d.Serial
		b.directory = d.Sign(b.authority.Private())
		epoch := b.rotateKey()
		b.always = func(q *request, a *checkin.Reply) { a.Renew = q.epoch != epoch }
		b.sendsAgain(r, "that a stolen node may have thrown away")
		b.must(b.requests[len(b.requests)-1].epoch == epoch, "it still uses the key that the thief has")
	}),
}

// firstReport arms the firmware, plays a short dip, and returns the request that reports it.
func (b *bench) firstReport() *request {
	b.arm(step)
	b.dip(2 * second)
	b.recover()
	return b.nextReport()
}

// accountsForAll requires that a report has the energy of the whole trial.
func (b *bench) accountsForAll(r checkin.Report) {
	var given unit.Millijoules
	for _, watts := range b.given {
		given += watts.For(tick)
	}
	b.mustFor("report-energy", within(r.Energy, given, given/50), "it reports %v J, and gave %v J", r.Energy, given)
}

func (b *bench) sendsAgain(r checkin.Report, which string) {
	q := b.await(4*interval, func(q *request) bool { return len(q.Reports) > 0 })
	b.must(q != nil, "it does not send a report %s", which)
	again := q.Reports[0]
	same := again.ID() == r.ID() && again.Duration == r.Duration && again.Energy == r.Energy
	b.must(same && (again.Flattened || bytes.Equal(again.Append(nil), r.Append(nil))), "it has changed a report %s", which)
}

// powerAt reads a report's line of power.
func powerAt(points []checkin.Breakpoint, after time.Duration) (watts unit.Watts) {
	for i, p := range points {
		if p.After > after {
			if i > 0 {
				from := points[i-1]
				watts += unit.Watts(float64(p.Watts-from.Watts) * float64(after-from.After) / float64(p.After-from.After))
			}
			break
		}
		watts = p.Watts
	}
	return watts
}
