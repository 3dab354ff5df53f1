package fleetserver

import (
	"context"
	"slices"

	"prearm/internal/core/fleet"
)

// maxWaitingNotes bounds the notes that wait for a quorum. Beyond it the oldest
// go, and are only in the node's own log.
const maxWaitingNotes = 64

// NoteWhenLeading keeps a note for the audit log until this node leads the fleet
// group, or some leader has committed a note with the same ID.
func (s *Server) NoteWhenLeading(note fleet.Command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes = append(s.notes, note)
	s.notes = s.notes[max(len(s.notes)-maxWaitingNotes, 0):]
}

// dropNotes forgets the notes that have been committed.
func (s *Server) dropNotes(outcomes []fleet.Outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes = slices.DeleteFunc(s.notes, func(c fleet.Command) bool {
		return slices.ContainsFunc(outcomes, func(o fleet.Outcome) bool { return o.ID == c.ID })
	})
}

func (s *Server) commitNotes(context.Context) error {
	s.mu.Lock()
	notes := slices.Clone(s.notes)
	s.mu.Unlock()
	for _, note := range notes {
		if _, err := s.commit(note); err != nil {
			return err
		}
	}
	return nil
}
