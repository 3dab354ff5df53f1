package probe

import (
	"net/netip"
	"testing"
	"time"

	"prearm/internal/core/storm"
	"prearm/internal/sys/udp"
	"prearm/protocol/unit"
)

// measure plays a prober's first 40 s, in which each train measures the rate that is given for its number.
func measure(rate func(train int) storm.PacketRate) *Prober {
	p := &Prober{cfg: Config{
		Peers: func() []netip.AddrPort { return make([]netip.AddrPort, 1) },
		Homes: func() int { return 1000 },
		Busy:  func() bool { return false },
	}}
	for now := unit.Instant(0); now.Sub(0) < 40*time.Second; now = p.next {
		p.begin(now)
		p.note(rate(p.trains))
	}
	return p
}

func TestTrainsThatJoiningHomesSlowedAreSoonForgotten(t *testing.T) {
	for range 100 {
		p := measure(func(train int) storm.PacketRate {
			if train >= 2 && train <= 8 {
				return 4000
			}
			return 6000
		})
		if p.Machine().Packets != 6000 {
			t.Fatalf("a machine that carries 6,000 packets a second is still taken for one of %v", p.Machine().Packets)
		}
	}
}

func TestAMachineThatIsNeverSteadyIsNotMeasuredWithoutEnd(t *testing.T) {
	const most = 3*kept + 4 // the others are at least 10 s apart
	if p := measure(func(train int) storm.PacketRate { return storm.PacketRate(3000 + train%2*3000) }); p.trains > most {
		t.Errorf("it sent %d trains", p.trains)
	}
}

func TestANodeThatStartsAmongDipsGoesByItsMedianPeer(t *testing.T) {
	address := func(port int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port)) }
	rates := []storm.PacketRate{9000, 2000, 3000}
	p := &Prober{theirs: map[netip.AddrPort]storm.PacketRate{}, cfg: Config{
		Peers: func() []netip.AddrPort { return []netip.AddrPort{address(0), address(1), address(2)} },
		Homes: func() int { return 1000 },
		Busy:  func() bool { return true },
	}}
	p.begin(0)
	for _, ask := range p.out {
		peer := &Prober{peers: []netip.AddrPort{ask.Addr}}
		for range leastMeasured {
			peer.note(rates[ask.Addr.Port()])
		}
		peer.receive(ask, 0)
		p.receive(peer.out[0], 0)
	}
	if got := p.Machine().Packets; got != 3000 || p.train != nil {
		t.Errorf("it takes its rate for %d, with the train %v", got, p.train)
	}
}

func TestOneSlowTrainPacesNobody(t *testing.T) {
	var p Prober
	for _, rate := range []storm.PacketRate{1000, 6000, 5900} {
		if got := p.Machine(); got != (storm.Machine{}) {
			t.Errorf("after %d trains it goes by %+v", len(p.measured), got)
		}
		p.note(rate)
	}
	if got := p.Machine(); got != (storm.Machine{Packets: 6000}) {
		t.Errorf("got %+v, want the best rate and no range yet", got)
	}
}

// A new cluster has time for one train before its homes join, and enrolling them slows that one.
func TestOneSlowTrainIsNotLent(t *testing.T) {
	peers := make([]netip.AddrPort, 1)
	lender, borrower := Prober{peers: peers}, Prober{peers: peers, theirs: map[netip.AddrPort]storm.PacketRate{}}
	for _, train := range []struct{ rate, lent storm.PacketRate }{{1000, 0}, {6000, 0}, {5900, 6000}} {
		lender.note(train.rate)
		lender.ask(peers[0], 1, 0)
		borrower.receive(lender.out[len(lender.out)-1], 0)
		if got := borrower.Machine().Packets; got != train.lent {
			t.Errorf("after %d trains its peer goes by %d, want %d", len(lender.measured), got, train.lent)
		}
	}
}

// Such a node spread its homes' reports over 12 s, in storms that its link could carry in 5.
func TestAFewSlowTrainsDoNotOverruleThePeers(t *testing.T) {
	p := Prober{theirs: map[netip.AddrPort]storm.PacketRate{}}
	p.borrow(netip.AddrPort{}, 1750)
	for range kept {
		if got := p.Machine().Packets; got != 1750 {
			t.Errorf("after %d trains it goes by %d", len(p.measured), got)
		}
		p.note(560)
	}
	if got := p.Machine().Packets; got != 560 {
		t.Errorf("a machine that is always slow is taken for one of %d", got)
	}
}

// Peers echo only the addresses that they know, and a node that listens on every address has others.
func TestAProberSendsFromTheAddressThatItsPeersUse(t *testing.T) {
	peer := netip.MustParseAddrPort("127.0.0.2:7400")
	p := &Prober{peers: []netip.AddrPort{peer}}
	ask := make([]byte, packetSize)
	ask[0] = kindAsk
	p.receive(udp.Packet{Data: ask, Addr: peer, Local: 2}, 0)
	p.receive(udp.Packet{Data: ask, Addr: netip.MustParseAddrPort("127.0.0.9:7400"), Local: 3}, 0)
	if p.ask(peer, 1, 0); len(p.out) != 2 || p.out[0].Local != 2 || p.out[1].Local != 2 {
		t.Errorf("it sends %+v", p.out)
	}
}
