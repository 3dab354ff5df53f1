package fleetserver

import (
	"context"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A Note is a line for the audit log about something that the authority told each node directly,
// because the fleet group had no quorum. The nodes that heard it keep it until a leader has
// committed it. That leader may be a node that did not hear it, and a stolen node must not be able
// to write in the authority's name. So the leader takes a note from peers only if two of them hold it.
type Note struct {
	ID          uint64
	Actor, Text string
}

const (
	// maxWaitingNotes bounds the notes that wait for a quorum. Beyond it the oldest
	// go, and are only in the node's own log.
	maxWaitingNotes = 64
	// offerNotesInterval is how often a node offers its waiting notes to the leader.
	offerNotesInterval = time.Second
)

// notesCall offers notes to the leader, which answers with those that it has committed.
var notesCall = newCall[[]Note, []Note]("fleet.notes")

// NoteOnceQuorate keeps a note for the audit log, on disk, until some leader has committed a note with the same ID.
func (s *Server) NoteOnceQuorate(n Note) error {
	s.mu.Lock()
	s.notes = newest(append(s.notes, n))
	s.mu.Unlock()
	return s.saveNotes()
}

func (s *Server) saveNotes() error {
	s.savingNotes <- struct{}{}
	defer func() { <-s.savingNotes }()
	return s.cfg.SaveNotes(s.waitingNotes())
}

func newest(notes []Note) []Note { return notes[max(len(notes)-maxWaitingNotes, 0):] }

// dropNotes forgets the notes that this node's seat has seen committed.
func (s *Server) dropNotes(outcomes []fleet.Outcome) {
	s.forget(func(n Note) bool {
		return slices.ContainsFunc(outcomes, func(o fleet.Outcome) bool { return o.ID == n.ID })
	})
}

func (s *Server) forget(committed func(Note) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.notes, committed) {
		s.notes = slices.DeleteFunc(s.notes, committed)
		s.notesUnsaved.Store(true)
	}
}

func (s *Server) waitingNotes() []Note {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.notes)
}

// commitOwnNotes is the leader's step.
func (s *Server) commitOwnNotes(context.Context) error { return s.commitNotes(s.waitingNotes()) }

func (s *Server) commitNotes(notes []Note) error {
	for _, n := range notes {
		if _, err := s.commit(fleet.Command{ID: n.ID, Actor: n.Actor, Change: &fleet.Ordering{Note: n.Text}}); err != nil {
			return err
		}
	}
	return nil
}

// offerNotes offers the waiting notes to the leader, until ctx ends.
func (s *Server) offerNotes(ctx context.Context) {
	for range clock.Ticks(ctx, offerNotesInterval) {
		if s.notesUnsaved.Swap(false) {
			_ = s.saveNotes() // a note that stays on disk is only offered again
		}
		if notes := s.waitingNotes(); len(notes) > 0 {
			committed, _ := notesCall.Ask(ctx, s.cfg.Host, topology.Fleet, notes) // after an error, they are offered again
			s.forget(func(n Note) bool { return slices.Contains(committed, n) })
		}
	}
}

// takeNotes serves notesCall.
func (s *Server) takeNotes(ctx context.Context, _ topology.GroupID, notes []Note) ([]Note, error) {
	s.mu.Lock()
	seconded := s.offers.record(multiraft.Asker(ctx), newest(notes))
	s.mu.Unlock()
	return seconded, s.commitNotes(seconded)
}

// offers holds the notes that each peer last offered.
type offers map[topology.NodeID][]Note

// record takes a peer's offer, and returns those of its notes that another peer has offered too.
func (o offers) record(peer topology.NodeID, notes []Note) (seconded []Note) {
	o[peer] = notes
	for _, n := range notes {
		for other, theirs := range o {
			if other != peer && slices.Contains(theirs, n) {
				seconded = append(seconded, n)
				break
			}
		}
	}
	return seconded
}
