package continuous

import (
	"prearm/internal/core/piecewise"
	"prearm/internal/core/room"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Stream appends the ledger to a snapshot, and passes that through drain after each home.
func (l *Ledger) Stream(b []byte, drain func([]byte) []byte) []byte {
	if b = wire.Uint(b, l.epoch); l.epoch == 0 {
		return b
	}
	b = wire.Uint(wire.Int(wire.Uint(l.account.Append(b), l.lastTheft), l.doubtUntil), len(l.homes))
	for i := range l.homes {
		b = drain(l.homes[i].append(b))
	}
	return b
}

// Size returns about how many bytes that takes.
func (l *Ledger) Size() int { return 64 * l.heard }

// Read reads what [Ledger.Stream] wrote, for a shard with so many members.
func (l *Ledger) Read(from *piecewise.Reader, members int) {
	from.Next(func(r *wire.Reader) {
		if *l = (Ledger{epoch: r.Uint()}); l.epoch != 0 {
			l.account, l.lastTheft, l.doubtUntil = room.ReadAccount(r), r.Uint(), unit.Instant(r.Int())
			l.homes = make([]home, r.UpTo(uint64(members)))
		}
	})
	for i := range l.homes {
		from.Next(func(r *wire.Reader) { l.homes[i] = readHome(r) })
		l.count(&l.homes[i], +1)
	}
}

func (h *home) append(b []byte) []byte {
	if b = wire.Uint(b, h.heardUntil/tick); h.heardUntil == 0 {
		return b
	}
	b = wire.Uint(wire.Uint(wire.Uint(h.sent.append(h.held.append(b)), h.sureUntil/tick), h.offer), h.reach)
	return wire.Flags(wire.Uint(wire.Uint(wire.Uint(b, h.room), h.coming), h.clearedBy/tick), h.confirm, h.lacks)
}

func readHome(r *wire.Reader) (h home) {
	if h.heardUntil = readTicks(r); h.heardUntil != 0 {
		h.held, h.sent, h.sureUntil = readGrant(r), readGrant(r), readTicks(r)
		h.offer, h.reach, h.room, h.coming = readWatts(r), readWatts(r), readWatts(r), readWatts(r)
		h.clearedBy = readTicks(r)
		r.Flags(&h.confirm, &h.lacks)
	}
	return h
}

func (g *grant) append(b []byte) []byte {
	if b = wire.Uint(b, g.ends/tick); g.ends == 0 {
		return b
	}
	return wire.Int(wire.Millis(wire.Uint(wire.Uint(b, g.version), g.watts), g.lease), g.at)
}

func readGrant(r *wire.Reader) (g grant) {
	if g.ends = readTicks(r); g.ends != 0 {
		g.version, g.watts, g.lease, g.at = checkin.Number(r.Uint()), readWatts(r), r.Millis(), unit.Instant(r.Int())
	}
	return g
}

func readTicks(r *wire.Reader) unit.Instant { return unit.Instant(r.UpTo(uint64(never/tick))) * tick }

func readWatts(r *wire.Reader) unit.Watts { return unit.Watts(r.UpTo(uint64(checkin.MaxWatts))) }
