package iec104

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxLinks bounds the connections. One more is closed at once.
const maxLinks = 16

// A Station holds the latest value of each point.
type Station struct {
	// Address is the common address of its ASDUs.
	Address uint16
	Log     *slog.Logger

	latest atomic.Pointer[image]
}

type image struct {
	at     time.Time
	points []Point
}

// Update replaces all the points. A link that is behind skips to the latest, so nothing queues up.
func (s *Station) Update(at time.Time, points []Point) { s.latest.Store(&image{at, points}) }

// Serve takes connections until ctx ends, and then closes the listener.
func (s *Station) Serve(ctx context.Context, listener net.Listener) error {
	s.latest.CompareAndSwap(nil, new(image))
	var links sync.WaitGroup
	defer links.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for room := make(chan struct{}, maxLinks); ; {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case room <- struct{}{}:
			links.Go(func() {
				err := (&link{station: s, conn: conn}).run(ctx)
				s.Log.Info("a control station's connection has ended", "from", conn.RemoteAddr(), "why", err)
				<-room
			})
		default:
			s.Log.Warn("too many control stations: closed one", "from", conn.RemoteAddr())
			conn.Close()
		}
	}
}
