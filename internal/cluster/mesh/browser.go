package mesh

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"time"
)

// BrowserRootLife is how long a browser trusts a root from [Authority.BrowserRoot].
const BrowserRootLife = 2 * 365 * 24 * time.Hour

// BrowserRoot returns, in PEM, the authority's certificate as a browser should
// have it: good only for web servers at the given hosts, and only for BrowserRootLife.
// Whoever stole the authority could otherwise pose as any site to that browser, for ever.
//
// It has the same name and key as the eternal one, so the nodes' certificates
// serve for both. Nodes never see it, so its expiry cannot part them.
func (a Authority) BrowserRoot(hosts []string, now time.Time) (string, error) {
	root, err := a.keyPair()
	if err != nil {
		return "", err
	}
	template := &x509.Certificate{
		RawSubject: root.Leaf.RawSubject, SubjectKeyId: root.Leaf.SubjectKeyId,
		NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(BrowserRootLife),
		IsCA: true, MaxPathLenZero: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},

		PermittedDNSDomainsCritical: true,
		PermittedDNSDomains:         []string{"prearm"}, // every node's certificate has a name under it
	}
	for _, host := range hosts {
		ip := net.ParseIP(host)
		switch {
		case ip == nil:
			template.PermittedDNSDomains = append(template.PermittedDNSDomains, host)
		case ip.To4() != nil:
			template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: ip.To4(), Mask: net.CIDRMask(32, 32)})
		default:
			template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(128, 128)})
		}
	}
	if template.PermittedIPRanges == nil { // an empty list would permit every address
		template.ExcludedIPRanges = []*net.IPNet{
			{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)},
			{IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)},
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, root.Leaf.PublicKey, root.PrivateKey)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})), err
}
