package apiserver

import (
	"context"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/node/fleetserver"
)

type feedQuery struct {
	After string `query:"after" doc:"An item's cursor, or a page's next. With now, the page is empty and its next is the feed's end. Without it, the feed is read from its oldest item. The answer is 410 if the feed cannot go on from there without a gap."`
	Wait  int    `query:"wait_s" default:"25" minimum:"0" maximum:"60" doc:"How long to wait if there is no item yet. The answer comes as soon as there is one."`
}

func (s *Server) feedRoutes() {
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/feed", id: "read-feed", summary: "Wait for the next events, statements, alarms and changes of devices",
		timeout: time.Minute + 2*defaultTimeout, gate: s.feeds,
	}, s.readFeed)
}

func (s *Server) readFeed(ctx context.Context, in *feedQuery) (*body[api.FeedPage], error) {
	end, after := time.Now().Add(time.Duration(in.Wait)*time.Second), in.After
	for {
		asking, cancel := context.WithTimeout(ctx, defaultTimeout)
		page, err := s.cfg.Fleet.Feed(asking, fleetserver.FeedQuery{After: after, Wait: max(time.Until(end), 0)})
		cancel()
		if err != nil || len(page.Items) > 0 || after == api.FeedNow || !time.Now().Before(end) {
			return reply(page, err)
		}
		after = page.Next
	}
}
