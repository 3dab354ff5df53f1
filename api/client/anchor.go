package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
)

// An Anchor is what was fixed off line when the cluster was founded. A home trusts its credential for
// good, so a stolen node must not be able to issue one of its own choosing (promise 9). The client
// checks each field of a credential against the anchor, or else against a second node.
type Anchor struct {
	Authority checkin.PublicKey `json:"authority"`
	// Envelope is the same for every device, except for its Fallback.
	Envelope api.Envelope `json:"envelope"`
	// Shards are those that took each region's new devices when the profile was written. Until the region splits,
	// they and a device's name give its id.
	Shards map[string][]checkin.ShardID `json:"shards,omitempty"`
}

// checkCredentials checks the credentials that the node at an address has issued. A client
// that knows no other node has been told to trust that one, and asks it again.
func (c *Client) checkCredentials(ctx context.Context, issuer string, applicants []api.Applicant, credentials []api.Credential) error {
	if c.anchor == nil {
		return nil
	}
	second := c.except(issuer)
	keys, err := second.Keys(ctx)
	if err != nil {
		return err
	}
	listed, err := directory.Open(c.anchor.Authority, keys.Directory)
	if err != nil {
		return err
	}
	var asked api.TermsRequest
	for i, a := range applicants { // the issuer chooses only the shard, and the second node says whose that is
		asked.Devices = append(asked.Devices, checkin.Place(a.Name, []checkin.ShardID{credentials[i].ID.Shard()}))
	}
	terms, err := fetchMany[api.DeviceTerms](ctx, second, request{method: http.MethodPost, path: "/v1/devices/terms", body: asked})
	if err != nil {
		return fmt.Errorf("asking a second node about the new credentials: %w", err)
	}
	if len(terms.Fallbacks) != len(credentials) || len(terms.Enrolled) != len(credentials) {
		return untrusted(issuer, errors.New("a second node knows of another number of devices"))
	}
	for i := range credentials {
		if terms.Enrolled[i] != applicants[i] {
			return untrusted(issuer, fmt.Errorf("a second node has other equipment, or another key, enrolled as %q", applicants[i].Name))
		}
		want := api.Credential{
			ID: asked.Devices[i], Applicant: applicants[i], Authority: c.anchor.Authority, Serial: listed.Serial,
			Fallback: terms.Fallbacks[i], Envelope: c.anchor.Envelope, Lease: terms.Lease, Sustain: terms.Sustain,
		}
		want.Envelope.Fallback = want.Fallback.Watts
		if err := checkCredential(&credentials[i], &want, listed); err != nil {
			return untrusted(issuer, fmt.Errorf("the credential of %q %w", want.Name, err))
		}
	}
	return nil
}

func untrusted(issuer string, why error) error {
	return fmt.Errorf("the answer of the node at %s is not to be trusted, as %w: enrol again if the nodes or the contract have just been changed, and otherwise treat a node as stolen", issuer, why)
}

// except returns a client for the other nodes, or c itself if it knows no other.
func (c *Client) except(address string) *Client {
	i := slices.Index(c.nodes, address)
	if len(c.nodes) == 1 {
		return c
	}
	return &Client{nodes: slices.Concat(c.nodes[i+1:], c.nodes[:i]), token: c.token, http: c.http}
}

// checkCredential compares a credential with what it should be. Its gateways may be any that the directory lists.
func checkCredential(got, want *api.Credential, listed *directory.Directory) error {
	switch {
	case got.ID != want.ID || got.Applicant != want.Applicant:
		return errors.New("is for other equipment")
	case got.Authority != want.Authority || got.Serial != want.Serial:
		return errors.New("names another authority or directory")
	case got.Envelope != want.Envelope || got.FallbackLimit > checkin.FallbackLimit(want.ID, want.Kind, want.Rating):
		return errors.New("has another envelope")
	case got.Fallback != want.Fallback || got.Lease != want.Lease || got.Sustain != want.Sustain:
		return errors.New("has other terms than a second node gives")
	case len(got.HTTPS) != len(got.Gateways):
		return errors.New("lacks an address for HTTPS")
	}
	seen := make(map[string]bool, len(got.Gateways))
	for _, gateway := range got.Addresses() {
		if n := listed.At(gateway.UDP); n == nil || n.HTTPS != gateway.HTTPS {
			return fmt.Errorf("has the gateway %s, which the authority has not signed", gateway.UDP)
		}
		seen[gateway.UDP] = true
	}
	if len(seen) < min(len(listed.Nodes), len(checkin.Gateways{})) {
		return errors.New("has too few gateways")
	}
	return nil
}
