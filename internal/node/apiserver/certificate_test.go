package apiserver_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"prearm/internal/node"
	"prearm/internal/node/nodedir"
)

// writeCertificate writes one that signs itself, and returns a pool that trusts it.
func (w *world) writeCertificate(files node.CertificateFiles, names []string) *x509.CertPool {
	public, private, err := ed25519.GenerateKey(nil)
	w.ok(err)
	template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(day)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	w.ok(os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	w.ok(os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))}), 0o600))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return pool
}

func TestBrowsersGetTheOperatorsCertificateAndItsRenewal(t *testing.T) {
	dir := t.TempDir()
	inWorld(t, 5, func(w *world) {
		files := node.CertificateFiles{Certificate: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem")}
		start := func() (*node.Node, error) {
			return w.bench.Start(nodedir.IdentityPath(folder, "n1"), nodedir.DataPath(folder, "n1"), func(c *node.Config) { c.OwnCertificate = files })
		}
		trusts := func(roots *x509.CertPool, name string) bool {
			conn := tls.Client(must(w.bench.Dial(w.ctx, "tcp", w.profile.Nodes[0])), &tls.Config{RootCAs: roots, ServerName: name})
			defer conn.Close()
			return conn.Handshake() == nil
		}
		w.stop(1)
		if _, err := start(); err == nil {
			w.Fatal("the node started without its certificate")
		}
		const name = "reserve.example.com"
		first := w.writeCertificate(files, []string{name})
		w.nodes[1] = must(start())
		w.awaitHealth()
		if !trusts(first, name) || w.whoami(w.At(0)) != nil || w.whoami(w.authority.At(0)) != nil {
			w.Error("a browser, a token and the authority are not all served")
		}

		w.ok(os.WriteFile(files.Key, nil, 0o600))
		time.Sleep(time.Minute)
		if !trusts(first, name) {
			w.Error("half a renewal lost the certificate")
		}
		second := w.writeCertificate(files, []string{name})
		time.Sleep(time.Minute)
		if !trusts(second, name) {
			w.Error("the renewed certificate is not served")
		}
	})
}
