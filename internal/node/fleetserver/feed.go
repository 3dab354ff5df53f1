package fleetserver

import (
	"context"
	"errors"
	"math"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/feed"
	"prearm/internal/core/fleet"
)

var feedCall = newCall[FeedQuery, api.FeedPage]("fleet.feed")

// maxFeedWait is the longest that one call waits for news. A leader that was cut off meanwhile holds its readers up for no longer.
const maxFeedWait = 2 * time.Second

// A FeedQuery asks for one page of the feed.
type FeedQuery struct {
	// After is a cursor, [api.FeedNow], or empty for the oldest.
	After string
	// Wait is how long to wait for news, if there is none.
	Wait time.Duration
}

// Feed returns a page of the feed. It may return an empty one before the wait is over.
func (s *Server) Feed(ctx context.Context, q FeedQuery) (api.FeedPage, error) {
	return feedCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
}

func (s *Server) readFeed(ctx context.Context, _ topology.GroupID, q FeedQuery) (api.FeedPage, error) {
	cursor, err := s.findCursor(ctx, q)
	if err != nil || q.After == api.FeedNow {
		return api.FeedPage{Items: []api.FeedItem{}, Next: cursor.String()}, err
	}
	waiting, cancel := context.WithTimeout(ctx, min(q.Wait, maxFeedWait))
	defer cancel()
	var page api.FeedPage
	for read := uint64(math.MaxUint64); ; {
		applied := s.applied.next()
		reader, err := s.feedReader(ctx)
		if err == nil && reader.Last != read {
			read = reader.Last
			page, err = reader.After(cursor)
		}
		if errors.Is(err, feed.ErrForgotten) || errors.Is(err, feed.ErrTooOld) {
			err = &fleet.Refusal{Ground: fleet.Gone, Reason: err.Error()}
		}
		if err != nil || len(page.Items) > 0 || !pause(waiting, applied) {
			return page, err
		}
	}
}

// findCursor makes sure that this node still leads only if its answer could be wrong otherwise. What any seat has
// applied is true, so a reader who follows the feed adds nothing to the log.
func (s *Server) findCursor(ctx context.Context, q FeedQuery) (cursor feed.Cursor, err error) {
	given := q.After != "" && q.After != api.FeedNow
	if given {
		if cursor, err = feed.ParseCursor(q.After); err != nil {
			return cursor, &fleet.Refusal{Ground: fleet.Invalid, Reason: err.Error()}
		}
	}
	reader, err := s.feedReader(ctx)
	if err == nil && (!given || q.Wait == 0 || cursor.Entry > reader.Last) {
		if err = s.confirmLeading(); err == nil {
			reader, err = s.feedReader(ctx)
		}
	}
	switch {
	case err != nil || given:
		return cursor, err
	case q.After == api.FeedNow:
		return reader.Now()
	}
	return reader.Oldest()
}

func (s *Server) feedReader(ctx context.Context) (feed.Reader, error) {
	r := feed.Reader{Scan: func(from, to int64, visit func([]byte) error) error {
		return s.cfg.Shelf.Scan(from, to, math.MaxUint64, func(_ uint64, deposit []byte) error { return visit(deposit) })
	}}
	if s.leading() == nil {
		return r, multiraft.ErrNotLeader
	}
	err := s.read(ctx, func(state *fleet.State) { r.Last = state.Feed })
	return r, err
}
