// Package core is only a test. It keeps clocks, sockets, disks, goroutines
// and unseeded randomness out of the state machines, so that a device's fast
// path cannot wait and every replica of a log reaches the same state.
package core
