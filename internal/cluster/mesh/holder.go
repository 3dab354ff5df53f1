package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
)

// holderName is the subject of the certificate of whoever holds the authority.
// No node has it: a node's name has a number, a cluster and "prearm".
const holderName = "authority.prearm"

// ClientCertificate proves to a node's API that the caller holds the authority.
// It is for memory only. Unlike a token, it gives the node nothing that it could use itself.
func (a Authority) ClientCertificate() (tls.Certificate, error) {
	root, err := a.keyPair()
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, key, err := sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: holderName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, &root)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair([]byte(certificate), []byte(key))
}

func (a Authority) keyPair() (tls.Certificate, error) {
	root, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key))
	if err != nil {
		return root, fmt.Errorf("reading the authority: %w", err)
	}
	return root, nil
}

// APIConfig returns the TLS settings of a node's API, under which a caller may
// show a [Authority.ClientCertificate].
func (c Credentials) APIConfig() (*tls.Config, error) {
	mesh, err := c.tlsConfig()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: mesh.Certificates,
		ClientCAs: mesh.ClientCAs, ClientAuth: tls.VerifyClientCertIfGiven,
	}, nil
}

// HoldsAuthority reports whether the caller on a connection, made under
// [Credentials.APIConfig], has proved that it holds the authority.
func HoldsAuthority(conn *tls.ConnectionState) bool {
	return conn != nil && len(conn.VerifiedChains) > 0 && conn.VerifiedChains[0][0].Subject.CommonName == holderName
}
