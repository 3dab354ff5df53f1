package cpu

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// timerSlack leaves most of timerError for Go's own timers, which may be a millisecond late.
const timerSlack = timerError / 8

// RelaxTimers lets the kernel end any thread's sleep up to timerSlack late, and not 50 µs. Go's monitor thread, which
// naps for 20 µs at a time, then wakes far less often: see journal/fewer-wake-ups.md. Go cannot reach that thread in a
// program that links C, so there this does nothing. A release links none.
func RelaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
