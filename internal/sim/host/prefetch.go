package host

import (
	"crypto/cipher"
	"reflect"
	"unsafe"

	"prearm/internal/sim/home"
)

// A core plays far more homes than its caches hold, so each visit to one finds all of its memory cold. A real
// device's is always warm. These functions ask for it ahead of the visit, so that the misses overlap.
// They change nothing but speed: journal/host.md has the figures.

const (
	cacheLine = 64
	// calmBytes is the front of a site that a reading in calm touches.
	calmBytes = 2 * cacheLine
	// dipBytes is how much more of it a reading in a dip does, besides the device's Config at its end.
	dipBytes = 9 * cacheLine
	// What a site points to is mostly short, but for its expanded traffic key.
	usualBytes, keyBytes = 4 * cacheLine, 12 * cacheLine
)

// An outlier is memory that a site points to: where the pointer is in the site, and how much to fetch.
type outlier struct{ offset, size uintptr }

var (
	outliers     = outliersOf(reflect.TypeFor[site](), 0)
	homeOutliers = outliersOf(reflect.TypeFor[home.Home](), unsafe.Offsetof(site{}.home))
)

func outliersOf(t reflect.Type, offset uintptr) (found []outlier) {
	switch t.Kind() {
	case reflect.Slice:
		return []outlier{{offset, usualBytes}}
	case reflect.Interface:
		value := outlier{offset + unsafe.Sizeof(offset), usualBytes}
		if t == reflect.TypeFor[cipher.AEAD]() {
			value.size = keyBytes
		}
		return []outlier{value}
	case reflect.Struct:
		for field := range t.Fields() {
			found = append(found, outliersOf(field.Type, offset+field.Offset)...)
		}
	default:
	}
	return found
}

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
		visited(i + 1).prefetchOutliers(outliers)
	}
}

func (s *site) prefetch() { prefetch(unsafe.Pointer(s), unsafe.Sizeof(*s)) }

func (s *site) prefetchOutliers(outliers []outlier) {
	for _, o := range outliers {
		if p := *(*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(s), o.offset)); p != nil {
			prefetch(p, o.size)
		}
	}
}

// warmReadings is called before the first of some sites takes its reading. It asks for what those after it will need.
func (l *lane) warmReadings(sites []site) {
	const far, near = 12, 4
	if len(sites) <= far {
		return
	}
	prefetch(unsafe.Pointer(&sites[far]), calmBytes)
	switch s := &sites[near]; {
	case s.wake <= l.now:
		s.prefetchHome()
	case s.device.Activated() || s.device.Setpoint() > 0:
		prefetch(unsafe.Add(unsafe.Pointer(s), calmBytes), dipBytes)
		prefetch(unsafe.Add(unsafe.Pointer(&s.member), -2*cacheLine), 3*cacheLine)
	}
	if s := &sites[1]; s.wake <= l.now {
		s.prefetchOutliers(homeOutliers)
	}
}

// prefetchHome asks for all of a site that has nothing to do with packets.
func (s *site) prefetchHome() { prefetch(unsafe.Pointer(s), unsafe.Offsetof(s.client)) }
