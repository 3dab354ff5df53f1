package shardserver

import (
	"context"
	"errors"
	"slices"

	"prearm/api/topology"
	"prearm/internal/cluster/fanout"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/availability"
	"prearm/internal/core/directive"
	"prearm/internal/core/earnings"
	"prearm/internal/core/moves"
	"prearm/internal/core/quarters"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// A call is put to a shard's leader. These are rare, so they are encoded as CBOR, by reflection.
type call[Q, A any] = rpc.LeaderCall[Q, A, refusal]

func newCall[Q, A any](name string) call[Q, A] { return rpc.LeaderCBOR[Q, A, refusal](name) }

var (
	orderCall        = newCall[directive.Order, struct{}]("shard/order")
	vetCall          = newCall[directive.Order, shard.Vetting]("shard/vet")
	suspectsCall     = newCall[int, []roster.Device]("shard/suspects")
	holdersCall      = newCall[earnings.HeldQuery, earnings.Holders]("shard/holders")
	offersCall       = newCall[earnings.OffersQuery, earnings.Offers]("shard/offers")
	leafCall         = newCall[quarters.RecordsQuery, quarters.Leaf]("shard/leaf")
	logCall          = newCall[quarters.LogQuery, quarters.Log]("shard/log")
	availabilityCall = newCall[availability.Query, []availability.PeriodFloor]("shard/availability")
	lookupCall       = newCall[[]checkin.DeviceID, []roster.Device]("shard/lookup")
	namedCall        = newCall[[]string, []checkin.DeviceID]("shard/named")
	whereaboutsCall  = newCall[[]checkin.DeviceID, []moves.Whereabouts]("shard/whereabouts")
	enrolmentsCall   = newCall[[]checkin.DeviceID, roster.Members]("shard/enrolments")
	membersCall      = newCall[page, roster.Members]("shard/members")
	searchCall       = newCall[roster.Search, roster.Found]("shard/search")
	expiringCall     = newCall[ExpiringQuery, Expiring]("shard/expiring")
)

type page struct {
	After uint64
	Limit int
}

// A refusal is an error of the shard's, in a form that can be sent.
type refusal struct {
	Text string
	Kind int // an index of refusalKinds
}

var refusalKinds = []error{roster.ErrRefused, roster.ErrNotEnrolled, shard.ErrSuperseded, shard.ErrOutOfTurn}

// refuse turns an error of the shard's into a refusal.
func refuse(err error) error {
	if err == nil {
		return nil
	}
	kind := slices.IndexFunc(refusalKinds, func(kind error) bool { return errors.Is(err, kind) })
	return refusal{Text: err.Error(), Kind: max(kind, 0)}
}

func (r refusal) Error() string { return r.Text }

func (r refusal) Unwrap() error {
	if r.Kind < 0 || r.Kind >= len(refusalKinds) {
		return roster.ErrRefused
	}
	return refusalKinds[r.Kind]
}

func (s *Server) handleCalls() {
	s.checkInCall = fanout.New(fanout.Config{
		Name: methodCheckIn, Mesh: &courier{server: s}, Leader: s.cfg.Host.Leader, Begin: s.beginCheckIn, Patience: checkInPatience,
	})
	s.summaryCall = fanout.New(fanout.Config{
		Name: methodSummary, Mesh: s.cfg.Mesh, Leader: s.cfg.Host.Leader, Begin: s.beginSummary, Patience: summaryPatience,
	})
	s.cfg.Host.HandleLeader(methodExtract, onSeat(s, serveExtract))
	s.cfg.Host.HandleLeader(methodAdmissions, onSeat(s, serveAdmissions))
	expiringCall.Handle(s.cfg.Host, onSeat(s, serveExpiring))
	holdersCall.Handle(s.cfg.Host, onSeat(s, serveHolders))
	offersCall.Handle(s.cfg.Host, onSeat(s, serveOffers))
	leafCall.Handle(s.cfg.Host, onSeat(s, serveLeaf))
	logCall.Handle(s.cfg.Host, onSeat(s, serveLog))
	orderCall.Handle(s.cfg.Host, onSeat(s, serveOrder))

	handleQuery(s, lookupCall, (*shard.Shard).Lookup)
	handleQuery(s, enrolmentsCall, (*shard.Shard).Enrolments)
	handleQuery(s, namedCall, (*shard.Shard).Named)
	handleQuery(s, whereaboutsCall, (*shard.Shard).Whereabouts)
	handleQuery(s, vetCall, (*shard.Shard).Vet)
	handleQuery(s, suspectsCall, func(state *shard.Shard, limit int) ([]roster.Device, error) {
		return state.Suspects(limit), nil
	})
	handleQuery(s, availabilityCall, func(state *shard.Shard, q availability.Query) ([]availability.PeriodFloor, error) {
		return state.Availability(q), nil
	})
	handleQuery(s, searchCall, func(state *shard.Shard, q roster.Search) (roster.Found, error) {
		q.Limit = min(q.Limit, MaxPage)
		return state.Search(q), nil
	})
	handleQuery(s, membersCall, func(state *shard.Shard, p page) (roster.Members, error) {
		return state.Page(p.After, p.Limit), nil
	})
}

// onSeat returns a handler that serves each request with the proposer of the shard that it is for.
func onSeat[Q, A any](s *Server, serve func(context.Context, *proposer, Q) (A, error)) func(context.Context, topology.GroupID, Q) (A, error) {
	return func(ctx context.Context, id topology.GroupID, question Q) (none A, _ error) {
		p := s.proposer(shard.ID(id))
		if p == nil {
			return none, multiraft.ErrNotLeader
		}
		return serve(ctx, p, question)
	}
}

// leader returns the proposer of a shard that this node leads.
func (s *Server) leader(id shard.ID) (*proposer, error) {
	if p := s.proposer(id); p != nil {
		if _, leading := p.group.Leading(); leading {
			return p, nil
		}
	}
	return nil, multiraft.ErrNotLeader
}

// handleQuery has the leader answer a call from its state, once a commit has shown that it still leads.
func handleQuery[Q, A any](s *Server, c call[Q, A], read func(*shard.Shard, Q) (A, error)) {
	c.Handle(s.cfg.Host, onSeat(s, func(ctx context.Context, p *proposer, question Q) (answer A, err error) {
		if _, err := p.barrier(ctx); err != nil {
			return answer, err
		}
		if unread := p.read(ctx, func(state *shard.Shard) { answer, err = read(state, question) }); unread != nil {
			return answer, unread
		}
		return answer, refuse(err)
	}))
}

// serveOrder commits an order. The fleet group checks and audits every one, so no node but its leader has cause to ask.
func serveOrder(ctx context.Context, p *proposer, order directive.Order) (taken struct{}, _ error) {
	if leader, ok := p.server.cfg.Host.Leader(topology.Fleet); !ok || leader != multiraft.Asker(ctx) {
		return taken, errors.New("only the fleet group's leader may ask that of a shard")
	}
	j := &job{order: &order}
	err := p.do(ctx, j)
	if err == nil && errors.Is(j.result.Err, shard.ErrOutOfTurn) {
		err = refuse(j.result.Err)
	}
	return taken, err
}
