package host

import "unsafe"

// prefetch asks the processor to fetch some memory, and does not wait. It reads nothing, so it may overrun an object.
//
//go:noescape
func prefetch(from unsafe.Pointer, size uintptr)
