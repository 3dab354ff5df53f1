package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// ErrUntold says that a device has been revoked, but by a cluster in the first format, which cannot tell it so.
var ErrUntold = errors.New("it is shut out, but follows its fallback until you run prearm cluster commit-upgrade, and revoke it again")

// Revoke shuts a device out for good. It needs the authority. With the profile's SigningKey, the device is told too, and stops.
func (c *Client) Revoke(ctx context.Context, id checkin.DeviceID) error {
	return c.revoke(ctx, id, url.Values{})
}

// Disown revokes a device that was never the fleet's, and frees its share at once.
func (c *Client) Disown(ctx context.Context, id checkin.DeviceID) error {
	return c.revoke(ctx, id, url.Values{"disown": {"true"}})
}

// RevokeAgain is Revoke, or Disown, for a device whose revocation at a time has been forgotten.
func (c *Client) RevokeAgain(ctx context.Context, id checkin.DeviceID, disown bool, since time.Time) error {
	return c.revoke(ctx, id, url.Values{"disown": {strconv.FormatBool(disown)}, "since": {since.UTC().Format(time.RFC3339Nano)}})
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
	send := func() error {
		path := url.URL{Path: "/v1/devices/" + id.String(), RawQuery: query.Encode()}
		return c.Call(ctx, http.MethodDelete, path.String(), nil, nil)
	}
	if err := send(); !lacksParameter(err, "signature") {
		return err
	}
	query.Del("signature")
	return cmp.Or(send(), ErrUntold)
}

// revocationsAtOnce is how many requests of RevokeAll are in flight.
const revocationsAtOnce = 4

// RevokeAll is Revoke, or Disown, for any number of devices. After an error some may have been revoked.
// If progress is not nil, it is told how many are done.
func (c *Client) RevokeAll(ctx context.Context, devices []checkin.DeviceID, disown bool, progress func(done int)) error {
	if err := c.checkListed(ctx, devices, api.MaxRevocations); err != nil {
		return err
	}
	return inBatches(ctx, devices, api.MaxRevocations, revocationsAtOnce, progress, func(ctx context.Context, _ int, batch []checkin.DeviceID) error {
		terms, err := fetch[api.DeviceTerms](ctx, c, request{method: http.MethodPost, path: "/v1/devices/terms", body: api.TermsRequest{Devices: batch}})
		if err != nil {
			return err
		}
		if len(terms.Enrolled) != len(batch) {
			return fmt.Errorf("asked for the keys of %d devices, and got %d", len(batch), len(terms.Enrolled))
		}
		all := api.Revocations{Devices: make([]api.Revocation, len(batch)), Disown: disown}
		for i, id := range batch {
			if all.Devices[i].Device = id; c.signingKey != nil {
				signed := handshake.SignRevocation(c.signingKey, id, terms.Enrolled[i].PublicKey)
				all.Devices[i].Signature = hex.EncodeToString(signed[:])
			}
		}
		return c.Call(ctx, http.MethodPost, "/v1/revocations", all, nil)
	})
}

// Resave has reports from a disk that was given up saved again. It needs the authority.
func (c *Client) Resave(ctx context.Context, reports api.Salvaged) (api.Resaved, error) {
	return fetch[api.Resaved](ctx, c, request{method: http.MethodPost, path: "/v1/salvaged-reports", body: reports})
}
