package mesh

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
)

// A Signature proves that one node signed a message.
type Signature struct {
	// Certificate is the node's, in DER.
	Certificate []byte `json:"certificate"`
	// Value is ECDSA over the message's SHA-256, in ASN.1.
	Value []byte `json:"value"`
}

// Sign signs a message with the node's key. The message must begin with words
// that say what it is, so that it cannot pass for a part of a TLS handshake.
func (c Credentials) Sign(message []byte) (Signature, error) {
	pair, err := c.KeyPair()
	if err != nil {
		return Signature{}, err
	}
	digest := sha256.Sum256(message)
	value, err := pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return Signature{Certificate: pair.Leaf.Raw, Value: value}, err
}

// Verify returns the node that signed a message, if the authority whose
// certificate is given in PEM had certified it.
func (s Signature) Verify(authority string, message []byte) (NodeID, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(authority)) {
		return 0, errors.New("the authority's certificate is not PEM")
	}
	signer, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return 0, err
	}
	if _, err := signer.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return 0, err
	}
	if err := signer.CheckSignature(x509.ECDSAWithSHA256, message, s.Value); err != nil {
		return 0, err
	}
	_, id, err := holder(signer)
	return id, err
}

// Predates reports whether the signer was added before the accepted loss with the given number.
func (s Signature) Predates(loss uint64) bool {
	signer, err := x509.ParseCertificate(s.Certificate)
	return err != nil || issuedAfter(signer) < loss
}
