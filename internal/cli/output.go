package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// writeWhole writes a file atomically: it appears only once all of it is synced. Only its owner can read it.
// A file that is in the way is kept under another name, since it may be the backup from before a theft, the
// credentials that homes hold, or the records that were invoiced.
func (s session) writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file, and would be replaced by one: give another name", path)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err)) // without the draft's name
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(write(draft), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX) // against a second command, on file systems that have locks
	if err := s.moveAside(path, draft.Name()); err != nil {
		return fmt.Errorf("keeping the earlier %s: %w", path, err)
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return folder.Sync()
}

// moveAside renames the file at path, if there is one that differs from the draft. The new name has
// the file's time and part of its checksum, so that it overwrites no other.
func (s session) moveAside(path, draft string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	oldSum, oldErr := checksum(path)
	newSum, newErr := checksum(draft)
	if err := errors.Join(err, oldErr, newErr); err != nil || oldSum == newSum {
		return err
	}
	kept := fmt.Sprintf("%s.%s-%.8s", path, info.ModTime().UTC().Format("20060102T150405Z"), oldSum)
	if err := os.Rename(path, kept); err != nil {
		return err
	}
	fmt.Fprintf(s.err, "the earlier %s is kept as %s\n", path, kept)
	return nil
}
