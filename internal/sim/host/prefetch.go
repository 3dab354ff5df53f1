package host

import "unsafe"

// prefetch brings a whole site into the processor's cache. Its misses then overlap, where the device's code would meet them one by one.
func (l *lane) prefetch(s *site) {
	const cacheLine = 64
	memory := unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))
	for at := 0; at < len(memory); at += cacheLine {
		l.prefetched += memory[at]
	}
}
