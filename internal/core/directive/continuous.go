package directive

import (
	"prearm/internal/core/room"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Continuous is what is asked of a shard in a fleet whose envelope names a continuous product.
type Continuous struct {
	_ struct{} `cbor:",toarray"`

	Product plan.ContinuousProduct
	// Account is the lender's copy. Series is that of the shard's lease, as the lender knows it: the room
	// is forfeit if that series lapses, so the shard may use the room under no other.
	Account room.Account
	Series  uint64
	// Room is the share for which its homes should keep power free now, and Coming the share for which they should
	// have the charge by From. Both include what it may have to cover for others.
	Room, Coming unit.Watts
	From         unit.UTC
	// Own is Room without that cover.
	Own unit.Watts
}

func (c *Continuous) equal(other *Continuous) bool {
	return c == other || c != nil && other != nil && *c == *other
}

func (c *Continuous) append(b []byte) []byte {
	b = wire.Uint(c.Account.Append(wire.Uint(b, c.Product)), c.Series)
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.Room), c.Coming), c.From), c.Own)
}

func readContinuous(r *wire.Reader) *Continuous {
	return &Continuous{
		Product: plan.ContinuousProduct(r.UpTo(uint64(plan.LastContinuous))), Account: room.ReadAccount(r), Series: r.Uint(),
		Room: unit.Watts(r.UpTo(1 << 56)), Coming: unit.Watts(r.UpTo(1 << 56)), From: unit.UTC(r.Uint()), Own: unit.Watts(r.UpTo(1 << 56)),
	}
}
