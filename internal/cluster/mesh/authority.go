package mesh

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// An Authority issues nodes' certificates. The operator holds it; no node does.
// Its fields, like those of Credentials, are PEM.
type Authority struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// Credentials are what a node proves itself with, and judges others by.
type Credentials struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewAuthority makes a new root of trust.
func NewAuthority() (Authority, error) {
	certificate, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "prearm authority " + rand.Text()},
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
	return Authority{Certificate: certificate, Key: key}, err
}

// Issue makes credentials for one node of one cluster. They also serve HTTPS
// at the given host names and IP addresses.
func (a Authority) Issue(cluster string, id NodeID, hosts ...string) (Credentials, error) {
	return a.IssueAfter(0, cluster, id, hosts...)
}

// IssueAfter is Issue for a node that is added after an accepted loss, and so may have the id of a forgotten one.
func (a Authority) IssueAfter(loss uint64, cluster string, id NodeID, hosts ...string) (Credentials, error) {
	root, err := a.keyPair()
	if err != nil {
		return Credentials{}, err
	}
	name := serverName(cluster, id)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, SerialNumber: strconv.FormatUint(loss, 10)},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := sign(template, &root)
	return Credentials{Authority: a.Certificate, Certificate: certificate, Key: key}, err
}

// sign completes a certificate with a new key, which signs it if root is nil.
// It never expires: a wrong wall clock must not part a node from its peers.
func sign(template *x509.Certificate, root *tls.Certificate) (certificatePEM, keyPEM string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", err
	}
	if root == nil {
		root = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // RFC 5280, 4.1.2.5
	der, err := x509.CreateCertificate(rand.Reader, template, root.Leaf, key.Public(), root.PrivateKey)
	if err != nil {
		return "", "", err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})), err
}

func serverName(cluster string, id NodeID) string { return fmt.Sprintf("%d.%s.prearm", id, cluster) }

func holder(c *x509.Certificate) (cluster string, id NodeID, err error) {
	if labels := strings.Split(c.Subject.CommonName, "."); len(labels) == 3 {
		if n, err := strconv.ParseUint(labels[0], 10, 16); err == nil && n != 0 {
			return labels[1], NodeID(n), nil
		}
	}
	return "", 0, fmt.Errorf("the certificate of %q is not a node's", c.Subject.CommonName)
}

// KeyPair returns the node's certificate and key.
func (c Credentials) KeyPair() (tls.Certificate, error) {
	return tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key))
}

// Holder returns the node that the credentials were issued to.
func (c Credentials) Holder() (cluster string, id NodeID, err error) {
	pair, err := c.KeyPair()
	if err != nil {
		return "", 0, err
	}
	return holder(pair.Leaf)
}

func (c Credentials) tlsConfig() (*tls.Config, error) {
	pair, err := c.KeyPair()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.Authority)) {
		return nil, errors.New("the authority's certificate is not PEM")
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{pair},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		NextProtos:                  []string{protocolName},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// issuedAfter returns the number of the accepted loss after which a certificate's node was added.
func issuedAfter(c *x509.Certificate) uint64 {
	loss, _ := strconv.ParseUint(c.Subject.SerialNumber, 10, 64) // the first format gave none
	return loss
}
