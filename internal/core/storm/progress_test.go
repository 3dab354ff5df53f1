package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

// play has some of a node's homes report at once, and answers them at a steady rate. It returns the delay that each of the last hundred is told.
func play(p *Progress, n Node, reporting int, length time.Duration, now unit.Instant) (told time.Duration) {
	for range reporting {
		p.Queued(&n, now)
	}
	p.Carried(int(packetsPerRequest * float64(reporting)))
	for range reporting / 100 {
		p.Carried(100)
		now = now.Add(length * 100 / time.Duration(reporting))
		p.Answered(&n, Answers{Reports: 100, Unrepeated: 100}, now)
		told = p.AckDelay(&n, now)
	}
	return told
}

func TestTheLastAcknowledgementsDelayFollowsTheTrueRate(t *testing.T) {
	for _, measured := range []PacketRate{200_000, 400_000} {
		n := Node{Machine: Machine{Packets: measured, Cores: 4}, Homes: 150_000, Mean: 150_000}
		var p Progress
		for storm, length := range []time.Duration{2 * time.Second, time.Second, 3 * time.Second} {
			want := length + ackMargin // acknowledgements take as many packets as reports
			if got := play(&p, n, 150_000, length, unit.Instant(time.Duration(1+storm)*time.Minute)); (got - want).Abs() > want/20 {
				t.Errorf("at a measured %d, reports that took %v gave a delay of %v, want %v", measured, length, got, want)
			}
		}
	}
}

func TestAStormsSlowStartLengthensNoDelay(t *testing.T) {
	n := Node{Machine: Machine{Cores: 4}, Homes: 48_000, Mean: 48_000}
	var p Progress
	now := unit.Instant(time.Minute)
	for range 48_000 {
		p.Queued(&n, now)
	}
	now = now.Add(200 * time.Millisecond)
	p.Answered(&n, Answers{Reports: 100, Unrepeated: 100}, now)
	if got := p.AckDelay(&n, now); got != n.ResendDelay(0) {
		t.Errorf("the first homes would wait %v for a gateway that may die, and not %v", got, n.ResendDelay(0))
	}
}

// With waits of 4 s, a home whose first gateways were dead let a lease of 24 s end.
func TestAStormThatWasHeldUpNamesNoDelayThatAShortLeaseCannotAfford(t *testing.T) {
	n := Node{Machine: Machine{Cores: 1}, Homes: 20_000, Mean: 20_000}
	told := play(new(Progress), n, 20_000, 4*time.Second, unit.Instant(time.Minute))
	if short, usual := n.WithinLease(told, 24*time.Second), n.WithinLease(told, 2*time.Minute); told < 3*time.Second || short != 2*time.Second || usual != told {
		t.Errorf("%v becomes %v under a short lease, and %v under the usual one", told, short, usual)
	}
}

func TestAWaitForALeaderIsNotTakenForAStormsPace(t *testing.T) {
	n := Node{Machine: Machine{Cores: 1}, Homes: 64, Mean: 64}
	var p Progress
	now := unit.Instant(time.Minute)
	for range 64 {
		p.Queued(&n, now)
	}
	p.Carried(64)
	now = now.Add(4 * time.Second)
	for range 8 {
		p.Carried(8)
		now = now.Add(5 * time.Millisecond)
		p.Answered(&n, Answers{Reports: 8, Unrepeated: 8}, now)
		if got := p.AckDelay(&n, now); got > time.Second {
			t.Fatalf("a home that loses its acknowledgement would wait %v for an idle gateway", got)
		}
	}
}

func TestTheFirstAcknowledgementsOfALongStormWaitForItsEnd(t *testing.T) {
	n, now := even(143_000, 4, 300_000), unit.Instant(time.Minute)
	var p Progress
	for range 100_000 {
		p.Queued(&n, now)
	}
	now = now.Add(1200 * time.Millisecond)
	p.Answered(&n, Answers{Reports: 20_000}, now)
	p.Carried(140_000)
	// 140,000 of its 630,000 packets have taken 1.2 s, which is half of the rate that calm foretold.
	if got := p.AckDelay(&n, now); got < 4200*time.Millisecond || got > 5*time.Second {
		t.Errorf("they wait %v, and the reports %v", got, n.ResendDelay(0))
	}
	// Copies that have taken the link show that it is quicker than the answers make it seem.
	if p.Carried(140_000); p.AckDelay(&n, now) > 3*time.Second {
		t.Errorf("after as many copies they wait %v", p.AckDelay(&n, now))
	}
}
