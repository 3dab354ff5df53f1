package door

import (
	"container/list"
	"net"
	"net/netip"
	"time"
)

const (
	// grace is long enough for a handshake and a request. A connection that has been unused for so long goes first.
	grace = 2 * time.Second
	// crowd is more connections than an operator opens at once.
	crowd = 32
)

// A hall holds the connections that have no seat. The zero value is empty.
type hall struct {
	all    list.List // of *guest, the longest unused first
	guests map[net.Conn]*guest
	// sources has the same list for each source, and crowds those of its lists that are longer than crowd.
	sources, crowds map[netip.Prefix]*list.List
}

type guest struct {
	conn            net.Conn
	source          netip.Prefix
	used            time.Time
	inAll, inSource *list.Element
}

// sourceOf returns a connection's IPv4 address, or its IPv6 network.
func sourceOf(conn net.Conn) netip.Prefix {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // which no address refuses
	return source
}

func (h *hall) enter(conn net.Conn) {
	if h.guests == nil {
		h.guests, h.sources, h.crowds = map[net.Conn]*guest{}, map[netip.Prefix]*list.List{}, map[netip.Prefix]*list.List{}
	}
	g := &guest{conn: conn, source: sourceOf(conn), used: time.Now()}
	fellows := h.sources[g.source]
	if fellows == nil {
		fellows = list.New()
		h.sources[g.source] = fellows
	}
	h.guests[conn], g.inAll, g.inSource = g, h.all.PushBack(g), fellows.PushBack(g)
	if fellows.Len() > crowd {
		h.crowds[g.source] = fellows
	}
}

// leave reports whether the connection was in the hall.
func (h *hall) leave(conn net.Conn) bool {
	g := h.guests[conn]
	if g == nil {
		return false
	}
	fellows := h.sources[g.source]
	h.all.Remove(g.inAll)
	fellows.Remove(g.inSource)
	delete(h.guests, conn)
	if fellows.Len() <= crowd {
		delete(h.crowds, g.source)
	}
	if fellows.Len() == 0 {
		delete(h.sources, g.source)
	}
	return true
}

// next returns the connection that must make room: the longest unused. If even that has not had
// its grace, there is a flood, and it is the longest unused of the largest crowd.
func (h *hall) next() net.Conn {
	next, most := h.all.Front().Value.(*guest), 0
	if time.Since(next.used) >= grace {
		return next.conn
	}
	for _, fellows := range h.crowds {
		if fellows.Len() > most {
			next, most = fellows.Front().Value.(*guest), fellows.Len()
		}
	}
	return next.conn
}
