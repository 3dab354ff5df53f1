package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"prearm/api"
)

const (
	feedWait  = 25 * time.Second
	feedPause = time.Second
)

// Feed returns the items after a cursor, which may also be [api.FeedNow], or empty for the oldest. If there
// are none yet, it waits for one for up to the given time, which is a minute at most.
func (c *Client) Feed(ctx context.Context, after string, wait time.Duration) (api.FeedPage, error) {
	path := fmt.Sprintf("/v1/feed?after=%s&wait_s=%d", url.QueryEscape(after), wait/time.Second)
	return fetch[api.FeedPage](ctx, c, request{method: http.MethodGet, path: path, timeout: wait + defaultTimeout})
}

// FollowFeed gives take each item after a cursor, once and in order, until ctx ends, take fails or the cluster refuses. It waits
// through outages, and tells away of each failed try. A refusal with the status 410 says that the feed cannot go on without a gap.
func (c *Client) FollowFeed(ctx context.Context, after string, take func(api.FeedItem) error, away func(error)) error {
	for ctx.Err() == nil {
		page, err := c.Feed(ctx, after, feedWait)
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status < http.StatusInternalServerError {
			return err
		}
		if err != nil && ctx.Err() == nil {
			away(err)
			select {
			case <-time.After(feedPause):
			case <-ctx.Done():
			}
			continue
		}
		for _, item := range page.Items {
			if err := take(item); err != nil {
				return err
			}
		}
		after = page.Next
	}
	return ctx.Err()
}
