package client

import (
	"context"
	"errors"
	"net/http"

	"prearm/api"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// Envelope returns what servers may ask of homes.
func (c *Client) Envelope(ctx context.Context) (api.FleetEnvelope, error) {
	return fetch[api.FleetEnvelope](ctx, c, get("/v1/envelope"))
}

// Band returns the band in which the fleet's events are found.
func (c *Client) Band(ctx context.Context) (plan.Band, error) {
	answer, err := fetch[api.NodeClock](ctx, c, get("/v1/clock"))
	return plan.BandOf(unit.FromHz(answer.Trigger)), err
}

var errNoSigningKey = errors.New("this needs the authority's signing key")

// Widen signs a widening of every home's envelope, and has it sent to them. It needs the profile's SigningKey.
func (c *Client) Widen(ctx context.Context, w warrant.Widening) error {
	if c.signingKey == nil {
		return errNoSigningKey
	}
	return c.Call(ctx, http.MethodPut, "/v1/envelope", api.Warrant{Signed: []byte(w.Sign(c.signingKey))}, nil)
}
