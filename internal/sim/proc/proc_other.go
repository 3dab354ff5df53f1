//go:build !linux

package proc

import (
	"errors"
	"syscall"
	"time"
)

// TiedToParent puts a child in a process group of its own. Only Linux ends it when its parent is killed outright.
func TiedToParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// Cores returns the cores that this process may run on.
func Cores() ([]int, error) { return nil, errors.New("only Linux can confine a process to cores") }

func pinThread([]int) error { return nil }

func awaitStop(int) { time.Sleep(50 * time.Millisecond) }

func usage(int) Usage { return Usage{} }
