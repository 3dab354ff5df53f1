// Deal is the program that scripts/ordered gives to `go test -exec`.
//
// Under that script a process plays one synctest bubble at a time, on one core. So deal gives each test of
// a package that has bubbles a process of its own, and runs as many at once as there are cores.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Printf("%v\n%sFAIL\n", err, framing(os.Args))
		os.Exit(1)
	}
	fmt.Printf("%sPASS\n", framing(os.Args))
}

// framing returns what marks a line as the testing package's own, for `go test -json`.
func framing(args []string) string {
	if slices.Contains(args, "-test.v=test2json") {
		return "\x16"
	}
	return ""
}

func run(command []string) error {
	program, err := os.ReadFile(command[0])
	if err != nil {
		return err
	}
	if !bytes.Contains(program, []byte("testing/synctest.Test")) || flagValue(command, "list") != "" {
		return syscall.Exec(command[0], command, os.Environ())
	}
	asked := flagValue(command, "run")
	tests, _, _ := strings.Cut(asked, "/")
	listed, err := exec.Command(command[0], "-test.list=(?:"+tests+")").Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	return playAll(command, patterns(strings.Fields(string(listed)), asked))
}

func flagValue(args []string, name string) (value string) {
	for _, arg := range args {
		if rest, found := strings.CutPrefix(arg, "-test."+name+"="); found {
			value = rest
		}
	}
	return value
}

// playAll runs the command once for each pattern, and prints each run's output whole, without its verdict.
func playAll(command, patterns []string) (failures error) {
	var running sync.WaitGroup
	var printing sync.Mutex
	for _, pattern := range patterns {
		core, err := awaitCore()
		if err != nil {
			return err
		}
		running.Go(func() {
			defer core.Close()
			output, err := exec.Command(command[0], append(slices.Clone(command[1:]), "-test.run="+pattern)...).CombinedOutput()
			printing.Lock()
			defer printing.Unlock()
			for line := range strings.Lines(string(output)) {
				if verdict := strings.Trim(line, "\x16\n"); verdict != "PASS" && verdict != "FAIL" && verdict != "testing: warning: no tests to run" {
					fmt.Print(line)
				}
			}
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("-run %s: %w", pattern, err))
			}
		})
	}
	running.Wait()
	return failures
}

// awaitCore locks one of as many files as there are cores. They lie beside this program, so all packages share them.
func awaitCore() (*os.File, error) {
	for {
		for core := range runtime.GOMAXPROCS(0) {
			file, err := os.Create(filepath.Join(filepath.Dir(os.Args[0]), fmt.Sprint("core-", core)))
			if err != nil || syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
				return file, err
			}
			_ = file.Close()
		}
		time.Sleep(20 * time.Millisecond)
	}
}
