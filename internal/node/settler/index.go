package settler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// This file reads the index of a shard's reports: where each belongs, by its home's whole history. Statements, strays, a home's
// activations, exports and the dating of a recording all go by it.

const day = 24 * time.Hour

// history returns the query for some doubted homes' reports, and the events among which to place them. Those take in a span,
// and go back from it as far as the doubts do, or as one [settlement.Surroundings] can.
func (s *Settler) history(ctx context.Context, doubts *settlement.Doubts, span settlement.Span) (extract.Query, settlement.Surroundings, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	whole := withContext(doubts.Span.Hull(span))
	for {
		around, err := s.Fleet.Surroundings(ctx, whole)
		if back := span.From.Sub(max(whole.From, around.First)); err == nil && around.Horizon.To < span.To && back > time.Hour {
			whole.From = span.From.Add(-back / 2)
			continue
		}
		whole = withContext(span).Hull(settlement.Span{From: max(whole.From, around.Horizon.From), To: min(whole.To, around.Horizon.To)})
		return extract.Query{From: whole.From, To: whole.To, Homes: doubts.Homes(), NoMembers: true, NoParts: true, Clocks: around.Clocks}, around, err
	}
}

func withContext(span settlement.Span) settlement.Span {
	span = settlement.ReportsFor(span)
	return settlement.Span{From: span.From.Add(-contextMargin), To: span.To.Add(contextMargin)}
}

// findings returns what the histories of a cut's doubted homes say of a revision's event. Once a revision is made, it has them.
func (s *Settler) findings(ctx context.Context, r *settlement.Revision, p *portion, tally *settlement.Tally, stored settlement.Findings) (settlement.Findings, error) {
	lookup := tally.Lookup()
	if _, replayed := r.Cut(p.Cut.Shard); replayed || lookup == nil {
		return stored.Of(p.Cut.Shard), nil
	}
	q, around, err := s.history(ctx, &lookup.Doubts, r.Event.Shown())
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(around.Offsets), func(o settlement.Offset) bool { return o.Event == r.Event.ID })
	if r.IsJoint(p.Cut.Shard) {
		around.Offsets = others.For(p.Cut.Shard, s.FleetConfig().Topology.Routes.Partners(p.Cut.Shard)).UpdatedBy(p.Offsets)
		movers, err := s.readMovers(ctx, r, p.Cut.Shard, func(_ *settlement.Revision, cut settlement.Cut) extract.Query {
			joint := q
			joint.Through, joint.Expired, joint.NoMembers = cut.Through, cut.Expired, false
			return joint
		})
		if err != nil {
			return nil, err
		}
		for _, x := range movers.Extracts {
			lookup.Add(around, x)
		}
	}
	q.Through, q.Expired, around.Offsets = p.Cut.Through, p.Cut.Expired, others.For(p.Cut.Shard, nil).UpdatedBy(p.Offsets)
	if err = s.Bundles(ctx, p.Cut.Shard, &q, func(x *extract.Extract) { lookup.Add(around, x) }); errors.Is(err, ErrUndated) {
		err = nil // no clock dates that history, so it can add nothing
	}
	return lookup.Findings(), err
}

// A Placed is one report, and where it belongs.
type Placed struct {
	*settlement.Placement
	// Beside are the home's reports that it was placed with, from the extract In.
	Beside []*filing.Filed
	In     *extract.Extract
	// SavedIn is [settlement.Placer.SavedIn].
	SavedIn func(*filing.Filed) shard.ID
}

// A savedReport names one copy of a report.
type savedReport struct {
	device             checkin.DeviceID
	index, fingerprint uint64
}

func savedAs(f *filing.Filed) savedReport {
	return savedReport{f.Device, f.Index, filing.Fingerprint(&f.Report)}
}

// Placements visits, once each, the reports in a shard that are of a span or may be: one device's, or with zero, all.
func (s *Settler) Placements(ctx context.Context, id shard.ID, only checkin.DeviceID, span settlement.Span, around settlement.Surroundings, visit func(Placed)) error {
	routes := s.FleetConfig().Topology.Routes
	partners, elsewhere := routes.Partners(id), map[savedReport]shard.ID{}
	savedIn := func(f *filing.Filed) shard.ID { return cmp.Or(elsewhere[savedAs(f)], id) }
	place := func(x *extract.Extract, take func(*settlement.Placement) bool) {
		placer, reports := settlement.NewPlacer(around, x), settlement.ByDevice(x)
		placer.SavedIn = savedIn
		for _, home := range slices.Sorted(maps.Keys(reports)) {
			placements := placer.Place(reports[home])
			for i := range placements {
				if p := &placements[i]; p.Meets(span) && take(p) {
					visit(Placed{p, reports[home], x, savedIn})
				}
			}
		}
	}
	var doubts settlement.Doubts
	put := map[savedReport]bool{} // off, until their homes' histories are read
	err := s.eachStretch(ctx, id, extract.Query{Device: only, NoMembers: true, NoParts: true, Clocks: around.Clocks}, span, func(x *extract.Extract, part settlement.Span) {
		place(x, func(p *settlement.Placement) bool {
			if doubts.Note(p, len(partners) > 0 && len(routes.Of(p.Device).Shards) > 1) {
				put[savedAs(p.Filed)] = true
				return false
			}
			return part.Holds(min(max(p.Crossing, span.From), span.To))
		})
	})
	if err != nil || len(put) == 0 {
		return err
	}
	q, whole, err := s.history(ctx, &doubts, span)
	if err != nil {
		return err
	}
	whole.UpdateOffsets(&around)
	around, q.Device = whole, only
	return s.joinedHistories(ctx, id, q, elsewhere, func(x *extract.Extract) {
		place(x, func(p *settlement.Placement) bool { return put[savedAs(p.Filed)] })
	})
}

// joinedHistories is [Settler.Standing] for some homes, with the reports that their other shards have saved. It notes which of them saved each.
func (s *Settler) joinedHistories(ctx context.Context, id shard.ID, q extract.Query, savedIn map[savedReport]shard.ID, visit func(*extract.Extract)) error {
	routes, asked := s.FleetConfig().Topology.Routes, q
	before, after := map[checkin.DeviceID][]filing.Filed{}, map[checkin.DeviceID][]filing.Filed{}
	for _, other := range routes.Partners(id) {
		asked.Homes = slices.DeleteFunc(slices.Clone(q.Homes), func(home checkin.DeviceID) bool { return !slices.Contains(routes.Of(home).Shards, other) })
		if other == id || len(asked.Homes) == 0 {
			continue
		}
		err := s.Standing(ctx, other, asked, func(x *extract.Extract) {
			for _, f := range x.Reports {
				side := after
				if route := routes.Of(f.Device).Shards; slices.Index(route, other) < slices.Index(route, id) {
					side = before
				}
				f.Index, f.Report = 0, filing.CopyOf(&f.Report) // its index is of another log
				side[f.Device], savedIn[savedAs(&f)] = append(side[f.Device], f), other
			}
		})
		if err != nil {
			return err
		}
	}
	return s.Standing(ctx, id, q, func(x *extract.Extract) {
		var earlier, later []filing.Filed
		for home := range settlement.ByDevice(x) {
			earlier, later = append(earlier, before[home]...), append(later, after[home]...)
		}
		x.Reports = slices.Concat(earlier, x.Reports, later)
		visit(x)
	})
}

// eachStretch visits the answer to a query for each part of a span. A year of a shard's reports would not fit in memory, so it
// reads a stretch at a time: as long a one as fits in one page, but at least a day.
func (s *Settler) eachStretch(ctx context.Context, id shard.ID, q extract.Query, span settlement.Span, visit func(x *extract.Extract, part settlement.Span)) error {
	stretch := span.To.Sub(span.From)
	for from := span.From; from <= span.To; {
		part, reports := settlement.Span{From: from, To: min(from.Add(max(stretch, day)), span.To)}, 0
		asked := withContext(part)
		q.From, q.To = asked.From, asked.To
		visitAll := func(x *extract.Extract) {
			visit(x, part)
			reports += len(x.Reports)
		}
		if stretch > day && q.Device == 0 {
			page, err := s.ExtractPage(ctx, id, q)
			if err != nil {
				return err
			}
			if page.More != 0 {
				stretch /= 4
				continue
			}
			page.DropWithdrawn()
			if err := s.KeepStanding(ctx, &page, q); err != nil {
				return err
			}
			visitAll(&page)
		} else if err := s.Standing(ctx, id, q, visitAll); err != nil {
			return err
		}
		if reports == 0 {
			stretch = 2 * max(stretch, day)
		}
		from = part.To + 1
	}
	return nil
}
