package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"prearm/api"
	"prearm/protocol/warrant"
)

// OrderTest signs a test, and has a region play it. It needs the profile's SigningKey.
func (c *Client) OrderTest(ctx context.Context, region string, test *warrant.Test) error {
	if c.signingKey == nil {
		return errNoSigningKey
	}
	return c.Call(ctx, http.MethodPut, "/v1/test", api.TestOrder{Region: region, Warrant: api.Warrant{Signed: []byte(test.Sign(c.signingKey))}}, nil)
}

// StopTest stops the test that is being played, or is about to be. Each home stops at its next check-in.
func (c *Client) StopTest(ctx context.Context) error {
	return c.Call(ctx, http.MethodDelete, "/v1/test", nil, nil)
}

// TestLog returns what the homes have so far reported of a test.
func (c *Client) TestLog(ctx context.Context, test api.Test) (api.TestLog, error) {
	query := url.Values{"region": {test.Region}, "start": {test.Start.UTC().Format(time.RFC3339Nano)}, "end": {test.End.UTC().Format(time.RFC3339Nano)}}
	return fetch[api.TestLog](ctx, c, get("/v1/test/log?"+query.Encode()))
}
