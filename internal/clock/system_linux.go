package clock

import (
	"golang.org/x/sys/unix"

	"prearm/internal/unit"
)

// Now reads CLOCK_BOOTTIME. The runtime's clock stops during suspend, which
// would stretch a lease. This costs a system call, so read it once a batch.
func (System) Now() unit.Instant {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic("clock: CLOCK_BOOTTIME: " + err.Error())
	}
	return unit.Instant(t.Nano())
}
