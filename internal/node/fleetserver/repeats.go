package fleetserver

import (
	"math"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
)

// The state remembers only the latest outcomes, and a change's name does not say how old it is. So each command that is
// carried out is also filed under its ID in the group's history, where nothing pushes it out (promise 6).

// keyOf returns what a command is filed under. That is negative, so it is no audit entry's number. It leaves out a bit that Do always sets.
func keyOf(id uint64) int64 { return ^int64(id >> 1) }

// filed reports whether this seat's history has a command as carried out.
func (s *Server) filed(id uint64) (found bool, err error) {
	err = s.cfg.Shelf.Scan(keyOf(id), keyOf(id), math.MaxUint64, func(uint64, []byte) error {
		found = true
		return nil
	})
	return found, err
}

// commitOnce is commit, unless the command has been carried out. Then it commits one that changes nothing.
// A first try that is too new to be filed is one that the state still remembers.
func (s *Server) commitOnce(c fleet.Command) (outcome, error) {
	if c.PostsMeter() {
		return s.commit(c)
	}
	if s.leading() == nil {
		return outcome{}, multiraft.ErrNotLeader // only a leader has filed all that is old
	}
	done, err := s.filed(c.ID)
	if err != nil {
		return outcome{}, err
	}
	if done {
		c = fleet.Command{}
	}
	return s.commit(c)
}
