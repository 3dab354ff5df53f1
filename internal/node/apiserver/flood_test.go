package apiserver_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/node/door"
	"prearm/internal/sys/depth"
	"prearm/protocol/seal"
)

// greet makes a TLS connection to the first node, offering some protocols.
func (w *world) greet(protocols ...string) (*tls.Conn, error) {
	conn := tls.Client(must(w.bench.Dial(w.ctx, "tcp", w.profile.Nodes[0])), &tls.Config{
		InsecureSkipVerify: true, NextProtos: protocols, CurvePreferences: []tls.CurveID{tls.X25519}, //nolint:gosec // as a stranger would
	})
	return conn, conn.Handshake()
}

func TestNoNumberOfConnectionsKeepsAnOperatorOut(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		const strangers = 11_000
		var watching sync.WaitGroup
		var seconds atomic.Int64
		stream := must(w.At(0).Open(w.ctx, http.MethodGet, "/v1/capacity/stream"))
		watching.Go(func() {
			for buffer := make([]byte, 1<<16); ; seconds.Add(1) {
				if _, err := stream.Read(buffer); err != nil {
					return
				}
			}
		})
		var conns []net.Conn
		for range strangers {
			conns = append(conns, must(w.bench.Dial(w.ctx, "tcp", w.profile.Nodes[0])))
			time.Sleep(time.Microsecond) // for the node to accept it
		}
		time.Sleep(time.Second)

		began, before := time.Now(), seconds.Load()
		operator := w.with(w.profile.Token).At(0) // which has no connection yet
		if _, err := operator.Cluster(w.ctx); err != nil || time.Since(began) > time.Second {
			w.Errorf("the operator waited %v, and got the error %v", time.Since(began), err)
		}
		time.Sleep(3 * time.Second)
		if seconds.Load() < before+2 {
			w.Error("an operator's stream was closed to make room for strangers")
		}
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		closed := must(strconv.Atoi(string(regexp.MustCompile(`(?m)^prearm_api_closed_connections_total (\d+)`).FindSubmatch(metrics)[1])))
		if closed < strangers-door.Hall {
			w.Errorf("only %d of %d strangers' connections were closed", closed, strangers)
		}
		for _, conn := range conns {
			conn.Close()
		}
		stream.Close()
		watching.Wait()
	})
}

func TestHomesHandshakesAreRationedAndAnOperatorsAreNot(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		var homes sync.WaitGroup
		var taken atomic.Int64
		for range door.HomesPerSecond + 100 {
			time.Sleep(time.Microsecond) // for the node to accept the last
			homes.Go(func() {
				conn, err := w.greet(seal.HomeProtocol, "http/1.1")
				if err == nil {
					taken.Add(1)
				}
				conn.Close()
			})
		}
		homes.Wait()
		if n := taken.Load(); n < door.HomesPerSecond || n > door.HomesPerSecond+20 {
			w.Errorf("%d homes' handshakes were taken at once", n)
		}
		must(w.with(w.profile.Token).At(0).Cluster(w.ctx))
	})
}

func TestAConnectionHoldsOneSmallRequestAtATime(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		conn := must(w.greet("h2", "http/1.1"))
		defer conn.Close()
		if protocol := conn.ConnectionState().NegotiatedProtocol; protocol != "http/1.1" {
			w.Fatalf("the node speaks %s", protocol)
		}
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\nX: %s\r\n\r\n", strings.Repeat("x", 13<<10))
		if answer, _ := io.ReadAll(conn); !strings.HasPrefix(string(answer), "HTTP/1.1 431") {
			w.Errorf("a header of 13 KiB got %.20q", answer)
		}
	})
}

// With no quorum each of these calls waits for ten seconds.
func TestAFloodOfOneRouteHoldsUpNoOtherRouteOrRole(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		device := w.homes("coast", 1)[0].ID
		viewer := w.with(must(w.CreateToken(w.ctx, "wall", "read")).Secret).At(0)
		time.Sleep(time.Second)
		w.stop(3, 4, 5)
		var flood sync.WaitGroup
		var turnedAway atomic.Int64
		for range 1100 {
			time.Sleep(time.Microsecond) // for the node to accept the last
			flood.Go(func() {
				if _, err := viewer.Device(w.ctx, device); err != nil && strings.Contains(err.Error(), "busy with other calls") {
					turnedAway.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		var capacity api.Capacity
		w.ok(viewer.Call(w.ctx, http.MethodGet, "/v1/capacity", nil, &capacity))
		if took := time.Since(began); took > 2*time.Second {
			w.Errorf("another route took %v", took)
		}
		flood.Wait()
		if turnedAway.Load() == 0 {
			w.Error("1,100 calls at once were all let in")
		}
	})
}

// Otherwise it would keep its place in the route's gate for ever, even once its token was revoked.
func TestACallerThatReadsNoAnswersIsCutOff(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		const requests = 200 // whose answers are more than a connection holds
		conn := must(w.greet("http/1.1"))
		defer conn.Close()
		fmt.Fprint(conn, strings.Repeat("GET /metrics HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+w.profile.Token+"\r\n\r\n", requests))
		time.Sleep(90 * time.Second)
		answers, _ := io.ReadAll(conn)
		if n := strings.Count(string(answers), "200 OK"); n == 0 || n == requests {
			w.Errorf("after 90 s with nothing read, %d of %d requests were answered", n, requests)
		}
	})
}

func TestARevokedTokensConnectionsGiveUpTheirSeats(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		stolen := must(w.CreateToken(w.ctx, "stolen", "read")).Secret
		for range door.Seats {
			conn := must(w.greet("http/1.1"))
			defer conn.NetConn().Close()
			fmt.Fprintf(conn, "GET /v1/whoami HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", stolen)
			must(conn.Read(make([]byte, 1024)))
		}
		w.ok(w.RevokeToken(w.ctx, "stolen"))

		const body = `{"name":"new","role":"read"}`
		operator := w.hold("POST /v1/tokens", w.profile.Token, len(body))
		defer operator.Close()
		for range door.Hall + 1 {
			defer must(w.bench.Dial(w.ctx, "tcp", w.profile.Nodes[0])).Close()
			time.Sleep(time.Microsecond) // for the node to accept it
		}
		fmt.Fprint(operator, body)
		if answer, _ := io.ReadAll(operator); !strings.HasPrefix(string(answer), "HTTP/1.1 200") {
			w.Errorf("the operator gets %.200q", answer)
		}
	})
}

// With no quorum, each read of a device waits.
func TestOneTokenKeepsNoOtherOfItsRoleFromARoute(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		device := w.homes("coast", 1)[0].ID
		greedy, other := w.token("greedy", "read").At(0), w.token("other", "read").At(0)
		time.Sleep(time.Second)
		w.stop(3, 4, 5)
		var calls sync.WaitGroup
		defer calls.Wait()
		for range 1100 {
			time.Sleep(time.Microsecond) // for the node to accept the last
			calls.Go(func() { _, _ = greedy.Device(w.ctx, device) })
		}
		time.Sleep(100 * time.Millisecond)
		if _, err := other.Device(w.ctx, device); err != nil && strings.Contains(err.Error(), "busy with other calls") {
			w.Errorf("the other token is turned away: %v", err)
		}
	})
}

// S1031.
func TestABodyFullOfFaultsGetsABriefRefusal(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		unknown := map[string]int{}
		for i := range 500 {
			unknown[fmt.Sprint("f", i)] = 0
		}
		for want, body := range map[string]any{
			"name has over": map[string]any{strings.Repeat("k", 300): unknown}, "unexpected property": unknown,
			"send it in parts": map[string]any{"samples": make([]struct{}, 600_000)},
		} {
			err := w.Call(w.ctx, http.MethodPost, "/v1/meter", body, nil)
			if refusal, ok := errors.AsType[*api.Problem](err); !ok || len(refusal.Errors) > api.MaxFaults || !strings.Contains(err.Error(), want) {
				w.Errorf("want a brief %q, got %.300v", want, err)
			}
		}
	})
}
