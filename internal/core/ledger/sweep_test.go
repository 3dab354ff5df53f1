package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const testRating = 5000

func termsOf(period time.Duration) contract.Terms {
	return contract.Terms{Lease: 6 * period, CheckIn: period, Sustain: 3 * period}
}

// renew has a device acknowledge its last plan, and be granted another.
func (l *Ledger) renew(i int, watts unit.Watts, responding bool) {
	sent := l.Account(i).Sent
	q := checkin.Request{Version: sent.Version, Curve: sent.Curve, Left: sent.Lease / 2, Offer: testRating}
	if responding {
		q.Holding, q.Frozen = l.Account(i).Held.Curve, true
	}
	l.CheckIn(i, &q, testRating, func(*Account, *Totals) (plan.Plan, bool) {
		return plan.Plan{Version: sent.Version + 1, Curve: plan.Curve{Watts: watts}, Lease: l.terms.lease, Sustain: l.terms.sustain}, false
	})
}

// A replica that has been restored from a snapshot has no deadlines, and must stay the same as one that has.
func TestKeptDeadlinesChangeNoSweep(t *testing.T) {
	const homes = 40
	random := rand.New(rand.NewPCG(1, 2))
	var keeping, forgetting Ledger
	both := func(do func(*Ledger)) {
		forgetting.sweptUnder = sweepTerms{termsSince: -1}
		do(&keeping)
		do(&forgetting)
	}
	for range homes {
		both(func(l *Ledger) { l.Open(checkin.Battery, 0); l.Allow(termsOf(5 * time.Second)) })
	}
	for now := unit.Instant(0); now.Sub(0) < 2*time.Hour; now = now.Add(time.Duration(random.Int64N(int64(time.Second)))) {
		home, watts, draw := random.IntN(homes), unit.Watts(random.IntN(testRating)), random.IntN(1000)
		both(func(l *Ledger) {
			switch l.Advance(Stamp{Term: 1, Leader: Reading{At: now}}); {
			case draw < 2:
				l.NoteTheft(time.Minute, 2*time.Minute, func(int) unit.Watts { return testRating })
			case draw < 8:
				l.Allow(termsOf(time.Duration(1+home/4) * time.Second))
			case draw < 20:
				l.Withdraw(home)
			case draw < 100:
				l.NoteCalm(Calm{For: plan.QuietAfter}, false)
			default:
				l.renew(home, watts, draw%3 == 0)
			}
		})
		if keeping.Totals != forgetting.Totals || !bytes.Equal(keeping.Append(nil), forgetting.Append(nil)) {
			t.Fatalf("they differ after %v", now.Sub(0))
		}
	}
}

// BenchmarkSweep is one pass over as many accounts as a node of the busy scenario holds.
func BenchmarkSweep(b *testing.B) {
	var l Ledger
	l.Allow(termsOf(20 * time.Second))
	l.Advance(Stamp{Term: 1})
	for i := range 700_000 {
		l.Open(checkin.Battery, 0)
		l.renew(i, 1000, false)
		l.renew(i, 1000, i%2 == 0)
	}
	for name, kept := range map[string]bool{"with deadlines": true, "without": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !kept {
					l.sweptUnder = sweepTerms{}
				}
				l.Sweep()
			}
		})
	}
}
