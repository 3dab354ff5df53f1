//go:build !linux

package threads

// RelaxTimers does nothing: only Linux has timer slack.
func RelaxTimers() {}
