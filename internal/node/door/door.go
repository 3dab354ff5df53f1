// Package door decides which connections a node's HTTPS port keeps. Operators share that port with strangers,
// and with homes, all of which turn to it in an outage. That is just when an operator must get in (promise 6).
//
// So a new connection is always taken, and waits in the hall. When the hall is full, the connection that has gone
// longest without a request is closed, or in a flood one of the flood's own. One that shows a token gets a seat instead,
// and is not closed for room while that token lasts. When the seats run out, the tokens share them equally.
package door

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"prearm/protocol/seal"
)

const (
	// Hall and Seats together bound the port's memory. Both are less if the process may open few files.
	Hall, Seats = 4096, 4096
	// HomesPerSecond bounds the handshakes of homes, which would otherwise take every core in an outage.
	// It also gives an operator's connection four seconds in the hall.
	HomesPerSecond = 1000
)

// MinOpenFiles is the least limit on open files under which a node runs. The port takes up to half of the limit.
// The rest is for the disk and for the other nodes, whose own port holds up to 256 strangers.
const MinOpenFiles = 1024

var errTooManyHomes = errors.New("too many homes are connecting at once")

// A Door guards one server. The zero value is ready for Guard.
type Door struct {
	closed, refused atomic.Uint64
	hallSize, seats int

	mu     sync.Mutex
	hall   hall
	seated map[net.Conn]ticket
}

// A ticket names the token that a seated connection last showed, and tells whether that has ended.
type ticket struct {
	token string
	ended func() bool
}

type connKey struct{}

// Guard sets up a server that has a TLSConfig, before it serves. openFiles is the process's limit on them.
func (d *Door) Guard(server *http.Server, openFiles uint64) error {
	if openFiles < MinOpenFiles {
		return fmt.Errorf("the limit on open files is %d, and a node needs %d or more: raise it, with ulimit -n or LimitNOFILE", openFiles, MinOpenFiles)
	}
	d.hallSize, d.seats = int(min(Hall, openFiles/4)), int(min(Seats, openFiles/4))
	d.seated = make(map[net.Conn]ticket)
	// With HTTP/2 a connection could hold hundreds of requests, and their number would bound nothing.
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.ConnState = d.track
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	homes := rate.NewLimiter(HomesPerSecond, HomesPerSecond)
	// This runs before the costly part of a handshake.
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, seal.HomeProtocol) && !homes.Allow() {
			d.refused.Add(1)
			return nil, errTooManyHomes
		}
		return nil, nil
	}
	return nil
}

// Seat moves the connection of an authorized request out of the hall, if there is a seat free, or one whose token has ended
// or has more than its share.
func (d *Door) Seat(r *http.Request, token string, ended func() bool) {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, seated := d.seated[conn]; seated || d.hall.guests[conn] != nil && d.freeSeat(token) {
		d.hall.leave(conn)
		d.seated[conn] = ticket{token, ended}
	}
}

// freeSeat reports whether there is a seat for a token. To make one, it may send another token's connection back to the hall.
func (d *Door) freeSeat(token string) bool {
	if len(d.seated) == d.seats {
		d.closeEnded()
	}
	if len(d.seated) < d.seats {
		return true
	}
	held, most := make(map[string]int), 0
	var surplus net.Conn
	for conn, t := range d.seated {
		if held[t.token]++; held[t.token] > most {
			surplus, most = conn, held[t.token]
		}
	}
	if most <= held[token]+1 {
		return false
	}
	delete(d.seated, surplus)
	d.hall.enter(surplus)
	return true
}

// closeEnded closes the seated connections whose tokens have ended. A thief could otherwise keep every seat for good.
func (d *Door) closeEnded() {
	ended := make(map[string]bool)
	for conn, t := range d.seated {
		if _, asked := ended[t.token]; !asked {
			ended[t.token] = t.ended()
		}
		if ended[t.token] {
			delete(d.seated, conn)
			d.closed.Add(1)
			_ = conn.(*tls.Conn).NetConn().Close()
		}
	}
}

// Closed counts the connections that were closed for room.
func (d *Door) Closed() uint64 { return d.closed.Load() }

// Refused counts the homes whose handshakes were refused.
func (d *Door) Refused() uint64 { return d.refused.Load() }

func (d *Door) track(conn net.Conn, state http.ConnState) {
	if ousted := d.move(conn, state); ousted != nil {
		d.closed.Add(1)
		_ = ousted.NetConn().Close() // closing TLS itself could wait for the peer
	}
}

// move notes a connection's new state, and returns the one that must make room for it, if any.
func (d *Door) move(conn net.Conn, state http.ConnState) (ousted *tls.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch state {
	case http.StateNew:
		if len(d.hall.guests) == d.hallSize {
			ousted = d.hall.next().(*tls.Conn)
			d.hall.leave(ousted)
		}
		d.hall.enter(conn)
	case http.StateActive:
		if d.hall.leave(conn) {
			d.hall.enter(conn)
		}
	case http.StateClosed, http.StateHijacked:
		d.hall.leave(conn)
		delete(d.seated, conn)
	case http.StateIdle:
	}
	return ousted
}
