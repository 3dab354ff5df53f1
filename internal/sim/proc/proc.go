// Package proc runs child processes that cannot outlive their parent, and
// measures what they use.
package proc

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A Command says how to start a process.
type Command struct {
	Path string
	Args []string
	// Env is added to the environment.
	Env []string
	// Log is the file that its output is added to.
	Log string
	// Cores, unless empty, are the only ones that it may run on.
	Cores []int
}

// Usage is what a process has used since it started.
type Usage struct {
	CPU time.Duration
	// PeakRSS and Written, which counts what went to disk, are in bytes.
	PeakRSS, Written int64
}

// Plus returns the usage of two processes that ran one after the other.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.CPU + v.CPU, max(u.PeakRSS, v.PeakRSS), u.Written + v.Written}
}

// A Process is a running child, or one that has ended.
type Process struct {
	// Stdin is the child's standard input.
	Stdin io.WriteCloser

	cmd  *exec.Cmd
	log  string
	done chan struct{}
	err  error // set before done is closed

	mu   sync.Mutex
	used Usage
}

// Start starts a process in a group of its own, so that an interrupt from the
// terminal reaches only the parent, which stops its children in order.
func Start(c Command) (*Process, error) {
	log, err := os.OpenFile(c.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{cmd: exec.Command(c.Path, c.Args...), log: c.Log, done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, TiedToParent()
	p.cmd.Env = append(os.Environ(), c.Env...)
	if p.Stdin, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// A child inherits its cores from the thread that starts it, and is
		// killed when that thread ends. So the thread waits, and is not reused.
		runtime.LockOSThread()
		err := pinThread(c.Cores)
		if err == nil {
			err = p.cmd.Start()
		}
		started <- err
		if err == nil {
			p.err = p.cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", c.Path, err)
	}
	return p, nil
}

// ID returns its process id.
func (p *Process) ID() int { return p.cmd.Process.Pid }

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait returns nil if the process ends with status zero.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Epitaph waits for the process to end, and returns its exit status and its panic or last line of log.
func (p *Process) Epitaph() string {
	<-p.done
	log, _ := os.ReadFile(p.log) // without one there is still the status
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	last := lines[len(lines)-1]
	for _, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			last = line
		}
	}
	return fmt.Sprintf("%v, after %q in %s", p.cmd.ProcessState, last, p.log)
}

// signal ignores errors. It can fail only if the process has already ended, which Wait reports.
func (p *Process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// Kill ends the process without warning, and returns when it has gone.
func (p *Process) Kill() {
	p.Usage() // read the usage now, since most of it is lost when the process ends
	p.signal(syscall.SIGKILL)
	<-p.done
}

// Stop asks the process to end, and kills it if it has not within the grace.
func (p *Process) Stop(grace time.Duration) error {
	p.Usage()
	p.signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.done:
		if status, ok := p.cmd.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signal() == syscall.SIGTERM {
			return nil // it had not yet installed its signal handler
		}
		return p.err
	case <-time.After(grace):
		p.Kill()
		return fmt.Errorf("still running %v after SIGTERM", grace)
	}
}

// Pause returns when every thread of the process has stopped.
func (p *Process) Pause() {
	p.signal(syscall.SIGSTOP)
	awaitStop(p.cmd.Process.Pid)
}

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Usage returns what the process has used so far. Outside Linux that is only
// its CPU time, and only once it has ended.
func (p *Process) Usage() Usage {
	var now Usage
	select {
	case <-p.done:
		now.CPU = p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	default:
		now = usage(p.cmd.Process.Pid)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used = Usage{max(p.used.CPU, now.CPU), max(p.used.PeakRSS, now.PeakRSS), max(p.used.Written, now.Written)}
	return p.used
}
