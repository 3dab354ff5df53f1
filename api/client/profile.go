package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	// SigningKey, if set, is the authority's, and signs revocations for their devices. It is never saved.
	SigningKey ed25519.PrivateKey `json:"-"`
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

// Save replaces the profile, which only its owner can then read. If it fails, the old one is left whole.
func (p Profile) Save(path string) error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(append(text, '\n'))
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	if folder, err := os.Open(filepath.Dir(path)); err == nil {
		_ = folder.Sync() // not every system can sync a folder
		_ = folder.Close()
	}
	return nil
}
