package prefetch

import "unsafe"

// Memory asks the processor to fetch some, and does not wait. It reads nothing, so it may overrun an object.
//
//go:noescape
func Memory(from unsafe.Pointer, size uintptr)
