package host

import (
	"unsafe"

	"prearm/internal/sim/home"
	"prearm/internal/sys/prefetch"
)

// A core plays far more homes than its caches hold, so each visit to one finds all of its memory cold. A real
// device's is always warm. These functions ask for it ahead of the visit, so that the misses overlap.
// They change nothing but speed: journal/host.md has the figures.

const (
	// calmBytes is the front of a site that a reading in calm touches.
	calmBytes = 2 * prefetch.Line
	// dipBytes is how much more of it a reading in a dip does, besides the device's Config at its end.
	dipBytes = 9 * prefetch.Line
)

var (
	siteReferents = prefetch.ReferentsOf[site]()
	homeReferents = prefetch.ReferentsOf[home.Home]()
)

// warm is called before the i-th of a number of visits. It asks for the site after next, and for what the next points to.
func warm(i, visits int, visited func(int) *site) {
	if i == 0 {
		warm(-2, visits, visited)
		warm(-1, visits, visited)
	}
	if i+2 < visits {
		visited(i + 2).prefetch()
	}
	if i+1 >= 0 && i+1 < visits {
		siteReferents.Fetch(visited(i + 1))
	}
}

func (s *site) prefetch() { prefetch.Memory(unsafe.Pointer(s), unsafe.Sizeof(*s)) }

// warmReadings is called before the first of some sites takes its reading. It asks for what those after it will need.
func (l *lane) warmReadings(sites []site) {
	const far, near = 12, 4
	if len(sites) <= far {
		return
	}
	prefetch.Memory(unsafe.Pointer(&sites[far]), calmBytes)
	switch s := &sites[near]; {
	case s.wake <= l.now:
		s.prefetchHome()
	case s.device.Activated() || s.device.Setpoint() > 0:
		prefetch.Memory(unsafe.Add(unsafe.Pointer(s), calmBytes), dipBytes)
		prefetch.Memory(unsafe.Add(unsafe.Pointer(&s.member), -2*prefetch.Line), 3*prefetch.Line)
	}
	if s := &sites[1]; s.wake <= l.now {
		homeReferents.Fetch(&s.home)
	}
}

// prefetchHome asks for all of a site that has nothing to do with packets.
func (s *site) prefetchHome() { prefetch.Memory(unsafe.Pointer(s), unsafe.Offsetof(s.client)) }

// warmFlight asks for what is needed to land a flight, if there is one.
func (l *lane) warmFlight(f *flight) {
	if f == nil {
		return
	}
	prefetch.Memory(unsafe.Pointer(unsafe.SliceData(f.data)), uintptr(len(f.data)))
	if f.inbound {
		l.sites[f.site].prefetch()
	} else {
		l.sites[f.site].prefetchLine()
	}
}

// prefetchLine asks for what the network needs of a site.
func (s *site) prefetchLine() {
	for _, field := range [...]unsafe.Pointer{unsafe.Pointer(&s.region), unsafe.Pointer(&s.config.Gateways), unsafe.Pointer(&s.line), unsafe.Pointer(&s.gateway)} {
		prefetch.Memory(field, prefetch.Line)
	}
	prefetch.Memory(unsafe.Pointer(&s.client), 4*prefetch.Line)
}
