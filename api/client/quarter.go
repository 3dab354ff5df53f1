package client

import (
	"context"
	"net/url"
	"time"

	"prearm/api"
)

func between(from, to time.Time) string {
	return "?" + url.Values{"from": {from.Format(time.RFC3339)}, "to": {to.Format(time.RFC3339)}}.Encode()
}

// TallyRecords returns a region's records of the quarter-hour that a time lies in.
func (c *Client) TallyRecords(ctx context.Context, region string, at time.Time) ([]api.TallyRecord, error) {
	return fetch[[]api.TallyRecord](ctx, c, get("/v1/continuous/records?"+url.Values{"region": {region}, "at": {at.Format(time.RFC3339)}}.Encode()))
}

// QuarterScores returns the scores of the quarter-hours that begin from one time until just before another.
func (c *Client) QuarterScores(ctx context.Context, from, to time.Time) ([]api.QuarterScore, error) {
	return fetch[[]api.QuarterScore](ctx, c, get("/v1/continuous/scores"+between(from, to)))
}

// MeasuredLog returns each second of a region's log, from one time until just before another.
func (c *Client) MeasuredLog(ctx context.Context, region string, from, to time.Time) ([]api.LogSecond, error) {
	return fetch[[]api.LogSecond](ctx, c, get("/v1/continuous/log"+between(from, to)+"&region="+url.QueryEscape(region)))
}
