package roster

import (
	"prearm/protocol/checkin"
)

// Positions finds a device's place in a list. It is a hash table with linear
// probing, because a Go map cannot be told to fetch a key's memory ahead of time:
// each lookup in one waited for two cache misses in turn (journal/cost-behind-the-gateway.md).
// Devices are never removed. The zero value is empty.
type Positions struct {
	slots []slot // a power of two, and at most half in use
	used  int
}

type slot struct {
	id checkin.DeviceID
	// next is one more than the device's position, or zero in a free slot.
	next int
}

// PositionsFor returns empty ones, with room for so many devices.
func PositionsFor(devices int) Positions {
	slots := 16
	for slots < 2*devices {
		slots *= 2
	}
	return Positions{slots: make([]slot, slots)}
}

// goldenRatio is 2⁶⁴/φ. The high bits of its multiples are evenly spread.
const goldenRatio = 0x9e3779b97f4a7c15

// firstSlot returns where the search for a device starts.
func (p *Positions) firstSlot(id checkin.DeviceID) int {
	return int(uint64(id)*goldenRatio>>32) & (len(p.slots) - 1)
}

// search returns the device's slot, or else the free one that it would take.
func (p *Positions) search(id checkin.DeviceID) *slot {
	i := p.firstSlot(id)
	for p.slots[i].next != 0 && p.slots[i].id != id {
		i = (i + 1) & (len(p.slots) - 1)
	}
	return &p.slots[i]
}

// Find returns a device's position, and whether it has one.
func (p *Positions) Find(id checkin.DeviceID) (position int, ok bool) {
	if p.used == 0 {
		return 0, false
	}
	next := p.search(id).next
	return max(next-1, 0), next != 0
}

// Prefetch reads the memory that Find will need. The result means nothing, but
// the caller must store it, or the compiler drops the read.
func (p *Positions) Prefetch(id checkin.DeviceID) uint64 {
	if p.used == 0 {
		return 0
	}
	return uint64(p.slots[p.firstSlot(id)].id)
}

// Add notes a device's position.
func (p *Positions) Add(id checkin.DeviceID, position int) {
	p.used++
	if 2*p.used > len(p.slots) {
		old := p.slots
		p.slots = make([]slot, max(2*len(old), 16))
		for _, s := range old {
			if s.next != 0 {
				*p.search(s.id) = s
			}
		}
	}
	*p.search(id) = slot{id: id, next: position + 1}
}

// Len returns how many devices have a position.
func (p *Positions) Len() int { return p.used }
