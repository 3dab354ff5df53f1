package client

import (
	"context"
	"errors"
	"net/http"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Tag replaces the tags of any number of devices. After an error some may have been tagged.
func (c *Client) Tag(ctx context.Context, devices []checkin.DeviceID, tags []string) error {
	tags = append([]string{}, tags...) // none is not null
	if err := c.checkListed(ctx, devices, api.MaxEdited); err != nil {
		return err
	}
	return inParts(devices, api.MaxEdited, "are tagged", func(part []checkin.DeviceID) error {
		return c.Call(ctx, http.MethodPost, "/v1/devices/edits", api.DeviceEdit{Devices: part, Tags: &tags}, nil)
	})
}

// Rerate changes a device's rating. To raise it above the highest that it has had needs the authority.
func (c *Client) Rerate(ctx context.Context, id checkin.DeviceID, rating unit.Watts) error {
	err := c.Call(ctx, http.MethodPost, "/v1/devices/edits", api.DeviceEdit{Devices: []checkin.DeviceID{id}, Rating: rating}, nil)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusForbidden {
		return c.Call(ctx, http.MethodPut, "/v1/devices/"+id.String()+"/rating", api.Rating{Rating: rating}, nil)
	}
	return err
}

// Forget erases the name and the tags of a device that is revoked. It needs the authority.
func (c *Client) Forget(ctx context.Context, id checkin.DeviceID) error {
	return c.Call(ctx, http.MethodDelete, "/v1/devices/"+id.String()+"/name", nil, nil)
}
