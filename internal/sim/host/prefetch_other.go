//go:build !amd64

package host

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}
