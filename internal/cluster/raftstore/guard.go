package raftstore

// A Guard runs every use of the disk, so that its owner can time them and stop at the first failure.
type Guard interface {
	// Background runs a read or write that commits do not wait for. It has at most three syncs.
	Background(what string, write func() error) error
}

// A WALGuard is the Guard of a [WAL].
type WALGuard interface {
	Guard
	// Foreground runs a write with one sync, which commits and elections wait for. It must run it in any case.
	Foreground(what string, write func() error) error
}

// Unguarded is the Guard of files that no replica is running on.
type Unguarded struct{}

// Background implements [Guard].
func (Unguarded) Background(_ string, write func() error) error { return write() }
