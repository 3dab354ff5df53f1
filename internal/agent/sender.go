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

// A transport sends a message to a node, by UDP or HTTPS. It passes each answer to accept, until that
// returns true or ctx ends. It reports no errors: a failure counts as a lost packet.
type transport func(ctx context.Context, to *directory.Node, message []byte, accept func(answer []byte) bool)

// A delivery is what a message from a node means for the device.
type delivery struct {
	checkin.Reply
	gateway int
	https   bool
	// replied says that Reply answers the open request, and late that the message answered an earlier
	// one. theft says that a node which the device trusted has turned out to be stolen.
	replied, late, theft bool
	// reminded says that the message was the last reply again, sent as a reminder.
	reminded bool
	// redirected says that the device is to prefer the gateway preferred.
	redirected bool
	preferred  int
	avoid      [len(checkin.Gateways{})]bool
	// lastTheft is the LastTheft of the directory that the device now holds.
	lastTheft uint64
	// revoked says that the authority has ended the device's service.
	revoked bool
}

// A sender sends the device's one open request. Each send has a goroutine,
// which ends with the next reply, so that no lookup or handshake holds up the device.
type sender struct {
	world
	deliver func(context.Context, delivery)
	// fixed, unless nil, are the gateways to use whatever the directory says.
	fixed   []*directory.Node
	running sync.WaitGroup
	unsaved chan struct{} // signals a new key or directory to save

	mu      sync.Mutex
	client  *handshake.Client
	request context.Context // ends when a request is answered
	cancel  context.CancelFunc
	// reporting says that the newest request has reports. A reminder would come to the socket that had their
	// reply, so that request ends only when the next is answered too, by endReport.
	reporting bool
	endReport context.CancelFunc

	unanswered int
	blocked    bool // the last answer came by HTTPS
	worked     bool // the last answer came by UDP
}

func newSender(w world, s setup, deliver func(context.Context, delivery)) *sender {
	config := s.credential.Handshake(s.key)
	c := &sender{world: w, deliver: deliver, unsaved: make(chan struct{}, 1), client: handshake.NewClient(config, s.kept)}
	if s.fixedGateways {
		c.fixed = config.Gateways
	}
	return c
}

// open puts a request in place of the one before. It goes on listening for the reply to that one, which
// would show that the line is slow.
func (c *sender) open(ctx context.Context, q *checkin.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.client.Open(q)
	c.reporting = q.HasReports()
	if c.cancel == nil || c.request.Err() != nil {
		c.request, c.cancel = context.WithCancel(ctx)
	}
}

// send always uses UDP, and adds HTTPS if UDP seems to be blocked. The first send of a routine
// renewal, which can afford to be lost, uses UDP alone. That is how the agent finds that UDP works
// again.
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

// transmit sends one message. c.mu must be held. The wait for a hello's answer outlasts the request,
// because the request may be answered first, by the very gateway that the device has to leave.
func (c *sender) transmit(ctx context.Context, way delivery, message []byte) {
	by, to := c.udp, c.client.Gateway(way.gateway)
	if way.https {
		by = c.https
	}
	if c.fixed != nil {
		to = c.fixed[way.gateway%len(c.fixed)]
	}
	until := c.request
	if handshake.IsHello(message) {
		until = ctx
	}
	listening, stop := context.WithTimeout(until, plan.SlowRequestLife)
	remindable := c.reporting && !way.https && !handshake.IsHello(message)
	c.running.Go(func() {
		defer stop()
		by(listening, to, message, func(answer []byte) bool { return c.receive(ctx, way, answer) && !remindable })
	})
}

// receive handles a gateway's answer, and reports whether it was valid and of use.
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
	d.revoked = c.client.Kept().Revocation != nil
	c.mu.Unlock()
	d.replied = result.Replied
	d.redirected, d.preferred, d.avoid = result.Redirected, result.Preferred, result.Avoid
	d.late, d.reminded = result.Late, result.Reminded
	d.theft = result.Theft
	if result.Replied || result.Late || result.Reminded || result.Changed {
		c.deliver(ctx, d)
	}
	return result.Replied || result.Late || result.Changed || result.Send != nil
}

// keepSaving writes down each new key and directory, and retries every second if that fails.
func (c *sender) keepSaving(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-c.unsaved:
		case <-again:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		kept := c.client.Kept()
		c.mu.Unlock()
		err := c.saveKept(kept)
		if err != nil && again == nil {
			c.log.Warn("the cluster's new key and addresses are not on disk yet, and a restart would forget them", "why", err)
		}
		if again = nil; err != nil {
			again = time.After(writeRetryDelay)
		}
	}
}

func (c *sender) answered(d delivery) {
	c.unanswered = 0
	c.blocked = d.https
	c.worked = !d.https
	var endReport context.CancelFunc
	if c.reporting && !d.https {
		endReport, c.cancel = c.cancel, nil
	}
	c.drop()
	c.endReport = endReport
}

func (c *sender) drop() {
	if c.cancel != nil {
		c.cancel()
	}
	if c.endReport != nil {
		c.endReport()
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

// overHTTPS uses TLS only to get through a firewall. It carries the same sealed messages as UDP, which
// are already encrypted and authenticated. So the certificate is not checked; a box that boots with
// its clock in 1970 could not check it anyway.
func overHTTPS() transport {
	client := &http.Client{
		Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			TLSClientConfig:     &tls.Config{InsecureSkipVerify: true, NextProtos: []string{seal.HomeProtocol, "http/1.1"}}, //nolint:gosec // see above
			TLSHandshakeTimeout: plan.SlowRequestLife,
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
