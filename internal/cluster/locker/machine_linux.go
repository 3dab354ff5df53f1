package locker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// MachineFolder returns a folder in this machine's memory: the service's runtime directory, or else one in /dev/shm.
func MachineFolder() (string, error) {
	dir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if dir == "" {
		dir = fmt.Sprintf("/dev/shm/prearm-%d", os.Geteuid())
		if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
		var found unix.Stat_t
		if err := unix.Lstat(dir, &found); err != nil || int(found.Uid) != os.Geteuid() || found.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
			return "", fmt.Errorf("%s is not a folder of this user's alone; remove it", dir)
		}
	}
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return "", fmt.Errorf("%s: %w", dir, err)
	}
	if system.Type != unix.TMPFS_MAGIC { // a disk could be put back together with the node's own
		return "", fmt.Errorf("%s is on a disk; set RUNTIME_DIRECTORY to a folder on a tmpfs", dir)
	}
	return dir, nil
}
