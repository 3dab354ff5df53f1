package cli

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// keepPiped is for a file that is read before this process may become another program, which reads it again.
// If the flag names a pipe, it is made to name a copy that outlasts the change. The copy holds keys, so it is only in memory.
func keepPiped(flag string, path *string) error {
	if info, err := os.Stat(*path); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return nil //nolint:nilerr // whoever reads the file says what is wrong with it
	}
	text, err := os.ReadFile(*path)
	if err != nil {
		return err
	}
	kept, err := unix.MemfdCreate(flag, 0)
	if err != nil {
		return fmt.Errorf("keeping --%s in memory: %w", flag, err)
	}
	*path = fmt.Sprint("/proc/self/fd/", kept)
	end := slices.Index(os.Args, "--")
	if end < 0 {
		end = len(os.Args)
	}
	os.Args = slices.Insert(slices.Clone(os.Args), end, "--"+flag+"="+*path) // of two, the later counts
	return os.WriteFile(*path, text, 0o600)
}
