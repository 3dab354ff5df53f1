package raftstore

import (
	"sync/atomic"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
)

// A disk takes whole pages. A write to the log that ended in the middle of one
// would have that page written again with the next, and in calm an entry is smaller
// than a page. So each write is padded to the end of its last page.

// The layout of raft-wal's segments. Were it to change, we would only write more.
const (
	segmentHeader  = 32
	frameHeader    = 8
	frameAlignment = 8
)

// A writeOffset is the offset at which the next write to a replica's log will start.
// It may be wrong for the first write after a start, or to a new segment.
type writeOffset struct{ atomic.Int64 }

type byteCounter int

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

// pad adds zeros to the last entry's extensions, so that writing the entries ends on a page.
func (t *writeOffset) pad(entries []*raft.Log, page int) {
	if page == 0 {
		return
	}
	end := int(t.Load()) + frameHeader // the frame that commits the write
	var size byteCounter
	for _, e := range entries {
		end += (int(size) + frameAlignment - 1) &^ (frameAlignment - 1)
		size = frameHeader
		_ = new(wal.BinaryCodec).Encode(e, &size) // counting cannot fail
	}
	end += int(size)
	// The length of the padding may take a byte more, and the frame is then rounded up.
	padding := max((page-end%page)%page-frameAlignment/2, 0)
	last := entries[len(entries)-1]
	last.Extensions = append(last.Extensions, make([]byte, padding)...)
}
