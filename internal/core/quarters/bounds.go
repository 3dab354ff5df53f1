package quarters

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A tally comes up to an hour after its time. It earns by what the home could be asked for then, whatever has been done to the home since.

// A bound is the most that a home could be asked for, until a moment in steady time. It began when the one before it ended.
type bound struct {
	until unit.UTC
	most  unit.Watts
}

// mostBounds are kept for a home that is changed again and again, and sends no tally. Beyond that the oldest two become the lesser.
const mostBounds = 16

// NoteBound says that a home's bound has changed, and what it was until that time.
func (b *Book) NoteBound(position int, was unit.Watts, until unit.UTC) {
	if position >= len(b.homes) || b.homes[position].paid.until == 0 { // no tally of that time will count
		return
	}
	p := &b.homes[position].paid
	next := bound{until + b.setbacks.total(), was}
	if n := len(p.bounds); n > 0 {
		next.until = max(next.until, p.bounds[n-1].until)
	}
	if p.bounds = append(p.bounds, next); len(p.bounds) > mostBounds {
		p.bounds[1].most = min(p.bounds[0].most, p.bounds[1].most)
		p.bounds = slices.Delete(p.bounds, 0, 1)
	}
}

// meanBound returns the mean of a home's bounds over some time, given the one that it has now.
func (p *paid) meanBound(from unit.UTC, length time.Duration, present unit.Watts) unit.Watts {
	to := from.Add(length)
	var wattMillis unit.Watts
	for _, b := range p.bounds {
		if end := min(b.until, to); end > from {
			wattMillis, from = wattMillis+b.most*unit.Watts(end-from), end
		}
	}
	return (wattMillis + present*unit.Watts(to-from)) / unit.Watts(length.Milliseconds())
}

// dropBounds forgets those of a time that has all been counted.
func (p *paid) dropBounds() {
	counted := p.until
	if p.holeFrom < p.holeTo {
		counted = p.holeFrom
	}
	if p.bounds = slices.DeleteFunc(p.bounds, func(b bound) bool { return b.until <= counted }); len(p.bounds) == 0 {
		p.bounds = nil
	}
}

func appendBounds(out []byte, bounds []bound) []byte {
	return wire.List(out, bounds, func(out []byte, b bound) []byte { return wire.Uint(wire.Int(out, b.until), b.most) })
}

func readBounds(r *wire.Reader) []bound {
	bounds := wire.ReadList(r, func(r *wire.Reader) bound {
		return bound{unit.UTC(r.Int()), unit.Watts(r.UpTo(uint64(checkin.MaxWatts)))}
	})
	if len(bounds) == 0 || len(bounds) > mostBounds {
		r.Fail()
	}
	return bounds
}
