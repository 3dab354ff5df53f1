package shard

import "prearm/protocol/checkin"

// positions finds a device's place in the roster. It is a hash table with linear
// probing, because a Go map cannot be told to fetch a key's memory ahead of time:
// each lookup in one waited for two cache misses in turn (journal/cost-behind-the-gateway.md).
// Members are never removed. The zero value is empty.
type positions struct {
	slots []slot // a power of two, and at most half in use
	used  int
}

type slot struct {
	id checkin.DeviceID
	// next is one more than the device's position, or zero in a free slot.
	next int
}

// goldenRatio is 2⁶⁴/φ. The high bits of its multiples are evenly spread.
const goldenRatio = 0x9e3779b97f4a7c15

// home returns where the search for a device starts.
func (p *positions) home(id checkin.DeviceID) int {
	return int(uint64(id)*goldenRatio>>32) & (len(p.slots) - 1)
}

// search returns the device's slot, or else the free one that it would take.
func (p *positions) search(id checkin.DeviceID) *slot {
	i := p.home(id)
	for p.slots[i].next != 0 && p.slots[i].id != id {
		i = (i + 1) & (len(p.slots) - 1)
	}
	return &p.slots[i]
}

// find returns a device's position, and whether it has one.
func (p *positions) find(id checkin.DeviceID) (position int, ok bool) {
	if p.used == 0 {
		return 0, false
	}
	next := p.search(id).next
	return max(next-1, 0), next != 0
}

// touch reads the memory that find will need. The result means nothing.
func (p *positions) touch(id checkin.DeviceID) uint64 {
	if p.used == 0 {
		return 0
	}
	return uint64(p.slots[p.home(id)].id)
}

// add notes a device's position.
func (p *positions) add(id checkin.DeviceID, position int) {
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
