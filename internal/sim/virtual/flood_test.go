package virtual

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
)

// A wiretap keeps the datagrams that devices send, and counts both ways.
type wiretap struct {
	mu             sync.Mutex
	requests       []udp.Packet
	packets, bytes int
}

func (w *wiretap) hear(p udp.Packet) {
	const headers = 28 // of IPv4 and UDP
	w.mu.Lock()
	defer w.mu.Unlock()
	w.packets, w.bytes = w.packets+1, w.bytes+headers+len(p.Data)
	if p.Addr.Addr() != homes && p.Addr.Addr() != attacker {
		w.requests = append(w.requests, udp.Packet{Data: bytes.Clone(p.Data), Addr: p.Addr})
	}
}

var attacker = netip.MustParseAddr("127.0.3.1")

// attack returns noise, a request with a bit changed, any old request, or one
// of the newest, which may still be in flight.
func (w *wiretap) attack(dice *rand.Rand) udp.Packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := len(w.requests)
	p := udp.Packet{Data: bytes.Clone(w.requests[dice.IntN(n)].Data), Addr: w.requests[dice.IntN(n)].Addr}
	switch dice.IntN(4) {
	case 0:
		for i := range p.Data {
			p.Data[i] = byte(dice.Uint32())
		}
	case 1:
		p.Data[dice.IntN(len(p.Data))] ^= 1 << dice.IntN(8)
	case 2:
		p.Data = w.requests[n-1-dice.IntN(min(n, 20))].Data
	}
	return p
}

// tap lets a new wiretap hear all that is not the attacker's.
func (d *datagrams) tap() *wiretap {
	w := new(wiretap)
	d.wiretap.Store(w)
	return w
}

func TestAFloodOfGarbageAndReplaysLapsesNoLease(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/flood.yaml")
	must(t, err)
	const listen, step = 4 * time.Second, 10 * time.Millisecond
	var calm, sent int
	o := play(t, s, powerLoss, func(o *operator) error {
		tap := o.udp.tap()
		time.Sleep(listen)
		tap.mu.Lock()
		calm = len(tap.requests)
		tap.mu.Unlock()

		socket, dice := o.udp.listen(netip.AddrPortFrom(attacker, 1), nil), rand.New(rand.NewPCG(s.Seed, 0))
		for began := time.Now(); time.Since(o.zero) < s.Duration; time.Sleep(step) {
			for ; sent < 10*calm*int(time.Since(began))/int(listen); sent++ {
				socket.Send([]udp.Packet{tap.attack(dice)})
			}
		}
		return socket.Close()
	})
	o.demandRecovery(t)
	o.demand(t, calm >= s.Devices() && sent > 50*calm, "%d packets, after %d in calm, are no flood", sent, calm)
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
	o.demand(t, o.Counts && len(o.Storms) == 1, "the reserve fell short, or there was no storm")
}

// Many homes pay for their link by the megabyte.
func TestADeviceUsesLittleData(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/flood.yaml")
	must(t, err)
	s.Name, s.Duration, s.Contract.Lease, s.Frequency.Points = "data", 100*time.Second, 2*time.Minute, s.Frequency.Points[:1]
	const settle, listen = 30 * time.Second, time.Minute
	var packets, size float64
	o := play(t, s, powerLoss, func(o *operator) error {
		time.Sleep(settle)
		tap := o.udp.tap()
		time.Sleep(listen)
		tap.mu.Lock()
		defer tap.mu.Unlock()
		days := float64(s.Devices()) * listen.Hours() / 24
		packets, size = float64(tap.packets)/days, float64(tap.bytes)/days
		return nil
	})
	t.Logf("a device's day: %.0f packets, %.0f bytes", packets, size)
	o.demand(t, 0.5e6 < size && size < 1.5e6, "a device uses %.0f bytes a day", size)
}
