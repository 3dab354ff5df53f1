package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sys/known"
)

func TestADownloadSoonLeavesANodeThatFreezes(t *testing.T) {
	if known.Bug(t, "H5106", "waited 10m0s") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Bool
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil && !frozen.Swap(true) {
					_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\nthe start")
				}
				_, _ = io.Copy(io.Discard, far)
			}()
			return near, nil
		}
		transport := &deadlineTransport{Transport: &http.Transport{DialTLSContext: dial}}
		c, began := &Client{nodes: []string{"a:1", "b:1"}, http: &http.Client{Transport: transport}}, time.Now()
		defer c.Close()
		if err := c.Backup(t.Context(), io.Discard); time.Since(began) > 20*time.Second {
			t.Errorf("it waited %v for a node that answers nothing: %v", time.Since(began), err)
		}
	})
}
