package gateway_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sys/clock"

	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
	"prearm/internal/node/gateway"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
)

var nextSecret = seal.Secret{Epoch: 2, Value: [32]byte{2}}

// answers lets a calm beat pass, and returns the payloads that the gateway has sent.
func (p *bench) answers() (payloads [][]byte) {
	time.Sleep(shard.CommitInterval + 40*time.Millisecond)
	for synctest.Wait(); len(p.out) > 0; synctest.Wait() {
		_, payload, err := seal.ParseAck((<-p.out).Data)
		if err != nil {
			p.t.Fatal(err)
		}
		payloads = append(payloads, payload)
	}
	return payloads
}

func newClient(id checkin.DeviceID, key handshake.DeviceKey, kept handshake.Kept) *handshake.Client {
	config := &handshake.Config{Device: id, Key: key, Authority: cluster.Authority.Public(), Gateways: []*directory.Node{{}}}
	return handshake.NewClient(config, kept)
}

// checkIn returns how many messages the client sent, and whether it got a reply.
func (p *bench) checkIn(c *handshake.Client, q checkin.Request) (messages int, replied bool) {
	_, replied = handshaketest.CheckIn(c, q, func(message []byte) []byte {
		messages++
		p.send(request{sealed: message}, there)
		if answers := p.answers(); len(answers) == 1 {
			return answers[0]
		}
		return nil
	})
	return messages, replied
}

func renewal(number checkin.Number) checkin.Request {
	return checkin.Request{Number: number, Version: 1, Left: time.Minute}
}

func TestOnlyTheEnrolledKeyGetsIn(t *testing.T) {
	withGateway(t, func(p *bench) {
		if _, replied := p.checkIn(newClient(home, handshaketest.DeviceKey("thief"), handshake.Kept{}), renewal(1)); replied {
			t.Error("another key got a reply")
		}
		for _, id := range []checkin.DeviceID{home + 1, 2<<48 | 1} {
			p.checkIn(newClient(id, ownKey, handshake.Kept{}), renewal(1))
		}
		p.counted(gateway.Refused, 2)
		if messages, replied := p.checkIn(newClient(home, ownKey, handshake.Kept{}), renewal(1)); !replied || messages != 3 {
			t.Errorf("a new device sent %d messages, want two hellos and its request; replied: %v", messages, replied)
		}
	})
}

func TestAKeyIsRenewedOnlyInCalm(t *testing.T) {
	withGateway(t, func(p *bench) {
		c := newClient(home, ownKey, handshake.Kept{Directory: cluster.Directory, Key: cluster.Key(home)})
		p.hold(cluster.Secret, nextSecret)
		frozen, reporting := renewal(1), renewal(2)
		frozen.Frozen = true
		reporting.Reports = []checkin.Report{{Number: 1}}
		for _, q := range []checkin.Request{frozen, reporting, {Number: 3, AckOnly: true}, renewal(4)} {
			if messages, replied := p.checkIn(c, q); !replied || messages != 1 {
				t.Errorf("in a dip or a storm, request %d took %d messages; replied: %v", q.Number, messages, replied)
			}
		}
		time.Sleep(5 * time.Second)
		if _, replied := p.checkIn(c, renewal(5)); !replied || c.Kept().Key.Epoch != nextSecret.Epoch {
			t.Errorf("in calm it is left with a key of epoch %d; replied: %v", c.Kept().Key.Epoch, replied)
		}
	})
}

func TestADestroyedSecretShutsOutAThiefAndNotTheDevice(t *testing.T) {
	withGateway(t, func(p *bench) {
		stolen := handshake.Kept{Directory: cluster.Directory, Key: cluster.Key(home)}
		p.hold(nextSecret)
		if _, replied := p.checkIn(newClient(home, handshaketest.DeviceKey("thief"), stolen), renewal(1<<40)); replied {
			t.Error("a key of the old epoch got a reply, or a new key")
		}
		if _, replied := p.checkIn(newClient(home, ownKey, stolen), renewal(1)); !replied {
			t.Error("the device was not let back in")
		}
		p.counted(gateway.Expired, 2)
	})
}

func TestAGatewayWithoutASecretSendsNobodyIntoAHandshake(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.hold()
		r := sealed(home, renewal(1))
		p.send(r, there)
		p.expect(r, 0)
	})
}

func TestReplaysDrawNoMoreThanTheyCarry(t *testing.T) {
	first := sealed(home, checkin.Request{Number: 1, Offer: 900})
	outdated := sealed(home, checkin.Request{Nonce: 7})
	expired := request{sealed: seal.AppendRequest(nil, seal.Sender{Device: home, Epoch: 99}, first.key, first.iv, nil)}
	hello := handshake.Hello{Device: home}
	current := handshake.Hello{Device: home, Serial: cluster.Directory.Serial}
	for name, c := range map[string]struct {
		request
		most int // answers, of 50 replays
	}{
		"a first attempt":      {first, 0},
		"a resend":             {first.again(), 3},
		"an outdated request":  {outdated, 50},
		"an expired key":       {expired, 50},
		"a hello, for a piece": {request{sealed: hello.Append(nil)}, 50},
		"a hello, for a key":   {request{sealed: current.Append(nil)}, 50},
	} {
		withGateway(t, func(p *bench) {
			p.send(first, there)
			p.expect(first, 1)
			time.Sleep(storm.CrossingWait)
			for port := range uint16(50) {
				p.send(c.request, netip.AddrPortFrom(other.Addr(), port))
			}
			answers := p.answers()
			if len(answers) != c.most {
				t.Errorf("%s was answered %d times, want %d", name, len(answers), c.most)
			}
			for _, answer := range answers {
				if len(answer) > len(c.sealed) {
					t.Fatalf("%s of %d bytes drew %d", name, len(c.sealed), len(answer))
				}
			}
		})
	}
}

func TestAReplayerCannotStopAResendFromAnotherPort(t *testing.T) {
	withGateway(t, func(p *bench) {
		r := sealed(home, checkin.Request{Number: 1, Offer: 900, Reports: []checkin.Report{{Number: 1}}})
		p.send(r, there)
		p.expect(r, 1)
		for port := range uint16(5) {
			for forged := range uint16(50) {
				p.send(r, netip.AddrPortFrom(there.Addr(), 2000+forged))
			}
			p.answers()
			r = r.again()
			p.send(r, netip.AddrPortFrom(there.Addr(), port))
			if a := p.expect(r, 1); a.Saved != 1 {
				t.Errorf("resend %d got %+v", port+1, a)
			}
		}
		next := sealed(home, checkin.Request{Number: 2})
		p.send(next, there)
		p.expect(next, 1)
	})
}

func TestAnswersThatAnyoneCanDrawAreBounded(t *testing.T) {
	withGateway(t, func(p *bench) {
		hello := handshake.Hello{Device: home}
		for sent := range 10_000 { // nobody empties the socket
			p.send(request{sealed: hello.Append(nil)}, other)
			if sent%100 == 99 {
				time.Sleep(30 * time.Millisecond)
			}
		}
		r := sealed(home, checkin.Request{Number: 1, Reports: []checkin.Report{{Number: 1}}})
		p.send(r, there)
		time.Sleep(time.Second)
		p.with(func() {
			if saved, dropped := p.shard.Summary().Reports, p.Stats()[gateway.Overflow]; saved != 1 || dropped < 5000 {
				t.Errorf("%d reports were saved, and %d hellos dropped", saved, dropped)
			}
		})
		for len(p.answers()) > 0 {
			continue
		}
	})
}

func TestAFloodOfHellosStopsNoRenewalOfAKey(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.lookUp.Store(int64(100 * time.Millisecond)) // so 1,280 hellos a second are served
		flood, stop := context.WithCancel(p.t.Context())
		var flooding sync.WaitGroup
		flooding.Go(func() {
			hello := (&handshake.Hello{Device: home + 1, Serial: cluster.Directory.Serial}).Append(nil)
			for clock.Sleep(flood, 100*time.Microsecond) {
				p.send(request{sealed: hello}, other)
			}
		})
		defer flooding.Wait()
		defer stop()
		time.Sleep(time.Second)

		c := newClient(home, ownKey, handshake.Kept{Directory: cluster.Directory, Key: cluster.Key(home)})
		p.hold(cluster.Secret, nextSecret)
		p.checkIn(c, renewal(1))
		if p.Stats()[gateway.Overflow] == 0 || c.Kept().Key.Epoch != nextSecret.Epoch {
			t.Errorf("the home's key is of epoch %d, and %d hellos overflowed", c.Kept().Key.Epoch, p.Stats()[gateway.Overflow])
		}
	})
}

func TestOnlyAHomeThatGoesOnCountingIsTakenForImpersonated(t *testing.T) {
	number := checkin.NewNumber
	for name, c := range map[string]struct {
		leap, then checkin.Number
		want       int
	}{
		"a forged boot":                {number(9, 1), number(1, 6), 1},
		"a forged leap within a boot":  {number(1, 500), number(1, 6), 1},
		"a reboot, and a replay":       {number(2, 1), number(1, 5), 0},
		"a reboot, and an old disk":    {number(2, 4), number(2, 1), 0},
		"a lost request that turns up": {number(1, 7), number(1, 6), 0},
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(p *bench) {
				p.send(sealed(home, renewal(number(1, 5))), there)
				p.answers()
				p.send(sealed(home, renewal(c.leap)), other)
				p.answers()
				p.send(sealed(home, renewal(c.then)), there)
				p.answers()
				if got := p.Homes(); got.Impersonated != c.want || len(got.Lowest) != c.want || c.want > 0 && (got.Impersonator != other || got.Lowest[0] != home) {
					t.Errorf("the gateway has noticed %+v", got)
				}
			})
		})
	}
}
