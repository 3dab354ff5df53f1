package nodedir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadJSON refuses a key that v has no field for.
func ReadJSON(disk vfs.FS, path string, v any) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file durably: after a crash it is the old or the new.
func writeJSON(disk vfs.FS, path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.Replace(vfsdisk.Of(disk), path, append(text, '\n'))
}

// WriteSecret replaces a JSON file durably, and makes it readable only by its owner. Until then its
// folder, from durable.MakeDir, keeps others out.
func WriteSecret(disk vfs.FS, path string, v any) error {
	if err := writeJSON(disk, path, v); err != nil || vfs.Root(disk) != vfs.Root(vfs.Default) {
		return err
	}
	return os.Chmod(path, 0o600)
}
