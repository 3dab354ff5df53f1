// Package multihost joins the machines of a run that is spread over many. One
// collector tells the others the scenario, the time and time zero, and takes
// in their histories. Only data passes, and only between holders of one secret.
package multihost

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"

	"prearm/internal/sim/history"
)

// A briefing is what every host of a run is told.
type briefing struct {
	Scenario string `json:"scenario"`
	Hosts    int    `json:"hosts"`
}

// A reading is the collector's clock, and how far the run has got.
type reading struct {
	Now     history.Time `json:"now"`
	Zero    history.Time `json:"zero"` // once it has been chosen
	Settled bool         `json:"settled"`
}

// mutualTLS derives one key from the secret. Each end proves that it holds that
// key and accepts no other, so there are no certificates to hand out.
func mutualTLS(secret string) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "prearm sim gather", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // there is no chain to verify; VerifyConnection checks the key itself
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongSecret
			}
			return nil
		},
	}, nil
}

var errWrongSecret = errors.New("the other end has another profile: give every machine the same one")
