package raftstore

import (
	"errors"
	"math"

	"prearm/protocol/wire"
)

const startsFile = "starts"

// Starts returns the count that [Folder.SaveStarts] saved, or zero. A damaged one is read as higher than any true count.
func (f Folder) Starts() (uint64, error) {
	b, err := f.read(startsFile)
	if errors.Is(err, errCorrupt) {
		return math.MaxUint32, nil
	} else if err != nil {
		return 0, f.Explain(err)
	}
	r := wire.NewReader(b)
	return r.Uint(), nil
}

// SaveStarts records how often a node has started from this disk.
func (f Folder) SaveStarts(count uint64) error {
	err := f.create()
	if err == nil {
		err = f.replace(startsFile, wire.Uint(nil, count))
	}
	if err != nil {
		return f.Explain(err)
	}
	return nil
}
