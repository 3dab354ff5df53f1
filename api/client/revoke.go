package client

import (
	"context"
	"encoding/hex"
	"net/http"
	"net/url"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// Revoke shuts a device out for good. It needs the authority. With the profile's SigningKey, the device is told too, and stops.
func (c *Client) Revoke(ctx context.Context, id checkin.DeviceID) error {
	return c.revoke(ctx, id, url.Values{})
}

// Disown revokes a device that was never the fleet's, and frees its share at once.
func (c *Client) Disown(ctx context.Context, id checkin.DeviceID) error {
	return c.revoke(ctx, id, url.Values{"disown": {"true"}})
}

func (c *Client) revoke(ctx context.Context, id checkin.DeviceID, query url.Values) error {
	if c.signingKey != nil {
		d, err := c.Device(ctx, id)
		if err != nil {
			return err
		}
		signed := handshake.SignRevocation(c.signingKey, id, d.PublicKey) // not d.ID, which is only a node's word
		query.Set("signature", hex.EncodeToString(signed[:]))
	}
	path := url.URL{Path: "/v1/devices/" + id.String(), RawQuery: query.Encode()}
	return c.Call(ctx, http.MethodDelete, path.String(), nil, nil)
}
