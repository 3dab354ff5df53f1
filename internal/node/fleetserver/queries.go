package fleetserver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// These calls read the fleet group's books.
var (
	caseCall         = newCall[settlement.EventID, fleet.Case]("fleet.case")
	eventsCall       = newCall[fleet.Listing, []fleet.Case]("fleet.events")
	takenCall        = newCall[fleet.Names, map[fleet.NameKey]string]("fleet.taken")
	claimedCall      = newCall[fleet.Names, fleet.NameKeys]("fleet.claimed")
	keysTakenCall    = newCall[fleet.KeyOwners, fleet.KeyOwners]("fleet.keys-taken")
	surroundingsCall = newCall[settlement.Span, settlement.Surroundings]("fleet.surroundings")
	closedCall       = newCall[fleet.ClosedQuery, []settlement.Revision]("fleet.closed")
	expiringCall     = newCall[unit.UTC, fleet.Expiring]("fleet.expiring")
	monthCall        = newCall[settlement.Span, fleet.Month]("fleet.month")
	exportsCall      = newCall[struct{}, []fleet.Export]("fleet.exports")
	frequencyCall    = newCall[unit.UTC, settlement.Trace]("fleet.frequency")
	meterStateCall   = newCall[struct{}, fleet.MeterState]("fleet.meterstate")
)

func (s *Server) handleQueries() {
	handleStateQuery(s, caseCall, (*fleet.State).CaseIn)
	handleQuery(s, eventsCall, neverRefused((*fleet.Books).Latest))
	handleQuery(s, takenCall, neverRefused((*fleet.Books).Taken))
	handleQuery(s, claimedCall, neverRefused((*fleet.Books).Claimed))
	handleQuery(s, keysTakenCall, neverRefused((*fleet.Books).KeysTaken))
	handleQuery(s, surroundingsCall, neverRefused((*fleet.Books).Surroundings))
	handleQuery(s, monthCall, neverRefused((*fleet.Books).Month))
	handleQuery(s, closedCall, neverRefused((*fleet.Books).Closed))
	handleQuery(s, expiringCall, neverRefused((*fleet.Books).Expiring))
	handleQuery(s, exportsCall, neverRefused(func(b *fleet.Books, _ struct{}) []fleet.Export { return b.Exports }))
	handleQuery(s, frequencyCall, neverRefused((*fleet.Books).Frequency))
	handleQuery(s, meterStateCall, neverRefused(readMeterState))
	auditCall.Handle(s.cfg.Host, s.readAudit)
	feedCall.Handle(s.cfg.Host, s.readFeed)
	s.handleWatching()
}

func neverRefused[Q, A any](read func(*fleet.Books, Q) A) func(*fleet.Books, Q) (A, *fleet.Refusal) {
	return func(b *fleet.Books, q Q) (A, *fleet.Refusal) { return read(b, q), nil }
}

// handleQuery has the leader answer a call from its books.
func handleQuery[Q, A any](s *Server, c call[Q, A], read func(*fleet.Books, Q) (A, *fleet.Refusal)) {
	handleStateQuery(s, c, func(_ *fleet.State, b *fleet.Books, q Q) (A, *fleet.Refusal) { return read(b, q) })
}

// handleStateQuery is handleQuery, for an answer that needs the rest of the state too.
func handleStateQuery[Q, A any](s *Server, c call[Q, A], read func(*fleet.State, *fleet.Books, Q) (A, *fleet.Refusal)) {
	s.cfg.Host.HandleLeader(c.Method.Name, func(ctx context.Context, _ topology.GroupID, request []byte) (reply []byte, err error) {
		if err := s.confirmLeading(); err != nil {
			return nil, err
		}
		// An answer may point into the state, so it is encoded before the read ends.
		unread := s.read(ctx, func(state *fleet.State) {
			reply, err = c.Serve(request, func(question Q) (answer A, _ error) {
				if state.Config == nil {
					return answer, multiraft.ErrNotLeader // until the cluster has been founded
				}
				var lacking error
				answer, refusal := read(state, state.WithShelf(func(slip fleet.Slip) []settlement.Revision {
					_, revisions, err := s.fetch(slip)
					lacking = cmp.Or(lacking, err)
					return revisions
				}), question)
				if refusal != nil && lacking == nil {
					return answer, refusal
				}
				return answer, lacking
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

// Case returns all that the books hold on an event.
func (s *Server) Case(ctx context.Context, id settlement.EventID) (fleet.Case, error) {
	return caseCall.Ask(ctx, s.cfg.Host, topology.Fleet, id)
}

// Events is [fleet.Books.Latest], a page at a time. A limit of zero is none.
func (s *Server) Events(ctx context.Context, l fleet.Listing) (cases []fleet.Case, _ error) {
	var pages [][]fleet.Case
	for left := cmp.Or(l.Limit, math.MaxInt); left > 0; left -= l.Limit {
		l.Limit = min(left, fleet.EventsPerPage)
		page, err := eventsCall.Ask(ctx, s.cfg.Host, topology.Fleet, l)
		if err != nil {
			return nil, err
		}
		if pages = append(pages, page); len(page) < l.Limit {
			break
		}
		l.Before = page[0].Event.Start
	}
	slices.Reverse(pages)
	return slices.Concat(pages...), nil
}

// Taken is [fleet.Books.Taken].
func (s *Server) Taken(ctx context.Context, claim fleet.Names) (map[fleet.NameKey]string, error) {
	return takenCall.Ask(ctx, s.cfg.Host, topology.Fleet, claim)
}

// Claimed is [fleet.Books.Claimed].
func (s *Server) Claimed(ctx context.Context, claim fleet.Names) (fleet.NameKeys, error) {
	return claimedCall.Ask(ctx, s.cfg.Host, topology.Fleet, claim)
}

// KeysTaken is [fleet.Books.KeysTaken].
func (s *Server) KeysTaken(ctx context.Context, claim fleet.KeyOwners) (fleet.KeyOwners, error) {
	return keysTakenCall.Ask(ctx, s.cfg.Host, topology.Fleet, claim)
}

// Surroundings returns the events among which the reports of a span are placed.
func (s *Server) Surroundings(ctx context.Context, span settlement.Span) (settlement.Surroundings, error) {
	return surroundingsCall.Ask(ctx, s.cfg.Host, topology.Fleet, span)
}

// Closed is [fleet.Books.Closed], with all of its pages.
func (s *Server) Closed(ctx context.Context, q fleet.ClosedQuery) (final []settlement.Revision, _ error) {
	for {
		page, err := closedCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
		if final = append(final, page...); err != nil || len(page) < fleet.EventsPerPage {
			return final, err
		}
		q.After = page[len(page)-1].Event.Start
	}
}

// Expiring is [fleet.Books.Expiring].
func (s *Server) Expiring(ctx context.Context, before unit.UTC) (fleet.Expiring, error) {
	return expiringCall.Ask(ctx, s.cfg.Host, topology.Fleet, before)
}

// Exports returns the exports whose reports have been deleted, oldest first.
func (s *Server) Exports(ctx context.Context) ([]fleet.Export, error) {
	return exportsCall.Ask(ctx, s.cfg.Host, topology.Fleet, struct{}{})
}

// readNearest answers from this node's own seat, and so needs no quorum, if that has caught up since it started.
// Otherwise it asks the leader. The answer must not point into the books.
func readNearest[Q, A any](ctx context.Context, s *Server, c call[Q, A], question Q, read func(*fleet.Books, Q) A) (answer A, _ error) {
	if seat := s.cfg.Host.Replica(topology.Fleet); seat != nil && seat.CaughtUp() &&
		s.read(ctx, func(state *fleet.State) { answer = read(&state.Books, question) }) == nil {
		return answer, nil
	}
	return c.Ask(ctx, s.cfg.Host, topology.Fleet, question)
}

func readMeterState(b *fleet.Books, _ struct{}) fleet.MeterState { return b.MeterState() }

// MeterState returns the state of the meter's feed.
func (s *Server) MeterState(ctx context.Context) (fleet.MeterState, error) {
	return readNearest(ctx, s, meterStateCall, struct{}{}, readMeterState)
}

// Frequency returns the meter's recent samples after t. They carry their times.
func (s *Server) Frequency(ctx context.Context, t unit.UTC) (settlement.Trace, error) {
	return readNearest(ctx, s, frequencyCall, t, func(b *fleet.Books, t unit.UTC) settlement.Trace { return slices.Clone(b.Frequency(t)) })
}
