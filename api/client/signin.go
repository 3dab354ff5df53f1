package client

import (
	"context"
	"net/http"

	"prearm/api"
)

// Provider returns the OpenID Connect provider. Its issuer is empty if there is none.
func (c *Client) Provider(ctx context.Context) (api.Provider, error) {
	return fetch[api.Provider](ctx, c, quick("/v1/provider"))
}

// SetProvider sets the provider or, with an empty issuer, turns sign-in off. It ends every session, and needs the authority.
func (c *Client) SetProvider(ctx context.Context, p api.Provider) error {
	if p.Issuer == "" {
		return c.Call(ctx, http.MethodDelete, "/v1/provider", nil, nil)
	}
	return c.Call(ctx, http.MethodPut, "/v1/provider", p, nil)
}
