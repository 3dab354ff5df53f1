package client

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
)

// A Profile is what an operator needs to reach a cluster. It is secret.
type Profile struct {
	Cluster string `json:"cluster"`
	// Nodes are API addresses, as host:port.
	Nodes []string `json:"nodes"`
	// CA is the cluster's certificate authority, in PEM.
	CA string `json:"ca"`
	// ServerName, if set, is the name checked in the nodes' certificates, in
	// place of their addresses.
	ServerName string `json:"server_name,omitempty"`
	Token      string `json:"token"`
	// Anchor, if set, is what each credential that a node gives is checked against.
	Anchor *Anchor `json:"anchor,omitempty"`
	// Authority, if set, proves that the caller holds the cluster's authority. It is never saved.
	Authority *tls.Certificate `json:"-"`
}

// LoadProfile reads a file written by [Profile.Save].
func LoadProfile(path string) (Profile, error) {
	file, err := os.Open(path)
	if err != nil {
		return Profile{}, fmt.Errorf("reading the operator's profile, which prearm init writes: %w", err)
	}
	defer file.Close()
	var p Profile
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p); err != nil {
		return Profile{}, fmt.Errorf("%s is not an operator's profile: %w", path, err)
	}
	return p, nil
}

// Save writes the profile. A new file can be read only by its owner.
func (p Profile) Save(path string) error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o600)
}
