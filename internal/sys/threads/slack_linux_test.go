package threads

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const beChild = "PREARM_TEST_RELAX_TIMERS"

// The child prints a line each time that it starts, and then the slack of a thread
// other than the main one.
func init() {
	if os.Getenv(beChild) == "" {
		return
	}
	fmt.Println("start")
	RelaxTimers()
	done := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		fmt.Println(relaxed(), os.Args[1])
		close(done)
	}()
	<-done
	os.Exit(0)
}

func TestAProgramStartsAgainOnceWithRelaxedTimers(t *testing.T) {
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack == 0 || relaxed() {
		t.Skip("this process has no timer slack, or enough already")
	}
	child := exec.Command(os.Args[0], "argument")
	child.Env = append(os.Environ(), beChild+"=1")
	out, err := child.CombinedOutput()
	if got, want := strings.Join(strings.Fields(string(out)), " "), "start start true argument"; err != nil || got != want {
		t.Errorf("the child said %q, want %q: %v", got, want, err)
	}
}
