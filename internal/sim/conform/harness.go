package conform

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"prearm/internal/sim/proc"
	"prearm/protocol/unit"
)

const (
	// patience is how long, in real time, the firmware may take over one line.
	patience = time.Minute
	// mostLines bounds its answer to one line.
	mostLines = 1000
	// lastWords is how many bytes of its standard error are kept, to show if it dies.
	lastWords = 600
)

var errEnded = errors.New("it ended")

// A harness is one boot of the firmware: a process that answers each line with what it did, and then "done".
type harness struct {
	cmd      *exec.Cmd
	in       io.WriteCloser
	out      *bufio.Scanner
	watchdog *time.Timer
	stderr   tail
}

// An action is a datagram that the firmware sent or, if it has no address, a change of its power.
type action struct {
	address  string
	datagram []byte
	watts    unit.Watts
}

func startHarness(ctx context.Context, command []string, dir string) (*harness, error) {
	h := &harness{cmd: exec.CommandContext(ctx, command[0], command[1:]...)}
	h.cmd.Env = append(os.Environ(), "PREARM_DEVICE_DIR="+dir)
	h.cmd.Stderr, h.cmd.WaitDelay = &h.stderr, time.Second
	// The command may be a script, and the firmware its child.
	h.cmd.SysProcAttr = proc.TiedToParent()
	h.cmd.Cancel = func() error { return syscall.Kill(-h.cmd.Process.Pid, syscall.SIGKILL) }
	in, err := h.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := h.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := h.cmd.Start(); err != nil {
		return nil, err
	}
	h.in, h.out = in, bufio.NewScanner(out)
	h.watchdog = time.AfterFunc(patience, func() { in.Close(); out.Close() })
	return h, nil
}

// kill ends the process and those that it started with no warning, as a power cut would.
func (h *harness) kill() {
	if h.cmd.ProcessState != nil {
		return // its id may be another's by now
	}
	h.watchdog.Stop()
	_ = h.cmd.Cancel() // they may have ended by themselves
	h.in.Close()
	_ = h.cmd.Wait()
}

func (h *harness) tell(line string) (actions []action, err error) {
	if !h.watchdog.Reset(patience) {
		return nil, fmt.Errorf("the test itself stood still for %v: run it again", patience)
	}
	_, _ = io.WriteString(h.in, line+"\n") // if it has gone, reading says so
	for lines := 0; h.out.Scan(); lines++ {
		words := strings.Fields(h.out.Text())
		switch {
		case lines == mostLines:
			return nil, fmt.Errorf("it wrote %d lines with no \"done\"", mostLines)
		case len(words) == 0:
			continue
		case len(words) == 1 && words[0] == "done":
			return actions, nil
		}
		a, ok := parseAction(words)
		if !ok {
			return nil, fmt.Errorf("it wrote %.80q, which is not \"send ADDRESS HEX\", \"power WATTS\" or \"done\": write logs to standard error", h.out.Text())
		}
		actions = append(actions, a)
	}
	return nil, h.whySilent(line)
}

func (h *harness) whySilent(line string) error {
	switch {
	case !h.watchdog.Stop():
		return fmt.Errorf("it did not answer %.40q with \"done\" in %v: flush standard output after each", line, patience)
	case errors.Is(h.out.Err(), bufio.ErrTooLong):
		return errors.New("it wrote a line of over 64 kB")
	}
	h.kill()
	return fmt.Errorf("%w before it had answered %.40q, and its standard error ended with %q", errEnded, line, strings.TrimSpace(string(h.stderr)))
}

func parseAction(words []string) (a action, ok bool) {
	switch {
	case len(words) == 3 && words[0] == "send":
		datagram, err := hex.DecodeString(words[2])
		return action{address: words[1], datagram: datagram}, err == nil
	case len(words) == 2 && words[0] == "power":
		watts, err := strconv.ParseInt(words[1], 10, 32)
		return action{watts: unit.Watts(watts)}, err == nil
	}
	return a, false
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(len(*t)-lastWords, 0):]
	return len(p), nil
}
