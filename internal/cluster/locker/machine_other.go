//go:build !linux

package locker

import "errors"

// MachineFolder returns a folder in this machine's memory.
func MachineFolder() (string, error) { return "", errors.New("only Linux has a folder for that") }
