package settler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
)

// cutJointly cuts the logs of the shards between which devices have moved, before any is read. So each portion
// sees the same moves. It returns the cuts that are left, since a shard that does not answer is lacking.
func (s *Settler) cutJointly(ctx context.Context, r *settlement.Revision, cuts []settlement.Cut) (left []settlement.Cut) {
	routed := s.FleetConfig().Topology.Routes.Shards()
	var asking sync.WaitGroup
	for i := range cuts {
		if cut := &cuts[i]; slices.Contains(routed, cut.Shard) {
			asking.Go(func() {
				x, _ := s.ExtractPage(ctx, cut.Shard, timelineQuery) // Through stays zero if it fails
				cut.Through = x.Through
			})
		}
	}
	asking.Wait()
	for _, cut := range cuts {
		switch {
		case cut.Through != 0:
			r.Joint = append(r.Joint, cut)
		case slices.Contains(routed, cut.Shard):
			r.Lacking = append(r.Lacking, cut.Shard)
			continue
		}
		left = append(left, cut)
	}
	for _, id := range r.Lacking {
		if slices.Contains(routed, id) {
			r.Joint = append(r.Joint, settlement.Cut{Shard: id})
		}
	}
	return left
}

// timelineQuery asks for only the end of a shard's log, and its timeline.
var timelineQuery = extract.Query{After: 1 << 62, NoMembers: true}

// readMovers reads the devices that have moved to or from a shard. Routes only grow, so the present ones name every shard that had them.
func (s *Settler) readMovers(ctx context.Context, r *settlement.Revision, id shard.ID, ask func(*settlement.Revision, settlement.Cut) extract.Query) (*settlement.Movers, error) {
	routes := s.FleetConfig().Topology.Routes
	partners := routes.Partners(id)
	extracts := make([]extract.Extract, len(r.Joint))
	var reading errgroup.Group
	reading.SetLimit(workers())
	for i, cut := range r.Joint {
		if cut.Through == 0 || !slices.Contains(partners, cut.Shard) {
			continue
		}
		q := ask(r, cut)
		q.Movers, q.From, q.To = true, q.From.Add(-contextMargin), q.To.Add(contextMargin)
		reading.Go(func() error { return s.Bundles(ctx, cut.Shard, &q, extracts[i].Gather) })
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	// A shard has had a device only if the fleet group sent it there, and the shard that enrolled it has let it go, or has forgotten it.
	settlement.DropStays(extracts, func(in *extract.Extract, device checkin.DeviceID) bool {
		return !slices.Contains(routes.Of(device).Shards, in.Shard)
	})
	kept, unreleased := make(map[checkin.DeviceID]bool), settlement.Unreleased(extracts)
	for _, first := range slices.Sorted(maps.Keys(unreleased)) {
		if !r.IsJoint(first) || !slices.Contains(partners, first) {
			continue
		}
		roster, err := s.roster(ctx, first, r.JointCut(first).Through)
		if err != nil {
			return nil, err
		}
		for _, m := range roster {
			kept[m.ID] = unreleased[first][m.ID]
		}
	}
	settlement.DropStays(extracts, func(_ *extract.Extract, device checkin.DeviceID) bool { return kept[device] })
	return r.GatherMovers(id, extracts), nil
}

// Standing is [Settler.Bundles], less the reports that other shards have withdrawn, or had saved first.
func (s *Settler) Standing(ctx context.Context, id shard.ID, q extract.Query, visit func(*extract.Extract)) error {
	var failure error
	elsewhere := sync.OnceValues(func() (*extract.Elsewhere, error) { return s.elsewhere(ctx, id, q) })
	err := s.Bundles(ctx, id, &q, func(x *extract.Extract) {
		if len(x.Reports) > 0 {
			var e *extract.Elsewhere
			if e, failure = elsewhere(); failure == nil {
				failure = s.prune(ctx, e, id, x)
			}
		}
		if failure == nil {
			visit(x)
		}
	})
	return cmp.Or(err, failure)
}

// KeepStanding drops the same from the answer to a query (promise 10).
func (s *Settler) KeepStanding(ctx context.Context, x *extract.Extract, q extract.Query) error {
	if len(x.Reports) == 0 {
		return nil
	}
	e, err := s.elsewhere(ctx, x.Shard, q)
	if err != nil {
		return err
	}
	return s.prune(ctx, e, x.Shard, x)
}

const (
	// exportMargin allows for a report that is dated by a wrong clock.
	exportMargin = 26 * time.Hour
	// askedAtOnce bounds one question about reports, to about 200 kB.
	askedAtOnce = 2000
)

// prune is [extract.Elsewhere.Prune], once the other shards have said which of the movers' reports they may have exported.
func (s *Settler) prune(ctx context.Context, e *extract.Elsewhere, own shard.ID, x *extract.Extract) error {
	config, asked := s.FleetConfig(), make(map[shard.ID][]filing.Filed)
	for i := 0; i < len(x.Reports) && config.Retention.Before != 0 && config.Epoch > 1; i++ {
		if f := x.Reports[i]; f.Report.Crossing < config.Retention.Before.Add(exportMargin) {
			for _, id := range config.Topology.Routes.Of(f.Device).Shards {
				if id != own {
					asked[id] = append(asked[id], f)
				}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(asked)) {
		for some := range slices.Chunk(asked[id], askedAtOnce) {
			q := timelineQuery
			q.Movers, q.Remembered = true, filing.Question(some)
			page, err := s.ExtractPage(ctx, id, q)
			if err != nil {
				return err
			}
			e.Add(id, &page)
		}
	}
	e.Prune(x)
	return nil
}

func (s *Settler) elsewhere(ctx context.Context, own shard.ID, q extract.Query) (*extract.Elsewhere, error) {
	q.Movers, q.NoParts, q.Through = true, true, 0
	routes := s.FleetConfig().Topology.Routes
	e := extract.NewElsewhere(own)
	for _, id := range routes.Partners(own) {
		err := s.eachPage(ctx, id, q, func(page *extract.Extract) {
			page.Reports = slices.DeleteFunc(page.Reports, func(f filing.Filed) bool {
				route := routes.Of(f.Device).Shards
				return !slices.Contains(route, own) || !slices.Contains(route, id)
			})
			e.Add(id, page)
		})
		if err != nil {
			return nil, err
		}
	}
	return e, nil
}

// otherEras are the timelines of the shards that have been asked for them.
type otherEras struct {
	asked     []shard.ID
	timelines []timeline.Timeline
}

// add lets the answer to q date the reports that moved devices had dated by their earlier shards.
func (o *otherEras) add(ctx context.Context, s *Settler, q extract.Query, x *extract.Extract) error {
	if !q.NoMembers || q.After != 0 || q.Movers { // a statement goes by its joint cuts instead
		return nil
	}
	routes := s.FleetConfig().Topology.Routes
	for i := 0; i < len(x.Reports) && routes != nil; i++ {
		for _, id := range routes.Of(x.Reports[i].Device).Shards {
			if id == x.Shard || slices.Contains(o.asked, id) {
				continue
			}
			other, err := s.ExtractPage(ctx, id, timelineQuery)
			if err != nil {
				return err
			}
			o.asked, o.timelines = append(o.asked, id), append(o.timelines, other.Timeline)
		}
	}
	x.Timeline = x.Timeline.Beside(o.timelines)
	return nil
}
