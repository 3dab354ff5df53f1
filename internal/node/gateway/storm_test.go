package gateway_test

import (
	"strings"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/internal/node/gateway"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

func report(number checkin.Number) checkin.Request {
	return checkin.Request{Number: number, Reports: []checkin.Report{{Number: 1}}}
}

// took sends a request just after a beat, and returns how long its reply took.
func (p *bench) took(q checkin.Request) time.Duration {
	time.Sleep(shard.UntilCommit(p.Time(), shard.CommitInterval) + time.Millisecond)
	began := time.Now()
	p.send(sealed(home, q), there)
	<-p.out
	return time.Since(began)
}

func TestOnlyWhatAStormWaitsForIsHurried(t *testing.T) {
	withGateway(t, func(p *bench) {
		for _, step := range []struct {
			what    string
			after   time.Duration
			request checkin.Request
			hurried bool
		}{
			{"an acknowledgement in calm", 0, checkin.Request{Number: 1, AckOnly: true}, false},
			{"a report", 0, report(2), true},
			{"an acknowledgement in the storm", 0, checkin.Request{Number: 3, AckOnly: true}, true},
			{"a device with no lease in the storm", 0, checkin.Request{Number: 4}, true},
			{"a renewal in the storm", 0, renewal(5), false},
			{"an acknowledgement after the storm", storm.MinSpan, checkin.Request{Number: 6, AckOnly: true}, false},
		} {
			time.Sleep(step.after)
			want := shard.CommitInterval - time.Millisecond
			if step.hurried {
				want = storm.UrgentInterval - time.Millisecond
			}
			if got := p.took(step.request); got != want {
				t.Errorf("%s took %v, want %v", step.what, got, want)
			}
		}
	})
}

func TestALateGatewayLeavesAResendToTheGatewayAskedFirst(t *testing.T) {
	for name, c := range map[string]struct {
		commit   time.Duration
		first    uint16
		attempt  int
		deferred uint64
	}{
		"late":                          {time.Second, wellNode, 1, 1},
		"not late":                      {0, wellNode, 1, 0},
		"the first gateway is dead":     {time.Second, deadNode, 1, 0},
		"this is the first gateway":     {time.Second, 1, 2, 0},
		"a first attempt":               {time.Second, wellNode, 0, 0},
		"the first gateway never helps": {time.Second, wellNode, 7, 0},
	} {
		withGateway(t, func(p *bench) {
			p.commit.Store(int64(c.commit))
			p.send(sealed(home, report(1)), there)
			time.Sleep(storm.MinResendDelay)
			r := sealedFor(c.first, home, report(2))
			for range c.attempt {
				r = r.again()
			}
			p.send(r, there)
			time.Sleep(3 * time.Second)
			if got := p.Stats(); got[gateway.Deferred] != c.deferred || got[gateway.Answered] != 2-c.deferred {
				t.Errorf("%s: %d requests were deferred and %d answered", name, got[gateway.Deferred], got[gateway.Answered])
			}
		})
	}
}

// The key here is wrong, so the resend would count as forged if it were opened.
func TestALateGatewayDoesNotOpenAResentReport(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.commit.Store(int64(time.Second))
		p.send(sealed(home, report(1)), there)
		time.Sleep(storm.MinResendDelay)
		r := sealedFor(wellNode, home, report(2))
		r.body, r.key = make([]byte, 200), seal.Expand([32]byte{1})
		p.send(r.again(), there)
		time.Sleep(3 * time.Second)
		if got := p.Stats(); got[gateway.Deferred] != 1 || got[gateway.Forged] != 0 {
			t.Errorf("%d requests were deferred and %d found forged", got[gateway.Deferred], got[gateway.Forged])
		}
	})
}

func TestTheLongestRenewalIsNotTakenForAReport(t *testing.T) {
	rules, err := plan.NewRules(49_700, 49_300, 49_900, 0)
	if err != nil {
		t.Fatal(err)
	}
	const most = checkin.MaxWatts
	curve := plan.Curve{Watts: most, Rules: rules}
	longest := checkin.Request{
		Number: checkin.NewNumber(1<<31, 1<<31), Nonce: 1, Offer: most, Version: checkin.MaxVersion - 1, Curve: curve, Holding: curve,
		Left: 1000 * time.Hour, Calm: time.Hour, HeldFor: time.Hour, Horizon: checkin.MaxHorizon,
		Fallback:  checkin.FallbackState{Limit: most, Held: most},
		Status:    checkin.Status{Reason: checkin.Idle, Program: strings.Repeat("p", 64)},
		Telemetry: checkin.Telemetry{Given: true, Widened: checkin.MaxTime, Test: checkin.MaxTime, Draw: most, Delivered: most, Side: plan.High},
	}
	withGateway(t, func(p *bench) {
		p.commit.Store(int64(time.Second))
		p.send(sealed(home, report(1)), there)
		time.Sleep(storm.MinResendDelay)
		p.send(sealedFor(wellNode, home, longest).again(), there)
		time.Sleep(3 * time.Second)
		if got := p.Stats(); got[gateway.Deferred] != 0 || got[gateway.Answered] != 2 {
			t.Errorf("%d requests were deferred and %d answered", got[gateway.Deferred], got[gateway.Answered])
		}
	})
}

// One home's reports can keep a gateway late for good, if its shard is far away (N260).
func TestALateGatewayServesTheResendOfARenewal(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.commit.Store(int64(time.Second))
		p.send(sealed(home, report(1)), there)
		time.Sleep(storm.MinResendDelay)
		p.send(sealedFor(wellNode, home, checkin.Request{Number: 2, Version: 1, Left: time.Minute}).again(), there)
		time.Sleep(3 * time.Second)
		if got := p.Stats(); got[gateway.Deferred] != 0 || got[gateway.Answered] != 2 {
			t.Errorf("%d requests were deferred and %d answered", got[gateway.Deferred], got[gateway.Answered])
		}
	})
}

func TestAResendThatCrossesItsReplyIsNotAnswered(t *testing.T) {
	withGateway(t, func(p *bench) {
		r := sealed(home, report(1))
		p.send(r, there)
		<-p.out
		p.send(r.again(), there)
		p.expect(r, 0)
		time.Sleep(storm.CrossingWait)
		p.send(r.again().again(), there)
		p.expect(r, 1)
	})
}

func TestABatcherIsBounded(t *testing.T) {
	withGateway(t, func(p *bench) {
		const devices = 3 * topology.ShardSize
		p.commit.Store(int64(time.Minute))
		for i := range checkin.DeviceID(devices) {
			p.send(sealed(home^(i+1), checkin.Request{Number: 1}), there)
		}
		time.Sleep(time.Second)
		if held := devices - p.Stats()[gateway.Overflow]; held < 2*topology.ShardSize || held > 2*topology.ShardSize+2*storm.MaxBatch {
			t.Errorf("the batcher holds %d requests", held)
		}
	})
}

// crowd sends a report from each of so many strangers, whom the shard refuses.
func (p *bench) crowd(devices int) {
	for i := range checkin.DeviceID(devices) {
		p.send(sealed(home^(i+1), report(1)), there)
	}
}

func TestALateRequestOvertakesABacklog(t *testing.T) {
	withGateway(t, func(p *bench) {
		const commit, backlog = time.Second, 4 * storm.MaxBatch
		p.commit.Store(int64(commit))
		p.crowd(backlog)
		time.Sleep(commit / 2)
		if took := p.took(report(1)); took > 2*commit {
			t.Errorf("it waited for %v, which is longer than the batch in flight and its own", took)
		}
		time.Sleep(5 * commit)
		p.counted(gateway.Refused, backlog)
	})
}

func TestAnAcknowledgementWaitsForReportsUnlessTheShardWantsIt(t *testing.T) {
	const commit = time.Second
	for name, c := range map[string]struct {
		offer unit.Watts
		waits bool
	}{"the same curve": {0, true}, "a new curve": {1000, false}} {
		withGateway(t, func(p *bench) {
			first := sealed(home, checkin.Request{Number: 1})
			p.send(first, there)
			held := p.expect(first, 1).Plan
			q := report(2)
			q.Version, q.Left, q.Offer = held.Version, held.Lease, c.offer
			r := sealed(home, q)
			p.send(r, there)
			fresh := p.expect(r, 1)
			if !fresh.Confirm || (fresh.Plan.Curve == held.Curve) != c.waits {
				t.Fatalf("%s: the report's reply is %+v", name, fresh)
			}
			p.commit.Store(int64(commit))
			p.crowd(4 * storm.MaxBatch)
			if took := p.took(checkin.Request{Number: 3, AckOnly: true, Version: fresh.Plan.Version}); took > 3*commit != c.waits {
				t.Errorf("%s: the acknowledgement took %v", name, took)
			}
		})
	}
}

func TestARequestThatWaitsOutItsLifeIsDroppedAndItsResendServed(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.commit.Store(int64(plan.RequestLife + time.Second))
		p.crowd(1)
		time.Sleep(time.Second / 2)
		p.commit.Store(0)
		r := sealed(home, report(1))
		p.send(r, there)
		time.Sleep(plan.RequestLife + time.Second)
		p.expect(r, 0)
		p.counted(gateway.Unheard, 1)

		p.send(r.again(), there)
		p.expect(r, 1)
	})
}
