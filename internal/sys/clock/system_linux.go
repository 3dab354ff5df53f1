package clock

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"prearm/protocol/unit"
)

// Now reads CLOCK_BOOTTIME. The runtime's clock stops during suspend, which
// would stretch a lease. This costs a system call, so read it once a batch.
// The call is raw, for the reason that package rawtcp gives.
func (System) Now() unit.Instant {
	var t unix.Timespec
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0); err != 0 {
		panic("clock: CLOCK_BOOTTIME: " + err.Error())
	}
	return unit.Instant(t.Nano())
}

// Boot returns an id of the clock that [System.Now] reads, which changes when the machine reboots. It
// returns nil if the kernel does not say.
func Boot() []byte {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil
	}
	// A container's clock may be offset from its host's. An older kernel has no such file, and no offsets.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return append(id, offsets...)
}
