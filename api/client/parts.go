package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"prearm/api"
	"prearm/protocol/checkin"
)

// checkListed fails if a list of more than one part has a device that is not enrolled. The cluster checks only the part that it is sent.
func (c *Client) checkListed(ctx context.Context, devices []checkin.DeviceID, part int) error {
	if len(devices) <= part {
		return nil
	}
	for some := range slices.Chunk(devices, api.MaxEnrolment) {
		if err := c.Call(ctx, http.MethodPost, "/v1/devices/terms", api.TermsRequest{Devices: some}, nil); err != nil {
			return err
		}
	}
	return nil
}

// inParts sends the parts of a list in turn. The failure of a later one says what became of the earlier ones.
func inParts(devices []checkin.DeviceID, size int, outcome string, send func([]checkin.DeviceID) error) error {
	done := 0
	for part := range slices.Chunk(devices, size) {
		if err := send(part); err != nil && done > 0 {
			return fmt.Errorf("the first %d of %d devices %s, and repeating that is harmless. Of the rest: %w", done, len(devices), outcome, err)
		} else if err != nil {
			return err
		}
		done += len(part)
	}
	return nil
}
