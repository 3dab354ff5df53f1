//go:build !amd64

package prefetch

import "unsafe"

// Memory does nothing on this processor.
func Memory(unsafe.Pointer, uintptr) {}
