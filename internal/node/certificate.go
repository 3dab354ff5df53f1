package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"
)

// reloadInterval is how soon a renewed certificate is served.
const reloadInterval = 10 * time.Second

// CertificateFiles name the operator's own certificate and its key, in PEM. The zero value is none.
type CertificateFiles struct{ Certificate, Key string }

// An ownCertificate is the operator's certificate, as last read from its files.
type ownCertificate struct {
	files CertificateFiles
	log   *slog.Logger

	mu     sync.Mutex
	pair   *tls.Certificate
	loaded time.Time
}

// useOwnCertificate has an API serve the operator's certificate at the names and addresses that it is good for. The
// command line asks for a node by its name within the cluster, so it still gets the cluster's certificate.
func useOwnCertificate(config *tls.Config, files CertificateFiles, log *slog.Logger) error {
	if files == (CertificateFiles{}) {
		return nil
	}
	own := &ownCertificate{files: files, log: log}
	if err := own.load(); err != nil {
		return err
	}
	clusters := &config.Certificates[0]
	config.Certificates = nil // or a browser that asks by address, and so gives no name, would always get it
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		address, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String())
		if pair := own.current(); pair.Leaf.VerifyHostname(cmp.Or(hello.ServerName, address)) == nil {
			return pair, nil
		}
		return clusters, nil
	}
	return nil
}

func (c *ownCertificate) load() error {
	c.loaded = time.Now()
	pair, err := tls.LoadX509KeyPair(c.files.Certificate, c.files.Key)
	if err != nil {
		return fmt.Errorf("the console's certificate %s, with the key %s: %w", c.files.Certificate, c.files.Key, err)
	}
	c.pair = &pair
	return nil
}

// current keeps the old certificate if the files cannot be read, as while they are half renewed.
func (c *ownCertificate) current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.loaded) >= reloadInterval {
		if err := c.load(); err != nil {
			c.log.Warn("keeping the old certificate", "error", err)
		}
	}
	return c.pair
}
