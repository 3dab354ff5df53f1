package host

import (
	"encoding/binary"
	"slices"

	"prearm/internal/seal"
	"prearm/internal/udp"
)

// A CoAP token holds the device's place in its lane, in four bytes. Homes share a
// socket, so a fifth stands for the home's public port: a reply comes back with
// the token of the copy that it answers.
const (
	tokenSize = 5
	// portOffset is that byte's place in a datagram, after CoAP's header of four.
	portOffset = 4 + tokenSize - 1
)

// seal turns the lane's request into the site's open one.
func (l *lane) seal(s *site) {
	l.record.Sent(l.now, s.index, &l.request)
	keys := s.device.Keys()
	if s.up == (seal.Key{}) || s.generation != keys.Generation {
		s.up, s.down, s.generation = seal.Expand(keys.Up), seal.Expand(keys.Down), keys.Generation
	}
	l.body = l.request.Append(l.body[:0])
	l.sealed, s.iv = seal.AppendRequest(l.sealed[:0], seal.Sender{Device: s.id, Generation: keys.Generation}, s.up, l.body)

	s.messageID++
	x := seal.Exchange{MessageID: s.messageID, TokenSize: tokenSize}
	binary.BigEndian.PutUint32(x.Token[:], uint32(s.index))
	s.packet = seal.AppendPost(s.packet[:0], x, l.sealed)
}

// transmit puts the site's open request on the network.
func (l *lane) transmit(s *site, door int) {
	s.door = door
	times := 1
	if s.chatty {
		times = l.host.config.Scenario.Fleet.Chatty.Factor
	}
	s.packet[portOffset] = l.network.port(&s.line, l.now)
	for range times {
		for range l.network.copies(&s.line, toCluster, l.now) {
			way := l.network.oneWay(&s.line)
			f := flight{lands: l.now.Add(way), way: way, data: s.packet, site: int32(s.index), door: int16(door)}
			if way > 0 && !l.cut[s.region] {
				l.launch(f)
			} else {
				l.depart(f)
			}
		}
	}
}

// arrive puts a datagram from the socket on the network to its device.
func (l *lane) arrive(p udp.Packet) {
	l.stats.Received++
	x, sealed, err := seal.ParseAck(p.Data)
	i := int(binary.BigEndian.Uint32(x.Token[:]))
	if err != nil || x.TokenSize != tokenSize || i >= len(l.sites) || x.MessageID != l.sites[i].messageID {
		return // the device has forgotten how to open it
	}
	s := &l.sites[i]
	door := slices.Index(s.doors, p.Addr)
	if door < 0 {
		door = s.door // a node with several addresses may answer from another
	}
	lands := l.now.Add(s.wayBack)
	for range l.network.copies(&s.line, toHome, lands) {
		f := flight{lands: lands, reached: l.now, data: sealed, site: int32(i), door: int16(door), port: x.Token[tokenSize-1], inbound: true}
		if s.wayBack > 0 {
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
		switch {
		case !ok:
			return n
		case f.inbound:
			l.deliver(f)
		default:
			l.depart(f)
		}
	}
	return burst
}

// depart queues a datagram for the socket.
func (l *lane) depart(f flight) {
	s := &l.sites[f.site]
	if l.cut[s.region] {
		return
	}
	if l.network.gap > 0 && !f.queued {
		if f.lands, f.queued = l.network.turn(l.now), true; f.lands > l.now {
			l.launch(f)
			return
		}
	}
	s.wayBack = f.way
	if len(l.out) == cap(l.out) {
		l.sendQueued()
	}
	l.out = l.out[:len(l.out)+1]
	p := &l.out[len(l.out)-1]
	p.Data, p.Addr = append(p.Data[:0], f.data...), s.doors[int(f.door)%len(s.doors)]
}

func (l *lane) sendQueued() {
	if len(l.out) > 0 {
		l.conn.Send(l.out)
		l.stats.Sent += uint64(len(l.out))
		l.out = l.out[:0]
	}
}

// deliver hands a sealed reply to its device.
func (l *lane) deliver(f flight) {
	s := &l.sites[f.site]
	if s.booted == 0 || l.cut[s.region] || s.down == (seal.Key{}) {
		return
	}
	if f.port != l.network.port(&s.line, l.now) {
		return // the home's router no longer has that port
	}
	body, err := seal.OpenReply(l.body[:0], s.down, s.iv, f.data)
	if err != nil || l.reply.Decode(body) != nil {
		return
	}
	l.body = body
	if l.reply.Saved != s.told.saved {
		s.told.saved = l.reply.Saved
		l.record.Said(l.now, s.index, l.now.Sub(f.reached))
	}
	l.record.Got(l.now, s.index, &l.reply)
	if s.liar != nil {
		s.liar.Hear(utc(l.now), &l.reply)
	}

	before, _ := s.device.Plan()
	s.device.Receive(s.clock(l.now), int(f.door), &l.reply)
	if doors := l.reply.Doors; doors != nil && len(l.host.config.Doors) == 0 {
		if addrs, err := l.host.directory.resolve(doors.UDP); err == nil {
			s.doors = addrs
		}
	}
	if held, _ := s.device.Plan(); held.Version != before.Version && s.liar == nil {
		l.record.Holds(l.now, s.index, held.Version, held.Curve)
		count(&l.stats.Planned, &s.told.planned, true)
	}
	l.serve(s)
}
