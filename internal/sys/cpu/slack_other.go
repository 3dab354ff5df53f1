//go:build !linux

package cpu

// RelaxTimers does nothing.
func RelaxTimers() {}
