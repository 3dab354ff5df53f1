// Package history reads and writes the record of a run: what devices read,
// held, did, sent and got, what the API answered, and what was left on the
// nodes' disks. It holds facts, and package check draws the conclusions.
// internal/sim/history/README.md describes the files.
package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
)

// A Folder holds the files of one history. Several goroutines may use it at once.
type Folder interface {
	Create(name string) (io.WriteCloser, error)
	Open(name string) (io.ReadCloser, error)
	// Match returns the names that fit a pattern of package path, in order.
	Match(pattern string) ([]string, error)
}

// Dir is a folder on disk, normally DIR/history. It is made when first written.
type Dir string

// Create implements Folder.
func (d Dir) Create(name string) (io.WriteCloser, error) {
	if err := os.MkdirAll(string(d), 0o755); err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(string(d), name))
}

// Open implements Folder.
func (d Dir) Open(name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), name))
}

// Match implements Folder.
func (d Dir) Match(pattern string) ([]string, error) { return fs.Glob(os.DirFS(string(d)), pattern) }

// Memory is a folder for runs in virtual time. Its zero value is empty, and a
// file appears in it when closed.
type Memory struct {
	files sync.Map // name to []byte
}

type memoryFile struct {
	bytes.Buffer
	folder *Memory
	name   string
}

func (f *memoryFile) Close() error {
	f.folder.files.Store(f.name, f.Bytes())
	return nil
}

// Create implements Folder.
func (m *Memory) Create(name string) (io.WriteCloser, error) {
	return &memoryFile{folder: m, name: name}, nil
}

// Open implements Folder.
func (m *Memory) Open(name string) (io.ReadCloser, error) {
	data, ok := m.files.Load(name)
	if !ok {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return io.NopCloser(bytes.NewReader(data.([]byte))), nil
}

// Match implements Folder.
func (m *Memory) Match(pattern string) (names []string, err error) {
	for name := range m.files.Range {
		ok, err := path.Match(pattern, name.(string))
		if err != nil {
			return nil, err
		}
		if ok {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names, nil
}

func writeJSON(folder Folder, name string, v any) error {
	file, err := folder.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(v), file.Close())
}

func readJSON[T any](folder Folder, name string) (v T, err error) {
	file, err := folder.Open(name)
	if err != nil {
		return v, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&v); err != nil {
		return v, fmt.Errorf("%s: %w", name, err)
	}
	return v, nil
}
