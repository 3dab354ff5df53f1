package deposit

import (
	"errors"
)

// pageBytes is how much of the archive one call reads, once it is unpacked. A shard's storm is about 3 MB.
const pageBytes = 8 << 20

// ErrPageFull ends the reading of a page.
var ErrPageFull = errors.New("the page is full")

// A Page counts the deposits that one call has read.
type Page struct {
	// More is zero until a deposit does not fit. It is then the log index after which the next page starts.
	More  uint64
	bytes int
}

// Add counts a deposit, or returns ErrPageFull.
func (p *Page) Add(index uint64, deposit []byte) error {
	if p.bytes >= pageBytes {
		p.More = index - 1
		return ErrPageFull
	}
	size, _ := plainSize(deposit)
	p.bytes += size
	return nil
}
