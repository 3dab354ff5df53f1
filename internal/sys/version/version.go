// Package version tells which build of the programs is running.
package version

import (
	"runtime/debug"
	"sync"
)

// String returns the version that Go stamped on the program, from git.
func String() string { return read() }

var read = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "unknown"
})
