package fleetserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A query is a read of the fleet group's books, which its leader answers.
type query[Q, A any] struct {
	method string
	read   func(*fleet.Books, Q) (A, *fleet.Refusal)
}

type answer[A any] struct {
	Value   A
	Refusal *fleet.Refusal `json:",omitempty"`
}

var (
	caseQuery         = query[settlement.EventID, fleet.Case]{"fleet.case", (*fleet.Books).Case}
	eventsQuery       = query[int, []fleet.Case]{"fleet.events", neverRefused((*fleet.Books).Latest)}
	periodsQuery      = query[settlement.Span, []fleet.Period]{"fleet.periods", neverRefused((*fleet.Books).Periods)}
	takenQuery        = query[fleet.Names, map[fleet.NameKey]string]{"fleet.taken", neverRefused((*fleet.Books).Taken)}
	keysTakenQuery    = query[fleet.KeyOwners, fleet.KeyOwners]{"fleet.keys-taken", neverRefused((*fleet.Books).KeysTaken)}
	surroundingsQuery = query[settlement.Span, settlement.Surroundings]{"fleet.surroundings", neverRefused((*fleet.Books).Surroundings)}
	closedQuery       = query[settlement.Span, []settlement.Revision]{"fleet.closed", neverRefused((*fleet.Books).Closed)}
	expiringQuery     = query[unit.UTC, fleet.Expiring]{"fleet.expiring", neverRefused((*fleet.Books).Expiring)}
	exportsQuery      = query[struct{}, []fleet.Export]{"fleet.exports", neverRefused(func(b *fleet.Books, _ struct{}) []fleet.Export { return b.Exports })}
	frequencyQuery    = query[unit.UTC, settlement.Trace]{"fleet.frequency", neverRefused((*fleet.Books).Frequency)}
)

func neverRefused[Q, A any](read func(*fleet.Books, Q) A) func(*fleet.Books, Q) (A, *fleet.Refusal) {
	return func(b *fleet.Books, q Q) (A, *fleet.Refusal) { return read(b, q), nil }
}

func (s *Server) handleQueries() {
	caseQuery.handle(s)
	eventsQuery.handle(s)
	periodsQuery.handle(s)
	surroundingsQuery.handle(s)
	closedQuery.handle(s)
	handle(s, auditMethod, s.readAudit)
	frequencyQuery.handle(s)
	takenQuery.handle(s)
	keysTakenQuery.handle(s)
	expiringQuery.handle(s)
	exportsQuery.handle(s)
}

func (q query[Q, A]) typed() rpc.Method[Q, answer[A]] { return rpc.JSON[Q, answer[A]](q.method) }

func (q query[Q, A]) handle(s *Server) {
	s.cfg.Host.HandleLeader(q.method, func(ctx context.Context, _ multiraft.GroupID, request []byte) (reply []byte, err error) {
		if err := s.confirmLeading(); err != nil {
			return nil, err
		}
		// An answer may point into the state, so it is encoded before the read ends.
		unread := s.read(ctx, func(state *fleet.State) {
			reply, err = q.typed().Serve(request, func(asked Q) (answer[A], error) {
				if state.Config == nil {
					return answer[A]{}, multiraft.ErrNotLeader // until the cluster has been founded
				}
				value, refusal := q.read(&state.Books, asked)
				return answer[A]{value, refusal}, nil
			})
		})
		return reply, cmp.Or(unread, err)
	})
}

// confirmLeading checks that this node still leads, by committing an empty entry. A deposed leader may
// not know that it is one until a commit fails.
func (s *Server) confirmLeading() error {
	group := s.leading()
	if group == nil {
		return multiraft.ErrNotLeader
	}
	if _, err := group.Propose(nil).Wait(); err != nil {
		return fmt.Errorf("%w: %w", multiraft.ErrNotLeader, err)
	}
	return nil
}

func (q query[Q, A]) ask(ctx context.Context, s *Server, asked Q) (A, error) {
	a, err := q.typed().Call(ctx, s.askLeader, asked)
	if a.Refusal != nil {
		err = a.Refusal
	}
	return a.Value, err
}

// Case returns all that the books hold on an event.
func (s *Server) Case(ctx context.Context, id settlement.EventID) (fleet.Case, error) {
	return caseQuery.ask(ctx, s, id)
}

// Events is [fleet.Books.Latest].
func (s *Server) Events(ctx context.Context, limit int) ([]fleet.Case, error) {
	return eventsQuery.ask(ctx, s, limit)
}

// Taken is [fleet.Books.Taken].
func (s *Server) Taken(ctx context.Context, claim fleet.Names) (map[fleet.NameKey]string, error) {
	return takenQuery.ask(ctx, s, claim)
}

// KeysTaken is [fleet.Books.KeysTaken].
func (s *Server) KeysTaken(ctx context.Context, claim fleet.KeyOwners) (fleet.KeyOwners, error) {
	return keysTakenQuery.ask(ctx, s, claim)
}

// Surroundings returns the events among which the reports of a span are placed.
func (s *Server) Surroundings(ctx context.Context, span settlement.Span) (settlement.Surroundings, error) {
	return surroundingsQuery.ask(ctx, s, span)
}

// Closed is [fleet.Books.Closed].
func (s *Server) Closed(ctx context.Context, span settlement.Span) ([]settlement.Revision, error) {
	return closedQuery.ask(ctx, s, span)
}

// Expiring is [fleet.Books.Expiring].
func (s *Server) Expiring(ctx context.Context, before unit.UTC) (fleet.Expiring, error) {
	return expiringQuery.ask(ctx, s, before)
}

// Exports returns the exports whose reports have been deleted, oldest first.
func (s *Server) Exports(ctx context.Context) ([]fleet.Export, error) {
	return exportsQuery.ask(ctx, s, struct{}{})
}

// Periods returns the half hours that meet a span.
func (s *Server) Periods(ctx context.Context, span settlement.Span) ([]fleet.Period, error) {
	return periodsQuery.ask(ctx, s, span)
}

// Frequency returns the meter's recent samples after t. They carry their times,
// so a node with a seat answers from its own copy, and needs no quorum.
func (s *Server) Frequency(ctx context.Context, t unit.UTC) (settlement.Trace, error) {
	var samples settlement.Trace
	if s.read(ctx, func(state *fleet.State) { samples = slices.Clone(state.Frequency(t)) }) == nil {
		return samples, nil
	}
	return frequencyQuery.ask(ctx, s, t)
}
