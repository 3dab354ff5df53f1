package settler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	pageTimeout = 30 * time.Second
	// stormPause is the wait before each page is read, while a storm may be coming.
	stormPause = time.Second
	// maxSummaryAge is the age beyond which a shard's summary says nothing of a storm.
	maxSummaryAge = 10 * time.Second

	// sliceBytes bounds the encoded reports that one reader holds, beside a page, and also the records that it makes of them.
	// A full shard's storm takes a twelfth of it, and its records three fifths. A node of four cores has up to seven readers.
	sliceBytes = 48 << 20
	// maxUndated is how many reports of each home may be of any time, before reading them all is no use.
	maxUndated = 64
)

// ErrUndated is returned if months of reports may all be of the time that was asked for.
var ErrUndated = errors.New("no meter read the nodes' clocks while they were made")

// Bundles visits the reports that a query asks for, a few dozen homes at a time: see [extract.Pile]. Nearly always the shard is read
// once. If its reports do not fit, it is read again for each slice of its homes, so that memory does not grow with what is stored.
// visit may change q.NoParts for the later slices, and must not keep the reports.
func (s *Settler) Bundles(ctx context.Context, id shard.ID, q *extract.Query, visit func(*extract.Extract)) error {
	pile, eras := extract.NewPile(*q, s.room()), otherEras{}
	for asked := *q; ; asked.Through, asked.NoMembers, asked.NoParts = pile.Through(), true, q.NoParts {
		if err := s.fillPile(ctx, id, asked, pile); err != nil {
			return err
		}
		more := pile.Overflowed()
		if more {
			if err := s.refuseUndated(ctx, id, pile.Through(), pile.Undated(maxUndated)); err != nil {
				return err
			}
		}
		err := pile.Empty(func(x *extract.Extract) (err error) {
			if x.Shard = id; !q.Movers { // whose parts and withdrawals may be of reports in other shards
				x.JoinParts()
			}
			if err = eras.add(ctx, s, *q, x); err == nil {
				visit(x)
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil || !more {
			return err
		}
	}
}

func (s *Settler) room() int { return cmp.Or(s.sliceBytes, sliceBytes) }

// fillPile reads a page at a time, so that no call grows with what is stored.
func (s *Settler) fillPile(ctx context.Context, id shard.ID, q extract.Query, pile *extract.Pile) error {
	for {
		page, err := s.encodedPage(ctx, id, q)
		if err != nil {
			return err
		}
		if q.After, err = pile.Add(page); err != nil || q.After == 0 {
			return unread(id, err)
		}
		q.Through, q.NoMembers = pile.Through(), true
	}
}

// refuseUndated returns ErrUndated if most homes are undated. It counts the homes on the
// roster: a few that lie could be most of those that have reports (promise 8).
func (s *Settler) refuseUndated(ctx context.Context, id shard.ID, through uint64, undated int) error {
	if undated == 0 {
		return nil
	}
	homes, err := s.roster(ctx, id, through)
	if err != nil || 2*undated <= len(homes) {
		return err
	}
	return fmt.Errorf("most homes of shard %d have over %d reports that may be of that time, since %w: "+
		"say how far cluster time was out in all of that period, with prearm clock link", id, maxUndated, ErrUndated)
}

// roster returns a shard's members as of a log entry, in order of enrolment.
func (s *Settler) roster(ctx context.Context, id shard.ID, through uint64) ([]roster.Member, error) {
	x, err := s.ExtractPage(ctx, id, extract.Query{Through: through, After: through})
	return x.Members, err
}

// eachPage visits the pages of the answer to a query, as they were saved.
func (s *Settler) eachPage(ctx context.Context, id shard.ID, q extract.Query, visit func(*extract.Extract)) error {
	for {
		page, err := s.ExtractPage(ctx, id, q)
		if err != nil {
			return err
		}
		if visit(&page); page.More == 0 {
			return nil
		}
		q.After, q.Through = page.More, page.Through
	}
}

// ExtractPage reads one page of a shard's reports.
func (s *Settler) ExtractPage(ctx context.Context, id shard.ID, q extract.Query) (extract.Extract, error) {
	page, err := s.encodedPage(ctx, id, q)
	if err != nil {
		return extract.Extract{}, err
	}
	x, err := extract.DecodeExtract(page)
	if x.Shard = id; err != nil {
		return x, unread(id, err)
	}
	err = new(otherEras).add(ctx, s, q, &x)
	return x, err
}

func (s *Settler) encodedPage(ctx context.Context, id shard.ID, q extract.Query) ([]byte, error) {
	ctx, cancel := s.GiveWay(ctx)
	defer cancel()
	page, err := s.Shards.Extract(ctx, id, q)
	return page, unread(id, err)
}

func unread(id shard.ID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("reading the reports of shard %d: %w", id, err)
}

// GiveWay returns the context for reading one page, after a pause if there may
// be a storm: re-arming the fleet comes before any export.
func (s *Settler) GiveWay(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.stormy() {
		clock.Sleep(ctx, stormPause)
	}
	return context.WithTimeout(ctx, pageTimeout)
}

// stormy reports whether over a hundredth of the fleet is responding. Devices say so
// in the check-ins that fall during a dip, which gives warning of the storm.
func (s *Settler) stormy() bool {
	var responding, enrolled int
	for _, id := range s.FleetConfig().Topology.Shards() {
		summary, known := s.Shards.LastKnown(id)
		if known && s.Now().Sub(summary.Time) < maxSummaryAge {
			responding += summary.Responding
			enrolled += summary.Enrolled
		}
	}
	return responding*100 > enrolled
}
