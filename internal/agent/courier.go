package agent

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/plan"
	"prearm/internal/seal"
)

// httpsAfter is how many sends go unanswered before HTTPS is tried as well. It
// is twice that, or 5 to 20 s, once UDP has worked: an election should not set a
// whole fleet making handshakes.
const httpsAfter = 3

// A carrier takes a sealed request to a door. It offers what comes back to
// accept, until that returns true or ctx ends. A failure is a lost packet.
type carrier func(ctx context.Context, door int, sealed []byte, accept func(sealed []byte) bool)

// A delivery is a reply that has been opened.
type delivery struct {
	checkin.Reply
	door  int
	https bool
}

// A courier sends the device's one open request. Each send has a goroutine,
// which ends with the request, so that no lookup or handshake holds up the device.
type courier struct {
	udp, https carrier // https is nil if there is nowhere to post
	deliver    func(context.Context, delivery)
	running    sync.WaitGroup

	sealed []byte
	iv     seal.IV
	down   [32]byte
	ctx    context.Context
	cancel context.CancelFunc

	unanswered int
	blocked    bool // the last answer came by HTTPS
	worked     bool // it came by UDP
}

// open seals a request in place of the one before.
func (c *courier) open(ctx context.Context, id checkin.DeviceID, keys *checkin.Keys, q *checkin.Request) {
	c.drop()
	c.sealed, c.iv = seal.AppendRequest(nil, seal.Sender{Device: id, Generation: keys.Generation}, seal.Expand(keys.Up), q.Append(nil))
	c.down = keys.Down
	c.ctx, c.cancel = context.WithTimeout(ctx, 2*plan.RequestLife)
}

// send always tries UDP. The first send of a renewal, which can afford to be
// lost, goes by UDP alone: that is how a blocked path is found to be open again.
func (c *courier) send(door int, renewal bool) {
	c.carry(c.udp, delivery{door: door})
	silent := c.unanswered >= 2*httpsAfter || c.unanswered >= httpsAfter && !c.worked
	if c.https != nil && (c.blocked && !renewal || silent) {
		c.carry(c.https, delivery{door: door, https: true})
	}
	c.unanswered++
}

func (c *courier) carry(by carrier, d delivery) {
	ctx, sealed, iv, down := c.ctx, c.sealed, c.iv, c.down
	c.running.Go(func() {
		by(ctx, d.door, sealed, func(reply []byte) bool {
			body, err := seal.OpenReply(nil, seal.Expand(down), iv, reply)
			if err != nil || d.Decode(body) != nil {
				return false
			}
			c.deliver(ctx, d)
			return true
		})
	})
}

func (c *courier) answered(d delivery) {
	c.unanswered, c.blocked, c.worked = 0, d.https, !d.https
	c.drop()
}

func (c *courier) drop() {
	if c.cancel != nil {
		c.cancel()
	}
}

// overUDP uses a new socket for each send, so that a home router's lost
// mapping or a changed address costs one packet.
func overUDP(book *addressBook) carrier {
	return func(ctx context.Context, door int, sealed []byte, accept func([]byte) bool) {
		doors := book.doors.Load().UDP
		conn, err := new(net.Dialer).DialContext(ctx, "udp", doors[door%len(doors)])
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		// The cipher's tag is as good as random, and the same in every resend.
		exchange := seal.Exchange{MessageID: binary.BigEndian.Uint16(sealed[len(sealed)-2:])}
		if _, err := conn.Write(seal.AppendPost(nil, exchange, sealed)); err != nil {
			return
		}
		for packet := make([]byte, seal.MaxDatagram); ; {
			n, err := conn.Read(packet)
			if err != nil {
				return
			}
			if _, reply, err := seal.ParseAck(packet[:n]); err == nil && accept(reply) {
				return
			}
		}
	}
}

// overHTTPS uses TLS only to get through a firewall. The bytes are the ones
// that UDP carries in the open, and the seal proves who sent them. So the
// certificate is not checked, which a box that boots in 1970 could not do.
func overHTTPS(book *addressBook) carrier {
	if len(book.doors.Load().HTTPS) == 0 {
		return nil
	}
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
	return func(ctx context.Context, door int, sealed []byte, accept func([]byte) bool) {
		nodes := book.doors.Load().HTTPS
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+nodes[door%len(nodes)]+"/c", bytes.NewReader(sealed))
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
