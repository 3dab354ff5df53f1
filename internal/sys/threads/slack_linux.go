package threads

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. Its default is 50 µs.
const timerSlack = time.Millisecond

// RelaxTimers lets the kernel end this process's sleeps up to 1 ms late, which slows
// the polling of Go's monitor thread. That thread inherits its slack before any of our
// code runs, so RelaxTimers sets the slack and then executes the program again, in the
// same process. Call it from an init function, where it runs on the main thread. If a
// step fails, the program goes on as it is.
func RelaxTimers() {
	if relaxed() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if !relaxed() {
		return // a real-time process has no slack, and would start again for ever
	}
	if program, err := os.Executable(); err == nil {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func relaxed() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= timerSlack
}
