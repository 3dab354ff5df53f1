package agent

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
)

// A transport takes a message to a node. It offers what comes back to accept,
// until that returns true or ctx ends. A failure is a lost packet.
type transport func(ctx context.Context, to *directory.Node, message []byte, accept func(answer []byte) bool)

// A delivery is what a message from a node means for the device.
type delivery struct {
	checkin.Reply
	gateway int
	https   bool
	// replied says that Reply is the open request's, and theft that a node which the device believed was stolen.
	replied, theft bool
	// lastTheft is that of the directory that the device now holds.
	lastTheft uint64
}

// A sender sends the device's one open request. Each send has a goroutine,
// which ends with the request, so that no lookup or handshake holds up the device.
type sender struct {
	world
	deliver func(context.Context, delivery)
	// fixed, unless nil, are used whatever the directory says.
	fixed   []*directory.Node
	running sync.WaitGroup
	unsaved chan struct{} // the client has something new to keep

	mu      sync.Mutex
	client  *handshake.Client
	request context.Context // ends with the open request
	cancel  context.CancelFunc

	unanswered int
	blocked    bool // the last answer came by HTTPS
	worked     bool // it came by UDP
}

func newSender(w world, s setup, deliver func(context.Context, delivery)) *sender {
	config := s.credential.Handshake(s.key)
	c := &sender{world: w, deliver: deliver, unsaved: make(chan struct{}, 1), client: handshake.NewClient(config, s.kept)}
	if s.fixedGateways {
		c.fixed = config.Gateways
	}
	return c
}

// open puts a request in place of the one before.
func (c *sender) open(ctx context.Context, q *checkin.Request) {
	c.drop()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.client.Open(q)
	c.request, c.cancel = context.WithTimeout(ctx, 2*plan.RequestLife)
}

// send always tries UDP. The first send of a renewal, which can afford to be
// lost, goes by UDP alone: that is how a blocked path is found to be open again.
func (c *sender) send(ctx context.Context, gateway int, renewal bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	message := c.client.Send(nil, gateway)
	c.transmit(ctx, delivery{gateway: gateway}, message)
	silent := c.unanswered >= 2*sendsBeforeHTTPS || c.unanswered >= sendsBeforeHTTPS && !c.worked
	if c.https != nil && (c.blocked && !renewal || silent) {
		c.transmit(ctx, delivery{gateway: gateway, https: true}, message)
	}
	c.unanswered++
}

// transmit sends one message, with c.mu held. A hello outlives the request: the
// gateway that answered that may be the very one that the device is to leave.
func (c *sender) transmit(ctx context.Context, way delivery, message []byte) {
	by, to := c.udp, c.client.Gateway(way.gateway)
	if way.https {
		by = c.https
	}
	if c.fixed != nil {
		to = c.fixed[way.gateway%len(c.fixed)]
	}
	listening, stop := c.request, func() {}
	if handshake.IsHello(message) {
		listening, stop = context.WithTimeout(ctx, helloTimeout)
	}
	c.running.Go(func() {
		defer stop()
		by(listening, to, message, func(answer []byte) bool { return c.receive(ctx, way, answer) })
	})
}

// receive reports whether a gateway's answer meant anything.
func (c *sender) receive(ctx context.Context, d delivery, answer []byte) bool {
	c.mu.Lock()
	result := c.client.Receive(answer, d.gateway, &d.Reply)
	if result.Send != nil {
		c.transmit(ctx, delivery{gateway: d.gateway, https: d.https}, result.Send)
	}
	if result.Changed {
		replace(c.unsaved, struct{}{})
	}
	d.lastTheft = c.client.Kept().LastTheft()
	c.mu.Unlock()
	d.replied = result.Replied
	d.theft = result.Theft
	if result.Replied || result.Changed {
		c.deliver(ctx, d)
	}
	return result.Replied || result.Changed || result.Send != nil
}

// keepSaving writes down each new key and directory.
func (c *sender) keepSaving(ctx context.Context) {
	for {
		select {
		case <-c.unsaved:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		kept := c.client.Kept()
		c.mu.Unlock()
		if err := c.saveKept(kept); err != nil {
			c.log.Warn("the cluster's new key and addresses will be forgotten at a restart", "why", err)
		}
	}
}

func (c *sender) answered(d delivery) {
	c.unanswered = 0
	c.blocked = d.https
	c.worked = !d.https
	c.drop()
}

func (c *sender) drop() {
	if c.cancel != nil {
		c.cancel()
	}
}

// overUDP uses a new socket for each send, so that a home router's lost
// mapping or a changed address costs one packet.
func overUDP(ctx context.Context, to *directory.Node, message []byte, accept func([]byte) bool) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", to.UDP)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	exchange := seal.Exchange{MessageID: uint16(rand.Uint32())}
	if _, err := conn.Write(seal.AppendPost(nil, exchange, message)); err != nil {
		return
	}
	for packet := make([]byte, seal.MaxDatagram); ; {
		n, err := conn.Read(packet)
		if err != nil {
			return
		}
		if _, answer, err := seal.ParseAck(packet[:n]); err == nil && accept(answer) {
			return
		}
	}
}

// overHTTPS uses TLS only to get through a firewall. The bytes are the ones
// that UDP carries in the open, and the seal proves who sent them. So the
// certificate is not checked, which a box that boots in 1970 could not do.
func overHTTPS() transport {
	client := &http.Client{
		Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			TLSClientConfig:     &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // see above
			TLSHandshakeTimeout: plan.RequestLife,
			MaxIdleConns:        1,
			IdleConnTimeout:     time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return func(ctx context.Context, to *directory.Node, message []byte, accept func([]byte) bool) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.HTTPS+"/c", bytes.NewReader(message))
		if err != nil {
			return
		}
		request.Header.Set("Content-Type", "application/cose")
		response, err := client.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		if reply, err := io.ReadAll(io.LimitReader(response.Body, seal.MaxDatagram)); err == nil {
			accept(reply)
		}
	}
}
