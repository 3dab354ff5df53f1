package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
)

func customerPath(id string) string { return "/v1/customers/" + url.PathEscape(id) }

// Customer returns the devices that are named after a customer's id.
func (c *Client) Customer(ctx context.Context, id string) (api.Customer, error) {
	return fetch[api.Customer](ctx, c, get(customerPath(id)))
}

// MoveCustomer returns once a customer's devices are set to move to a region.
func (c *Client) MoveCustomer(ctx context.Context, id, region string) error {
	return c.Call(ctx, http.MethodPut, customerPath(id)+"/region", api.Destination{Region: region}, nil)
}

// RemoveCustomer takes a customer's devices out of service, until [Client.ReturnCustomer].
func (c *Client) RemoveCustomer(ctx context.Context, id string) error {
	return c.Call(ctx, http.MethodPut, customerPath(id)+"/removal", nil, nil)
}

// ReturnCustomer puts a customer's devices back in service, with the credentials that they have.
func (c *Client) ReturnCustomer(ctx context.Context, id string) error {
	return c.Call(ctx, http.MethodDelete, customerPath(id)+"/removal", nil, nil)
}

// SetRemoved takes any number of devices out of service, or puts them back. After an error some may have been changed.
func (c *Client) SetRemoved(ctx context.Context, devices []checkin.DeviceID, removed bool) error {
	return c.SetRemovedAsOf(ctx, devices, removed, time.Time{})
}

// SetRemovedAsOf is [Client.SetRemoved] for a replay of the audit log: see [api.Removal].
func (c *Client) SetRemovedAsOf(ctx context.Context, devices []checkin.DeviceID, removed bool, asOf time.Time) error {
	return inParts(devices, api.MaxRemoval, "are changed", func(part []checkin.DeviceID) error {
		return c.Call(ctx, http.MethodPost, "/v1/removals", api.Removal{Devices: part, Return: !removed, AsOf: asOf}, nil)
	})
}
