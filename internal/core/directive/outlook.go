package directive

import (
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Outlook is what a shard's homes should have the charge for: the running sale, and a later one that needs more energy.
type Outlook struct {
	_ struct{} `cbor:",toarray"`

	Running, Next Sale
	// From is when the energy that is sold first rises.
	From unit.UTC
}

// A Sale is a shard's part of what is sold, with what it may have to cover for others. The zero Sale is none.
type Sale struct {
	_ struct{} `cbor:",toarray"`

	Watts   unit.Watts
	Sustain time.Duration
	// Turned says that it is not of the shard's present product.
	Turned bool
	// TakesSlow says that its product admits slow batteries.
	TakesSlow bool
}

// Energy returns what the sale could take from its homes.
func (s Sale) Energy() unit.Joules { return unit.Joules(s.Watts) * unit.Joules(s.Sustain/time.Second) }

func (o *Outlook) append(b []byte) []byte {
	return wire.Uint(o.Next.append(o.Running.append(b)), o.From)
}

func readOutlook(r *wire.Reader) Outlook {
	return Outlook{Running: readSale(r), Next: readSale(r), From: unit.UTC(r.Uint())}
}

func (s *Sale) append(b []byte) []byte {
	if b = wire.Uint(b, s.Watts); s.Watts == 0 {
		return b
	}
	return wire.Flags(wire.Millis(b, s.Sustain), s.Turned, s.TakesSlow)
}

func readSale(r *wire.Reader) (s Sale) {
	if s.Watts = unit.Watts(r.Uint()); s.Watts != 0 {
		s.Sustain = r.Millis()
		r.Flags(&s.Turned, &s.TakesSlow)
	}
	return s
}
