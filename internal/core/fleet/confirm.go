package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/internal/core/annals"
	"prearm/protocol/unit"
)

// A restore or an accepted loss forgets revocations, and nothing in the cluster can tell which. So no older token
// works until the authority has confirmed it, and the roster is unconfirmed until then too (promise 9).

// A Confirmation is the authority's word that what it names had not been revoked.
type Confirmation struct {
	Tokens []string `json:",omitempty"`
	// Roster says that every device whose revocation was forgotten has been revoked again.
	Roster bool `json:",omitempty"`
	// Moves are those in a copy of the audit log. Any that have been forgotten are made again.
	Moves []annals.Move `json:",omitempty"`
	// Recoveries are the times of the restores in that copy, and of the fleet group's accepted losses.
	Recoveries []unit.UTC `json:",omitempty"`
	// PlansEnd says how long the plans that were forgotten can still last.
	PlansEnd *PlansEnd `json:",omitempty"`
}

// PlansEnd is the authority's word that no plan from before an epoch outlasts the given time from now.
type PlansEnd struct {
	Epoch  uint64
	Within time.Duration
}

// doubtRevocations edits a config that is not yet shared.
func (c *Config) doubtRevocations(of func(Token) bool) {
	c.RosterUnconfirmed = true
	c.Provider, c.Sessions = nil, nil // the provider may have been given up too
	c.Tokens = slices.Clone(c.Tokens)
	for i, t := range c.Tokens {
		c.Tokens[i].Unconfirmed = t.Unconfirmed || of(t)
	}
}

func everyToken(Token) bool { return true }

// RestoreToken names the token that the last restore made for the operator.
func (c *Config) RestoreToken() string { return fmt.Sprint("restore-", c.LastRestore) }

func (s *State) confirm(c *Confirmation) (string, *Refusal) {
	next := s.Config.next()
	next.Tokens = slices.Clone(next.Tokens)
	var confirmed []string
	for _, name := range c.Tokens {
		i := slices.IndexFunc(next.Tokens, func(t Token) bool { return t.Name == name })
		if i < 0 {
			return "", refuse(Unknown, "there is no token named %q, so none was confirmed: see prearm token list", name)
		}
		if next.Tokens[i].Unconfirmed {
			next.Tokens[i].Unconfirmed = false
			confirmed = append(confirmed, fmt.Sprintf("token %q", name))
		}
	}
	if c.Roster && next.RosterUnconfirmed {
		next.RosterUnconfirmed = false
		confirmed = append(confirmed, "the roster")
	}
	if end := c.PlansEnd; end != nil {
		switch within := max(end.Within, time.Millisecond); {
		case end.Epoch != next.Epoch:
			return "", refuse(Conflict, "that is about epoch %d, and the cluster is in epoch %d: see prearm status for what has been lost since", end.Epoch, next.Epoch)
		case within > next.longestLease():
			return "", refuse(Conflict, "the cluster already takes the forgotten plans to end within %v, and cannot be made to wait longer", next.longestLease())
		case next.Rollout.Relearning && within < next.longestLease():
			next.ForgottenLease = within
			next.Rollout.Revision++
			confirmed = append(confirmed, fmt.Sprintf("that the plans from before epoch %d end within %v", end.Epoch, end.Within))
		}
	}
	if legs := s.Annals.Itineraries.Add(c.Moves, annals.Lately(s.Past, s.Time)); legs > 0 {
		confirmed = append(confirmed, fmt.Sprintf("%s from a copy of this log", counted(legs, "forgotten move")))
	}
	if s.Annals.NoteRecoveries(c.Recoveries, c.Moves, annals.Lately(s.Past, s.Time)) {
		s.Corrections++
		confirmed = append(confirmed, "what a copy of this log says of earlier recoveries")
	}
	if confirmed == nil {
		return "", nil
	}
	s.Config = next
	return "confirmed " + strings.Join(confirmed, ", "), nil
}
