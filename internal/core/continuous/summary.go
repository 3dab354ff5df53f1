package continuous

import (
	"prearm/internal/core/room"
	"prearm/internal/core/standby"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Summary is a ledger's totals as of one entry.
type Summary struct {
	_ struct{} `cbor:",toarray"`

	// Account is the shard's copy, and Series that of its lease.
	Account room.Account
	Series  uint64
	// Floor is what homes surely hold, and Ceiling what they may.
	Floor, Ceiling unit.Watts
	// Can is what its homes offer now. Reach is what they could hold with notice, and Homes how many have any.
	Can, Reach unit.Watts
	Homes      int
	// Learning says that it raises no share, and returns no room.
	Learning bool
	// Lapses are what the witnesses have told it of other shards.
	Lapses []Lapse
}

// Armed returns the floor, which is zero in a nil summary.
func (s *Summary) Armed() unit.Watts {
	if s == nil {
		return 0
	}
	return s.Floor
}

// WithFloor returns the summary with another floor. Summaries are shared, and never changed in place.
func (s *Summary) WithFloor(floor unit.Watts) *Summary {
	if s == nil {
		return nil
	}
	lowered := *s
	lowered.Floor = floor
	return &lowered
}

// A Lapse says that every plan has ended which a shard granted under one series of its lease.
type Lapse struct {
	_ struct{} `cbor:",toarray"`

	Shard         checkin.ShardID
	Epoch, Series uint64
}

// Summary returns the totals as of the last entry, or nil if that named no continuous product.
func (l *Ledger) Summary() *Summary {
	if a := l.setting.Assignment; a == nil || a.Continuous == nil {
		return nil
	}
	s := &Summary{
		Account: l.account, Series: seriesOf(l.setting.Holder), Learning: l.learning(),
		Floor: l.floor, Ceiling: l.ceiling, Can: l.offered, Reach: l.reach, Homes: l.offering,
	}
	for i := range l.setting.Lapses {
		lapse := &l.setting.Lapses[i]
		s.Lapses = append(s.Lapses, Lapse{Shard: lapse.Shard, Epoch: lapse.Epoch, Series: lapse.Series})
	}
	return s
}

// seriesOf returns a number that only rises within an epoch, and does so whenever the shard's lease lapses. It is zero if there has been no lease.
func seriesOf(h *standby.Holder) uint64 {
	if h.Lease.Series == 0 && h.Lapsed != 0 {
		return h.Lapsed + 1
	}
	return h.Lease.Series
}
