package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"prearm/internal/node/nodedir"
)

// writeWhole writes a file atomically: it appears only once all of it is synced. Only its owner can read it.
// A file that is in the way is kept under another name, since it may be the backup from before a theft, the
// credentials that homes hold, or the records that were invoiced.
func (s session) writeWhole(path string, write func(io.Writer) error) error {
	path, err := outputPath(path)
	if err != nil {
		return err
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

// outputPath follows any links. It refuses a file that must keep its name, since a node or a recovery looks for it there.
func outputPath(name string) (string, error) {
	info, err := os.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return name, nil
	}
	if err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a plain file, and would be replaced by one: give another name", name)
	}
	path, err := filepath.EvalSymlinks(name)
	if what := vital(path); err == nil && what != "" {
		err = fmt.Errorf("%s is %s, so nothing was written: give another name", name, what)
	}
	return path, err
}

// vital says what a file is, if it is one of those. It goes by what the file holds, since operators rename them.
func vital(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return "" // moveAside refuses it
	}
	defer file.Close()
	var keys map[string]json.RawMessage
	_ = json.NewDecoder(file).Decode(&keys) // any other file has none
	switch {
	case keys["backup_key"] != nil:
		return "a cluster's authority"
	case keys["backup_recipient"] != nil:
		return "a node's identity"
	case keys["ca"] != nil && keys["nodes"] != nil:
		return "a profile"
	case keys["Digest"] != nil && keys["Keys"] != nil:
		return "a node's ticket for a restore"
	case keys["actor"] != nil && keys["hash"] != nil:
		return "a copy of the audit log"
	case nodedir.Holds(path):
		return "a part of a node's data"
	}
	return ""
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
