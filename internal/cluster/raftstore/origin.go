package raftstore

import (
	"math/rand/v2"

	"prearm/protocol/wire"
)

const originFile = "origin"

// An origin ties a replica's folder to its records in the [WAL]. So a group is founded, or
// a replica dropped, by a change to the folder alone.
type origin struct {
	// life is drawn when the folder is made. Records with another are of a replica that was dropped.
	life uint64
	// seeded says that the log begins with an empty entry of term 1.
	seeded bool
}

// readOrigin returns a new origin if the folder has none.
func (f Folder) readOrigin() (o origin, saved bool, err error) {
	b, err := f.read(originFile)
	if err != nil || b == nil {
		return origin{life: rand.Uint64()}, false, err
	}
	r := wire.NewReader(b)
	o.life = r.Fixed()
	r.Flags(&o.seeded)
	return o, true, r.End()
}

func (f Folder) saveOrigin(o origin) error {
	if err := f.create(); err != nil {
		return err
	}
	return f.replace(originFile, wire.Flags(wire.Fixed(nil, o.life), o.seeded))
}
