package agent

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStateThatCannotBeWrittenIsStillRead(t *testing.T) {
	dir := folder(t.TempDir())
	saveVersion(t, dir, 7)
	// Root may write a file whatever its mode. So this thread gives up its capabilities, and ends with the test.
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	must(t, os.Chmod(dir.path(stateFile(enrolled.ID)), 0o400), unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
	if _, state, err := dir.openState(enrolled.ID); err == nil || state.Version != 7 {
		t.Errorf("got %+v, %v", state, err)
	}
}
