package settler

import (
	"context"
	"errors"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/deposit"
	"prearm/internal/core/extract"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// This file has what a shard's leader does for a statement.

// contextMargin is how much further each way reports are read, to help place others.
const contextMargin = settlement.Context

var portionJob = NewJob[task, portion]("portion")

// A task asks about one cut of a revision.
type task struct {
	Revision settlement.Revision
	// A Cut whose Through is zero is made at the end of the log.
	Cut settlement.Cut
	// Format, unless empty, asks for the rows in place of the series.
	Format settlement.Format `json:",omitempty"`
	Region string            `json:",omitempty"`
	// Becomes, unless zero, is the number that a draft is about to get.
	Becomes int `json:",omitempty"`
	// Closed are the other events' statements that may hold the same reports.
	Closed []settlement.Revision `json:",omitempty"`
}

func taskFor(r *settlement.Revision, cut settlement.Cut) task {
	return task{Revision: r.Of(cut.Shard), Cut: cut}
}

// A portion is what is kept of one shard's records of an event.
type portion struct {
	Cut settlement.Cut
	// Reach holds the times at which placing looked for events.
	Reach settlement.Span
	// Offsets and Findings are those by which its reports were placed.
	Offsets  settlement.Offsets  `json:",omitempty"`
	Findings settlement.Findings `json:",omitempty"`
	// Guests are [settlement.Movers.Guests].
	Guests []checkin.DeviceID `json:",omitempty"`
	// Series is an encoded [settlement.Series], and TooSoon is [settlement.Turnout.TooSoon].
	Series  []byte `json:",omitempty"`
	TooSoon bool   `json:",omitempty"`
	// Rows are in the task's format, and compressed.
	Rows []byte `json:",omitempty"`

	earnings settlement.PackedEarnings
	// movers are left out of the shard's own reports. moved are the records of those that it had when the event began.
	movers *settlement.Movers
	moved  []*settlement.Folded
}

// addClues adds the offsets and the findings by which it placed an event's reports. A leader speaks only for its own shard.
func (p *portion) addClues(to *settlement.Surroundings, event settlement.EventID) {
	for _, o := range p.Offsets[:min(len(p.Offsets), settlement.MaxOffsets)] {
		if o.Shard = p.Cut.Shard; o.Event == event {
			to.Offsets = append(to.Offsets, o)
		}
	}
	for _, home := range p.Guests[:min(len(p.Guests), topology.MaxRoutes)] {
		to.Guests = append(to.Guests, settlement.Guest{Home: home, Event: event, Shard: p.Cut.Shard})
	}
	for _, f := range p.Findings {
		f.Shard = p.Cut.Shard
		to.Findings = append(to.Findings, f)
	}
}

// A keeper takes what it needs from some of a shard's records, which are then dropped.
type keeper func([]settlement.Record)

func (s *Settler) makePortion(ctx context.Context, _ shard.ID, t task) (portion, error) {
	if t.Format != "" {
		return s.makeRows(ctx, &t)
	}
	r, fetch := &t.Revision, t
	fetch.Format, fetch.Revision.Number = settlement.CSV, t.Becomes
	prepare := t.Becomes != 0 && !r.IsJoint(t.Cut.Shard) // a mover's name is in another shard
	series, turnout, rows := settlement.NewSeries(r.Event), settlement.Turnout{}, s.rowWriter(&fetch)
	series.Region = s.regionOf(t.Cut.Shard)
	p, err := s.readPortion(ctx, r, t.Cut, func(records []settlement.Record) {
		series.Add(records)
		if turnout.Add(r, records); prepare {
			rows.add(records)
		}
	})
	if err != nil {
		return p, err
	}
	p.Series, p.TooSoon = series.Append(nil), turnout.TooSoon(r)
	s.Earnings.keep(claimOf(r, p.Cut), p.earnings, s.FleetConfig().Retention.Before)
	if fetch.Cut = p.Cut; len(rows.named) >= leastReadyRows {
		s.stock.put(readyRows{s.rowsKey(&fetch), rows.named, slices.Clone(rows.bytes())})
	}
	return p, nil
}

// queryFor asks for the reports of a revision's event, in one of its cuts.
func queryFor(r *settlement.Revision, cut settlement.Cut) extract.Query {
	span := r.Around.Holes.Reports(r.Event)
	if until := r.PaidUntil(); until > span.To {
		span.To = until // later events may have paid for some of that time
	}
	if r.Since != 0 {
		span = span.Hull(settlement.ReportsFor(settlement.Span{From: r.Since, To: r.Since}))
	}
	if r.Neighbours.To != 0 {
		span = span.Hull(settlement.ReportsFor(r.Neighbours))
	}
	return extract.Query{From: span.From, To: span.To, Through: cut.Through, Expired: cut.Expired, RatedAt: r.Event.End, Clocks: r.Around.Clocks}
}

// readPortion folds one shard's reports, and gives the records to keep.
func (s *Settler) readPortion(ctx context.Context, r *settlement.Revision, cut settlement.Cut, keep keeper) (portion, error) {
	p := portion{Cut: settlement.Cut{Shard: cut.Shard, Expired: cut.Expired}, movers: new(settlement.Movers)}
	var earnings settlement.Earnings
	err := s.fill(ctx, r, &p, queryFor(r, cut), func(records []settlement.Record) {
		earnings = earnings.With(records)
		keep(records)
	})
	p.earnings = earnings.Pack()
	p.Cut.Earnings = p.earnings.Sum()
	return p, err
}

// fill first counts what the whole shard says of the event, and then makes its records final. If their dates alone
// do not place all of the reports, it counts again with the reports before and after them, which may rule some events out.
// If the homes then agree on how far a clock was out, it counts once more by that, and likewise by what their histories show.
func (s *Settler) fill(ctx context.Context, r *settlement.Revision, p *portion, q extract.Query, keep keeper) error {
	r, stored := new(*r), r.Around.Findings
	r.Around.Offsets, r.Around.Findings = nil, nil
	tally, whole, err := s.count(ctx, r, p, q)
	q.Through = p.Cut.Through
	if err == nil && tally.Doubt {
		q.From = q.From.Add(-contextMargin)
		q.To = q.To.Add(contextMargin)
		tally, whole, err = s.count(ctx, r, p, q)
	}
	if err != nil {
		return err
	}
	if p.Reach, p.Offsets = tally.Reach, tally.Offsets(); len(p.Offsets) > 0 {
		r.Around.Offsets = p.Offsets
		if tally, whole, err = s.count(ctx, r, p, q); err != nil {
			return err
		}
	}
	if p.Findings, err = s.findings(ctx, r, p, tally, stored); err == nil && len(p.Findings) > 0 {
		r.Around.Findings = p.Findings
		tally, whole, err = s.count(ctx, r, p, q)
	}
	if err != nil {
		return err
	}
	if made, replayed := r.Cut(p.Cut.Shard); !replayed || made.Misdated {
		if err := s.compare(ctx, r, p, tally); err != nil {
			return err
		}
	}
	if search := tally.Search(); search != nil {
		if err := s.search(ctx, r, p, search); err != nil {
			return err
		}
	}
	p.Reach, p.Guests = p.Reach.Hull(tally.Reach), p.movers.Guests(p.moved)

	finish := func(f *settlement.Folded) {
		tally.Apply(f)
		p.Cut.Totals.Add(settlement.Total(f.Records))
		p.Cut.Digest += settlement.Digest(f.Records)
		keep(f.Records)
	}
	for _, f := range p.moved {
		finish(f)
	}
	if whole == nil {
		return s.Bundles(ctx, p.Cut.Shard, &q, func(x *extract.Extract) { finish(r.Fold(p.movers.LeaveOut(x))) })
	}
	for i, f := range whole {
		finish(f)
		whole[i] = nil
	}
	return nil
}

// count tallies a shard's records. It returns them too, unless they take too much memory.
func (s *Settler) count(ctx context.Context, r *settlement.Revision, p *portion, q extract.Query) (tally *settlement.Tally, whole []*settlement.Folded, err error) {
	tally = r.NewTally()
	if r.IsJoint(p.Cut.Shard) { // they are read afresh, since folding changes their dates
		if p.movers, err = s.readMovers(ctx, r, p.Cut.Shard, queryFor); err != nil {
			return nil, nil, err
		}
	}
	p.moved = nil
	for _, x := range p.movers.Extracts {
		p.moved = append(p.moved, p.movers.Post(r.Fold(x), s.regionOf))
		tally.Add(p.moved[len(p.moved)-1])
	}
	bundles, held := 0, 0
	err = s.Bundles(ctx, p.Cut.Shard, &q, func(x *extract.Extract) {
		if bundles++; bundles == 1 {
			p.Cut.Through, p.Cut.FirstMinute = x.Through, x.FirstMinute(q)
		}
		folded := r.Fold(p.movers.LeaveOut(x))
		tally.Add(folded)
		if !q.NoParts {
			whole, held = append(whole, folded), held+folded.Detach()
		}
		if held > s.room() {
			whole, q.NoParts = nil, true // the records will be folded again, and counting needs no power
		}
	})
	if r.IsJoint(p.Cut.Shard) {
		p.Cut.FirstMinute -= int64(contextMargin / time.Minute) // its movers are read with that margin
	}
	return tally, whole, err
}

// compare reads the reports round an event that trusts a clock, in case that was out by the time between two like dips.
func (s *Settler) compare(ctx context.Context, r *settlement.Revision, p *portion, tally *settlement.Tally) error {
	c := tally.Compare()
	if c == nil {
		return nil
	}
	q := extract.Query{From: c.Span.From, To: c.Span.To, Through: p.Cut.Through, Expired: p.Cut.Expired, NoParts: true, Clocks: r.Around.Clocks}
	first := p.Cut.FirstMinute
	err := s.Bundles(ctx, p.Cut.Shard, &q, func(x *extract.Extract) {
		first = min(first, x.FirstMinute(q))
		c.Add(x)
	})
	if errors.Is(err, ErrUndated) {
		return nil // the times around the event have no clock to compare
	}
	if p.Cut.Misdated = err == nil && c.Finish(); p.Cut.Misdated {
		p.Cut.FirstMinute = first
	}
	return err
}

// search allows for an event whose clock was wrong. It reads the shard's whole archive for the reports that a portion misses.
func (s *Settler) search(ctx context.Context, r *settlement.Revision, p *portion, search *settlement.Search) error {
	q := extract.Query{To: settlement.LastTime, Through: p.Cut.Through, Expired: p.Cut.Expired, NoMembers: true, NoParts: true, Clocks: r.Around.Clocks}
	if err := s.eachPage(ctx, p.Cut.Shard, q, search.Add); err != nil {
		return err
	}
	if earliest, needed := search.Finish(); needed {
		p.Cut.FirstMinute = min(p.Cut.FirstMinute, deposit.Minute(earliest))
	}
	return nil
}
