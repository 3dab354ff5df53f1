package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// Envelope returns what servers may ask of homes.
func (c *Client) Envelope(ctx context.Context) (api.FleetEnvelope, error) {
	return fetch[api.FleetEnvelope](ctx, c, get("/v1/envelope"))
}

// ErrOtherSide says that a profile has another side than its cluster.
var ErrOtherSide = errors.New("the profile does not say which way this fleet's events go: copy the anchor into it from the cluster's operator/profile.json")

// Side returns the fleet's side, by the profile's anchor.
func (c *Client) Side() plan.Side {
	if c.anchor == nil {
		return plan.Low
	}
	return c.anchor.Envelope.Side
}

// Band returns the band in which the fleet's events are found, as [Client.Side] mirrors it.
func (c *Client) Band(ctx context.Context) (plan.Band, error) {
	band, _, err := c.band(ctx)
	return band, err
}

func (c *Client) band(ctx context.Context) (_ plan.Band, timed time.Duration, _ error) {
	answer, err := fetch[api.NodeClock](ctx, c, get("/v1/clock"))
	trigger := unit.FromHz(answer.Trigger)
	if err == nil && plan.SideOf(trigger) != c.Side() {
		err = ErrOtherSide
	}
	return plan.BandOf(c.Side().Frequency(trigger)), answer.Timed.Duration(), err
}

var errNoSigningKey = errors.New("this needs the authority's signing key")

// Widen signs a widening of every home's envelope, and has it sent to them. It needs the profile's SigningKey.
func (c *Client) Widen(ctx context.Context, w warrant.Widening) error {
	if c.signingKey == nil {
		return errNoSigningKey
	}
	return c.Call(ctx, http.MethodPut, "/v1/envelope", api.Warrant{Signed: []byte(w.Sign(c.signingKey))}, nil)
}
