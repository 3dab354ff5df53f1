package raftstore

import "prearm/protocol/wire"

const birthFile = "birth"

// A Lineage says which history a replica's folder belongs to.
type Lineage struct {
	// Birth is the topology's for the group, when the folder was made.
	Birth uint64
	// Loss is the number of the newest [Loss] that it has saved.
	Loss uint64
}

// Lineage reads the folder's.
func (f Folder) Lineage() (Lineage, error) {
	s := Store{folder: f}
	if err := s.readLoss(); err != nil {
		return Lineage{}, err
	}
	l := Lineage{Loss: s.Loss().Number}
	b, err := f.read(birthFile)
	if err != nil || b == nil {
		return l, err
	}
	r := wire.NewReader(b)
	l.Birth = r.Uint()
	return l, r.End()
}

// Begun reports whether a replica may have been seeded or opened in the folder.
func (f Folder) Begun() bool { return Folder{f.FS, f.path(originFile)}.Exists() }

// NoteBirth gives a birth to a folder that is not yet begun. Any other keeps its own.
func (f Folder) NoteBirth(birth uint64) error {
	if birth == 0 || f.Begun() {
		return nil
	}
	if err := f.create(); err != nil {
		return err
	}
	return f.replace(birthFile, wire.Uint(nil, birth))
}
