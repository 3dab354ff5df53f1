// Package room moves the shares of a continuous product between shards. Room is the right to have watts in force.
// The fleet group lends it, and each shard holds some. There is one rule:
//
//	A lender raises a holder's Usable only up to its own limit, less what everybody else Holds.
//	A holder returns recalled room only when its ledger no longer needs it.
//
// So what is held never passes a limit that may still apply (promise 5), whatever becomes of messages. A block, a split
// and a cut-off region only change what [Move] wants each shard to have. See journal/fcr-n.md.
package room

import (
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An Account is the room that one shard has. Both sides keep a copy. Its totals only rise, so a
// lost, late or repeated message does no harm. A new epoch begins with the zero Account.
type Account struct {
	_ struct{} `cbor:",toarray"`

	Lent, Recalled, Returned unit.Watts
}

// Usable is the room on which the holder may grant new leases.
func (a Account) Usable() unit.Watts { return a.Lent - a.Recalled }

// Held is the room in which the holder may still have plans.
func (a Account) Held() unit.Watts { return a.Lent - a.Returned }

// lend raises Usable towards want, and is the only way in which a holder gains room. free is the
// lender's limit, less all that anybody else holds.
func (a *Account) lend(want, free unit.Watts) {
	if more := min(want, free) - a.Usable(); more > 0 {
		a.Returned += min(more, a.Held()-a.Usable()) // recalled room is used again first
		a.Lent += more
	}
}

// RecallTo lowers Usable. That frees nothing, so either side may do it at any time.
func (a *Account) RecallTo(usable unit.Watts) { a.Recalled += max(a.Usable()-max(usable, 0), 0) }

// Return gives back the recalled room that the holder does not need for its plans.
func (a *Account) Return(needed unit.Watts) { a.Returned += max(a.Held()-max(needed, a.Usable()), 0) }

// Forfeit takes all of the room back from a silent holder. The lender needs proof that every plan of the holder's has ended,
// and that it will grant no more before it has merged this copy.
func (a *Account) Forfeit() { a.Recalled, a.Returned = a.Lent, a.Lent }

// Merge takes in the other side's copy, which must be of the same epoch.
func (a *Account) Merge(b Account) {
	a.Lent, a.Recalled, a.Returned = max(a.Lent, b.Lent), max(a.Recalled, b.Recalled), max(a.Returned, b.Returned)
}

// Append appends the encoded account to b.
func (a Account) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, a.Lent), a.Usable()), a.Recalled-a.Returned)
}

// ReadAccount reads what [Account.Append] wrote.
func ReadAccount(r *wire.Reader) (a Account) {
	a.Lent = unit.Watts(r.UpTo(1 << 62))
	a.Recalled = a.Lent - unit.Watts(r.UpTo(uint64(a.Lent)))
	a.Returned = a.Recalled - unit.Watts(r.UpTo(uint64(a.Recalled)))
	return a
}
