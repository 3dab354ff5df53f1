package proc

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func status(pid int) string { return string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))) }

func TestAChildIsPinnedPausedAndMeasured(t *testing.T) {
	cores := must(Cores())
	last := cores[len(cores)-1]
	p := must(Start(Command{Path: "sleep", Args: []string{"600"}, Log: filepath.Join(t.TempDir(), "log"), Cores: []int{last}}))
	p.Pause()
	for _, want := range []string{fmt.Sprintf("Cpus_allowed_list:\t%d\n", last), "State:\tT"} {
		if got := status(p.cmd.Process.Pid); !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, got)
		}
	}
	p.Kill()
	if p.Wait() == nil || p.Usage().PeakRSS == 0 {
		t.Errorf("a killed child ended with %v, having used %+v", p.Wait(), p.Usage())
	}
	if after := must(Cores()); len(after) != len(cores) {
		t.Errorf("the parent was left with cores %v", after)
	}
}

const parentEnv = "PREARM_TEST_PARENT"

// The test starts itself as the parent. The child holds a named pipe open, so
// its end is the pipe's.
func TestAPausedChildDiesWithItsKilledParent(t *testing.T) {
	if pipe := os.Getenv(parentEnv); pipe != "" {
		p := must(Start(Command{Path: "sleep", Args: []string{"600"}, Log: pipe}))
		p.Pause()
		fmt.Println("paused")
		<-p.Done()
		return
	}
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(exec.Command("mkfifo", pipe).Output())
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), parentEnv+"="+pipe)
	said := must(parent.StdoutPipe())
	must(0, parent.Start())
	child := must(os.Open(pipe))
	defer child.Close()
	must(bufio.NewReader(said).ReadString('\n'))

	must(0, parent.Process.Kill())
	if parent.Wait() == nil {
		t.Error("the parent ended by itself")
	}
	must(io.ReadAll(child))
}

func TestTwoRunsNeverShareAPort(t *testing.T) {
	var runs [2]Ports
	seen := map[string]bool{}
	for i := range 4 * blockSize {
		addr := must(runs[i%2].Next())
		if seen[addr] {
			t.Fatalf("%s was given out twice", addr)
		}
		seen[addr] = true
	}
	runs[0].Close()
	runs[1].Close()
}
