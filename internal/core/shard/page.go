package shard

import (
	"errors"
	"maps"
	"slices"

	"prearm/protocol/checkin"
)

const (
	// pageBytes is how much of the archive one call reads, once it is unpacked. A shard's storm is about 3 MB.
	pageBytes = 8 << 20

	// A device's allowance is counted in points of power, with reportWeight more for
	// each report. It fits a backlog of 1,024 reports, or the parts of two of the longest, and takes 336 KiB of memory.
	allowance    = 21_504
	reportWeight = 8
)

// ErrPageFull ends the reading of a page.
var ErrPageFull = errors.New("the page is full")

// A Page counts the blocks that one call has read.
type Page struct {
	// More is zero until a block does not fit. It is then the log index after which the next page starts.
	More  uint64
	bytes int
}

// Add counts a block, or returns ErrPageFull.
func (p *Page) Add(index uint64, block []byte) error {
	if p.bytes >= pageBytes {
		p.More = index - 1
		return ErrPageFull
	}
	size, _ := plainSize(block)
	p.bytes += size
	return nil
}

// An Allowance bounds the memory that one device's reports can take in a reader
// (promise 8). It holds how much each device has used.
type Allowance map[checkin.DeviceID]int

// Take returns the reports that fit within their devices' allowances, and drops the others.
func (a Allowance) Take(reports []Filed) []Filed {
	kept := reports[:0]
	for _, f := range reports {
		a[f.Device] += reportWeight + len(f.Report.Power)
		if !a.Exceeded(f.Device) {
			kept = append(kept, f)
		}
	}
	clear(reports[len(kept):])
	return kept
}

// Exceeded reports whether Take has dropped some of a device's reports.
func (a Allowance) Exceeded(id checkin.DeviceID) bool { return a[id] > allowance }

// Bytes is about how much memory a filed report takes.
func (f *Filed) Bytes() int { return 256 + 16*len(f.Report.Power) }

// Shed drops the reports and parts of the devices with the highest ids, until at most the given bytes are left,
// or one device. It returns the lowest id that it dropped, or zero, and the bytes that are left.
func (x *Extract) Shed(bytes int) (end checkin.DeviceID, left int) {
	taken := map[checkin.DeviceID]int{}
	for _, list := range [][]Filed{x.Reports, x.Parts} {
		for i := range list {
			taken[list[i].Device] += list[i].Bytes()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(taken)) {
		if left > 0 && left+taken[id] > bytes {
			dropped := func(f Filed) bool { return f.Device >= id }
			x.Reports, x.Parts = slices.DeleteFunc(x.Reports, dropped), slices.DeleteFunc(x.Parts, dropped)
			return id, left
		}
		left += taken[id]
	}
	return 0, left
}
