// Package core holds no code. The folders below it are the state machines, and its
// test keeps clocks, sockets, disks, goroutines and unseeded randomness out of them,
// so that a device's fast path cannot wait and every replica of a log reaches the same state.
package core
