package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"prearm/api"
)

func slowly(path string) request {
	return request{method: http.MethodGet, path: path, timeout: longTimeout}
}

func regionPeriod(region string, from, to time.Time) string {
	return "?region=" + url.QueryEscape(region) + "&" + period(from, to)
}

// TallyRecords returns a region's records of the quarter-hour that a time lies in.
func (c *Client) TallyRecords(ctx context.Context, region string, at time.Time) ([]api.TallyRecord, error) {
	return fetchMany[[]api.TallyRecord](ctx, c, slowly("/v1/continuous/records?"+url.Values{"region": {region}, "at": {at.Format(time.RFC3339)}}.Encode()))
}

// AllTallyRecords returns a CSV file of a region's records of the quarter-hours that begin in a period. The caller must close it.
func (c *Client) AllTallyRecords(ctx context.Context, region string, from, to time.Time) (io.ReadCloser, error) {
	return c.Open(ctx, http.MethodGet, "/v1/continuous/records.csv"+regionPeriod(region, from, to))
}

// QuarterScores returns the scores of the quarter-hours that begin from one time until just before another; with zero times, in the last day.
func (c *Client) QuarterScores(ctx context.Context, from, to time.Time) ([]api.QuarterScore, error) {
	return fetch[[]api.QuarterScore](ctx, c, slowly("/v1/continuous/scores?"+period(from, to)))
}

// MeasuredLog returns each second of a region's log, from one time until just before another, or until now.
func (c *Client) MeasuredLog(ctx context.Context, region string, from, to time.Time) ([]api.LogSecond, error) {
	return fetchMany[[]api.LogSecond](ctx, c, slowly("/v1/continuous/log"+regionPeriod(region, from, to)))
}

// NordicLog returns that as a CSV file in the Nordic operators' columns. The caller must close it.
func (c *Client) NordicLog(ctx context.Context, region string, from, to time.Time) (io.ReadCloser, error) {
	return c.Open(ctx, http.MethodGet, "/v1/continuous/log.csv"+regionPeriod(region, from, to))
}
