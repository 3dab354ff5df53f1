// Package mutant plants bugs in the real source, so that a test can show that
// another test would catch them. The compiler is given the changed files as an
// overlay, so the shipped program needs no switch for any bug.
package mutant

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

// An Edit replaces some code in one declaration. It still fits after the
// declaration has moved to another file of its package, after a change of layout
// or comments, and after a local variable has been renamed.
type Edit struct {
	// In names the declaration, as "device:Device.Sample" or "protocol/plan:Drift".
	// The folder is relative to the root of the module.
	In string
	// Old must occur once in that declaration.
	Old, New string
}

// An Overlay is the path of a file for the -overlay flag of the go command.
type Overlay string

// Plant writes an overlay with the edits. The test fails if one does not fit.
func Plant(t *testing.T, edits ...Edit) Overlay {
	t.Helper()
	overlay, err := writeOverlay(t.TempDir(), edits)
	if err != nil {
		t.Fatalf("%v: plant this bug in the code as it now is", err)
	}
	return overlay
}

func writeOverlay(dir string, edits []Edit) (Overlay, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	changed, err := edited(root, edits)
	if err != nil {
		return "", err
	}
	return changed.write(dir)
}

func edited(root string, edits []Edit) (sources, error) {
	changed := sources{}
	for _, edit := range edits {
		if err := changed.apply(root, edit); err != nil {
			return nil, fmt.Errorf("%s: %w", edit.In, err)
		}
	}
	return changed, nil
}

func (s sources) write(dir string) (Overlay, error) {
	replace, err := inherited()
	if err != nil {
		return "", err
	}
	for path, source := range s {
		replace[path] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return Overlay(path), os.WriteFile(path, text, 0o600)
}

// inherited returns the files that scripts/ordered replaces, since the go command takes only one overlay.
func inherited() (map[string]string, error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	path := os.Getenv("PREARM_OVERLAY")
	if path == "" {
		return overlay.Replace, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return overlay.Replace, json.Unmarshal(text, &overlay)
}

// moduleRoot returns the nearest folder, from the working one upwards, that has a go.mod.
func moduleRoot() (string, error) {
	dir, err := os.Getwd()
	for err == nil {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir, nil
		}
		if dir == filepath.Dir(dir) {
			return "", errors.New("the working folder is in no module")
		}
		dir = filepath.Dir(dir)
	}
	return "", err
}
