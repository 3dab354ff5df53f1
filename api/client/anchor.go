package client

import (
	"context"
	"errors"
	"fmt"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
)

// An Anchor is the authority's key and the envelope, which were fixed off line when the cluster was
// founded. The client checks every credential against it. A home trusts its credential for good, so a
// stolen node must not be able to issue one of its own choosing.
type Anchor struct {
	Authority checkin.PublicKey `json:"authority"`
	// Envelope is the same for every device, except for its Fallback.
	Envelope api.Envelope `json:"envelope"`
}

// checkCredentials checks the credentials that a node returned against the anchor and the signed directory.
func (c *Client) checkCredentials(ctx context.Context, applicants []api.Applicant, credentials []api.Credential) error {
	if c.anchor == nil {
		return nil
	}
	keys, err := c.Keys(ctx)
	if err != nil {
		return err
	}
	listed, err := directory.Open(c.anchor.Authority, keys.Directory)
	for i := 0; err == nil && i < len(credentials); i++ {
		err = c.anchor.Check(applicants[i], &credentials[i], listed)
	}
	if err != nil {
		return fmt.Errorf("a node's answer is not to be trusted, as %w: enrol again if nodes have just been changed, and otherwise treat that node as stolen", err)
	}
	return nil
}

// Check returns an error if a credential does not match its applicant, the anchor or the directory.
// The caller must have checked the directory's signature.
func (a *Anchor) Check(applicant api.Applicant, c *api.Credential, listed *directory.Directory) error {
	envelope := c.Envelope
	envelope.Fallback = a.Envelope.Fallback
	switch {
	case c.Applicant != applicant:
		return errors.New("a credential is for other equipment")
	case c.Authority != a.Authority || c.Serial > listed.Serial:
		return errors.New("a credential names another authority or directory")
	case envelope != a.Envelope || c.Envelope.Fallback > c.Rating:
		return errors.New("a credential has another envelope")
	}
	seen := make(map[string]bool, len(c.Gateways))
	for _, gateway := range c.Addresses() {
		if n := listed.At(gateway.UDP); n == nil || n.HTTPS != gateway.HTTPS {
			return fmt.Errorf("the authority has not signed the gateway %s", gateway.UDP)
		}
		seen[gateway.UDP] = true
	}
	if len(seen) < min(len(listed.Nodes), len(checkin.Gateways{})) {
		return errors.New("a credential has too few gateways")
	}
	return nil
}
