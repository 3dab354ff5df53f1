package raftstore

// A Guard runs a store's every use of the disk, so that its owner can time them
// and stop at the first failure. After a failure it must run nothing more.
type Guard interface {
	// Foreground runs a write that the group's commits or elections wait for.
	Foreground(what string, syncs SyncCount, write func() error) error
	// Background runs a read or write that they do not wait for. It has at most three syncs.
	Background(what string, write func() error) error
	// Fail reports a failure that was found outside those.
	Fail(error)
}

// A SyncCount returns how many syncs a write waits for, as far as is known yet.
type SyncCount func() uint64

// OneSync is the SyncCount of a plain write.
func OneSync() uint64 { return 1 }

// Unguarded is the Guard of a store that no replica is running on.
type Unguarded struct{}

// Foreground implements [Guard].
func (Unguarded) Foreground(_ string, _ SyncCount, write func() error) error { return write() }

// Background implements [Guard].
func (Unguarded) Background(_ string, write func() error) error { return write() }

// Fail implements [Guard].
func (Unguarded) Fail(error) {}
