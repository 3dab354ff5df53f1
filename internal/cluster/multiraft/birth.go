package multiraft

import "prearm/internal/cluster/raftstore"

// A loss in the fleet group can forget another group, which is then made again with the same number. Both logs
// begin alike, so Raft would take one for the other. A group is therefore known by its number and its birth.
// A replica keeps its birth on disk, and deals with no replica, leader or topology that has another (promise 6).

// Lineage says which history a group's folder belongs to.
func (s Storage) Lineage(id GroupID) (raftstore.Lineage, error) {
	l, err := s.folder(id).Lineage()
	if err != nil {
		return l, s.folder(id).Explain(err)
	}
	return l, nil
}

// Begun reports whether a group's replica has been seeded or opened.
func (s Storage) Begun(id GroupID) bool { return s.folder(id).Begun() }

// SeedBorn is [Storage.Seed] for a group that is made in a running cluster.
func (s Storage) SeedBorn(id GroupID, birth uint64) error {
	if _, err := s.birthOr(id, birth); err != nil {
		return err
	}
	return s.Seed(id)
}

// birthOr returns the birth of a group's folder. A new folder gets the given one.
func (s Storage) birthOr(id GroupID, birth uint64) (uint64, error) {
	if err := s.folder(id).NoteBirth(birth); err != nil {
		return 0, s.folder(id).Explain(err)
	}
	l, err := s.Lineage(id)
	return l.Birth, err
}
