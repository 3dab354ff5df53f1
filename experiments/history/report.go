package main

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/sim/host"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const (
	// past is where the numbers of these reports begin. The patch knows it.
	past = 1 << 20
	// perSocket devices' replies fit a socket's buffer.
	perSocket = 4000
	resend    = 3 * time.Second
)

// report has every device report every event, as many to a request as fit.
func report(devices []api.Credential, crossings []time.Time, secret seal.Secret) {
	gateways := must(host.Resolve(devices[0].Gateways))
	sockets := map[int]udp.Conn{}
	// The first request has no reports, and only learns each device's era.
	eras := make([]checkin.Era, len(devices))
	for first := -checkin.MaxReports; first < len(crossings); first += checkin.MaxReports {
		// The boot count is zero, so a simulated device's requests are all newer.
		q := checkin.Request{Number: checkin.NewNumber(0, uint32(first+checkin.MaxReports+1)), AckOnly: true}
		for i, crossing := range crossings[max(first, 0):min(first+checkin.MaxReports, len(crossings))] {
			q.Reports = append(q.Reports, checkin.Report{Number: checkin.ReportNumber(past + first + i), Crossing: unit.FromTime(crossing)})
		}
		var all sync.WaitGroup
		for i, some := range slices.Collect(slices.Chunk(devices, perSocket)) {
			if sockets[i] == nil {
				sockets[i] = must(udp.Listen("127.0.0.1:0"))
			}
			conn := sockets[i]
			all.Go(func() { exchange(conn, gateways, some, eras[i*perSocket:], q, secret) })
		}
		all.Wait()
		time.Sleep(200 * time.Millisecond) // a gateway limits each device to five requests a second
	}
}

// exchange returns once each of the devices has had a reply, and notes the era of each.
func exchange(conn udp.Conn, gateways []netip.AddrPort, devices []api.Credential, eras []checkin.Era, q checkin.Request, secret seal.Secret) {
	keyring := seal.NewKeyring(secret)
	q.Reports = slices.Clone(q.Reports)
	open := map[uint16]udp.Packet{}
	keys, ivs := make([]seal.Key, len(devices)), make([]seal.IV, len(devices))
	for i, d := range devices {
		for j := range q.Reports {
			q.Reports[j].Dating.Era = eras[i]
			deliver(&q.Reports[j], d.Rating/2+unit.Watts((i*31+j*17)%500))
		}
		from := seal.Sender{Device: d.ID, Epoch: secret.Epoch}
		key, _ := keyring.Key(from)
		keys[i] = seal.Expand(key)
		ivs[i] = seal.NewIV(0)
		sealed := seal.AppendRequest(nil, from, keys[i], ivs[i], q.Append(nil))
		x := seal.Exchange{MessageID: uint16(i), TokenSize: 8}
		binary.BigEndian.PutUint64(x.Token[:], uint64(q.Number))
		open[x.MessageID] = udp.Packet{Data: seal.AppendPost(nil, x, sealed), Addr: gateways[i%len(gateways)]}
	}
	in := udp.NewBatch(128, seal.MaxDatagram)
	for len(open) > 0 {
		var out []udp.Packet
		for _, p := range open {
			out = append(out, p)
		}
		for some := range slices.Chunk(out, 128) {
			conn.Send(some)
			time.Sleep(10 * time.Millisecond)
		}
		for again := time.Now().Add(resend); len(open) > 0 && time.Now().Before(again); {
			for _, p := range in[:must(conn.Receive(in, 100*time.Millisecond))] {
				if x, sealed, err := seal.ParseAck(p.Data); err == nil && binary.BigEndian.Uint64(x.Token[:]) == uint64(q.Number) {
					var reply checkin.Reply
					i := x.MessageID
					if body, err := seal.OpenReply(nil, keys[i], ivs[i].Request(), sealed); err == nil && reply.Decode(body) == nil {
						eras[i] = reply.Era
					}
					delete(open, i)
				}
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// deliver fills in a report of a full response.
func deliver(r *checkin.Report, w unit.Watts) {
	const rise = 300 * time.Millisecond
	r.Version, r.Curve, r.Baseline = plan.Version(r.Number), plan.Curve{Watts: w}, w
	r.ToFull, r.Duration, r.Energy = rise, dip, w.For(dip)
	r.Power = []checkin.Breakpoint{{After: rise / 2}, {After: rise, Watts: w}, {After: dip - time.Second, Watts: w - 20}, {After: dip, Watts: w}}
}
