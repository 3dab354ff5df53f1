package host

import (
	"encoding/binary"
	"net/netip"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// A CoAP token holds the device's position in its lane, in four bytes. Homes share a socket, so a
// fifth byte stands for the home's public port. A reply carries the token of the copy that it answers,
// and is lost if that port has changed.
const tokenSize = 5

// seal records the request in l.request, and makes it the site's open request.
func (l *lane) seal(s *site) {
	l.record.Sent(l.now, s.index, &l.request)
	s.unposted = true
	s.client.Open(&l.request)
}

// transmit puts the next attempt at the site's open request on the network.
func (l *lane) transmit(s *site, gateway int) {
	l.sealed = s.client.Send(l.sealed[:0], gateway)
	l.post(s, gateway, l.sealed)
}

// post puts one of a site's messages on the network.
func (l *lane) post(s *site, gateway int, message []byte) {
	if handshake.IsHello(message) {
		l.stats.Hellos++
	}
	s.gateway = gateway
	s.messageID++
	x := seal.Exchange{MessageID: s.messageID, TokenSize: tokenSize}
	binary.BigEndian.PutUint32(x.Token[:], uint32(s.index))
	x.Token[tokenSize-1] = l.network.port(&s.line, l.now)
	l.packet = seal.AppendPost(l.packet[:0], x, message)
	times := 1
	if s.chatty {
		times = l.host.config.Scenario.Fleet.Chatty.Factor
	}
	l.recordPosts(s, times)
	for range times {
		for range l.network.copies(&s.line, toCluster, l.now) {
			way := l.network.oneWay(&s.line)
			f := flight{lands: l.now.Add(way), way: way, data: l.packet, site: int32(s.index), gateway: int16(gateway)}
			if way > 0 && !l.loses(s, scenario.Requests) {
				l.launch(f)
			} else {
				l.depart(f)
			}
		}
	}
}

// recordPosts records the packets that leave a home, but for the one that a Sent record stands for.
func (l *lane) recordPosts(s *site, packets int) {
	if s.unposted {
		s.unposted = false
		packets--
	}
	if packets > 0 {
		l.record.Extra(l.now, s.index, packets, 0)
	}
}

// An arrival is a datagram that has reached the socket.
type arrival struct {
	site   *site
	port   uint8
	from   netip.AddrPort
	sealed []byte
}

// arriveAll puts datagrams from the socket on the network to their devices.
func (l *lane) arriveAll(packets []udp.Packet) {
	l.arrivals = l.arrivals[:0]
	for _, p := range packets {
		l.stats.Received++
		x, sealed, err := seal.ParseAck(p.Data)
		if i := int(binary.BigEndian.Uint32(x.Token[:])); err == nil && x.TokenSize == tokenSize && i < len(l.sites) {
			l.arrivals = append(l.arrivals, arrival{&l.sites[i], x.Token[tokenSize-1], p.Addr, sealed})
		}
	}
	for i, a := range l.arrivals {
		if l.network.RTT == 0 {
			warm(i, len(l.arrivals), func(i int) *site { return l.arrivals[i].site })
		} else if i+4 < len(l.arrivals) {
			l.arrivals[i+4].site.prefetchLine()
		}
		l.arrive(a)
	}
}

func (l *lane) arrive(a arrival) {
	s := a.site
	gateway := l.gatewayAt(s, a.from)
	lands := l.now.Add(s.replyDelay)
	for range l.network.copies(&s.line, toHome, lands) {
		f := flight{lands: lands, reached: l.now, data: a.sealed, site: int32(s.index), gateway: int16(gateway), port: a.port, inbound: true}
		if s.replyDelay > 0 {
			l.launch(f)
		} else {
			l.deliver(f)
		}
	}
}

func (l *lane) launch(f flight) {
	if !l.network.launch(f) {
		l.stats.Shed++
	}
}

// land takes a burst of datagrams off the network, and returns how many.
func (l *lane) land() int {
	for n := range burst {
		f, ok := l.network.land(l.now)
		if !ok {
			return n
		}
		l.noteQueued(f.lands)
		l.warmFlight(l.network.next(l.now))
		if f.inbound {
			siteReferents.Fetch(&l.sites[f.site])
			l.deliver(f)
		} else {
			l.depart(f)
		}
	}
	return burst
}

// depart queues a datagram for the socket.
func (l *lane) depart(f flight) {
	s := &l.sites[f.site]
	if l.loses(s, scenario.Requests) {
		return
	}
	if l.network.gap > 0 && !f.queued {
		f.lands = l.network.turn(l.now)
		f.queued = true
		if f.lands > l.now {
			l.launch(f)
			return
		}
	}
	s.replyDelay = f.way
	if len(l.out) == cap(l.out) {
		l.sendQueued()
	}
	l.out = l.out[:len(l.out)+1]
	p := &l.out[len(l.out)-1]
	p.Data, p.Addr = append(p.Data[:0], f.data...), l.address(s, int(f.gateway))
}

func (l *lane) sendQueued() {
	if len(l.out) > 0 {
		l.conn.Send(l.out)
		l.stats.Sent += uint64(len(l.out))
		l.out = l.out[:0]
	}
}

// deliver hands a gateway's message to its device.
func (l *lane) deliver(f flight) {
	s := &l.sites[f.site]
	if s.booted == 0 || l.loses(s, scenario.Replies) {
		return
	}
	if f.port != l.network.port(&s.line, l.now) {
		return // the home's router no longer has that port
	}
	result := s.client.Receive(f.data, int(f.gateway), &l.reply)
	if result.Send != nil {
		l.post(s, int(f.gateway), result.Send)
	}
	if result.Changed {
		l.noteKey(s)
		s.device.NoteDirectory(s.clock(l.now), s.client.Kept().LastTheft())
	}
	if result.Theft {
		s.device.NoteTheft(s.clock(l.now), int(f.gateway))
	}
	if result.Changed {
		l.serve(s)
	}
	if result.Late {
		s.device.NoteLateReply(s.clock(l.now))
	}
	if result.Reminded {
		s.device.NoteReminder(s.clock(l.now), int(f.gateway))
		l.serve(s)
	}
	if !result.Replied {
		l.record.Extra(l.now, s.index, 0, 1)
		return
	}
	count(&l.joining, &s.joining, false)
	if s.client.Protocol() > checkin.FirstProtocol {
		l.stats.Newer++
	}
	if l.reply.Saved != s.told.saved {
		s.told.saved = l.reply.Saved
		l.record.Said(l.now, s.index, l.now.Sub(f.reached))
	}
	l.record.Got(l.now, s.index, &l.reply)
	if s.liar != nil {
		s.liar.Hear(utc(l.now), &l.reply)
	}

	before, _ := s.device.Plan()
	continuous, _ := s.device.ContinuousLease()
	s.device.Receive(s.clock(l.now), int(f.gateway), &l.reply)
	s.device.Avoid(result.Avoid)
	if result.Redirected {
		s.device.Prefer(result.Preferred)
	}
	if held, _ := s.device.Plan(); held.Version != before.Version && s.liar == nil {
		l.record.Holds(l.now, s.index, held.Version, held.Curve)
		count(&l.stats.Planned, &s.told.planned, true)
		if s.home.Managed() {
			l.advance(s) // its owner's wish gives way before the plan is acknowledged
		}
	}
	if version, _ := s.device.ContinuousLease(); version != continuous && s.liar == nil {
		l.advance(s)
	} else if s.home.ServesContinuous() && s.liar == nil {
		l.noteContinuous(s)
	}
	l.serve(s)
}
