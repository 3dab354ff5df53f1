// Package formattest keeps what each format looked like, in ../testdata, so that a
// test fails if one changes without its number. The tests' names begin with TestFormat.
package formattest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"github.com/google/go-cmp/cmp"

	"prearm/internal/core/format"
)

const (
	// Remedy says what to do about a format that has changed.
	Remedy = `if the newest format has been released, undo the change or add a format, as CONTRIBUTING.md says; ` +
		`if not, run scripts/renew-format`

	// releasedMark is a file that makes a format's folder final.
	releasedMark = "released"
)

// Root returns the module's folder.
func Root(t *testing.T) string {
	dir, err := os.Getwd()
	for err == nil && dir != filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
		dir = filepath.Dir(dir)
	}
	t.Fatalf("found no go.mod: %v", err)
	return ""
}

// Path returns where a format's file is kept.
func Path(t *testing.T, n format.Number, name string) string {
	return filepath.Join(Root(t), "internal/core/format/testdata", fmt.Sprint(n), name)
}

// Renewing reports whether scripts/renew-format wants a format's file written. A released one is never replaced.
func Renewing(t *testing.T, n format.Number, name string) bool {
	missing := func(name string) bool {
		_, err := os.Stat(Path(t, n, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	return os.Getenv("PREARM_RENEW_FORMAT") != "" && n == format.Shipped.Newest().Number && (missing(releasedMark) || missing(name))
}

// Write replaces one of a format's files.
func Write(t *testing.T, n format.Number, name string, data []byte) {
	path := Path(t, n, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)); err != nil {
		t.Fatal(err)
	}
}

// Read returns one of a format's files.
func Read(t *testing.T, n format.Number, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(Path(t, n, name))
	if err != nil {
		t.Fatalf("%v: %s", err, Remedy)
	}
	return data
}

// Pin fails the test unless a format's file holds these lines. What follows " # " in a line
// may differ, so that renaming something in the code changes no format.
func Pin(t *testing.T, n format.Number, name string, lines []string) {
	t.Helper()
	if Renewing(t, n, name) {
		Write(t, n, name, []byte(strings.Join(lines, "\n")+"\n"))
	}
	pinned := strings.Split(strings.TrimSuffix(string(Read(t, n, name)), "\n"), "\n")
	sameButForNames := cmp.Comparer(func(a, b string) bool {
		a, _, _ = strings.Cut(a, " # ")
		b, _, _ = strings.Cut(b, " # ")
		return a == b
	})
	if diff := cmp.Diff(pinned, lines, sameButForNames); diff != "" {
		t.Errorf("format %d has changed in %s: %s\n%s", n, name, Remedy, diff)
	}
}

// Samples returns a T with a different small value in every number, string and list,
// and then a copy for each of its flags, with only that one set.
func Samples[T any]() []T {
	var samples []T
	for set := 0; ; set++ {
		var sample T
		f := filler{set: set}
		f.fill(reflect.ValueOf(&sample).Elem())
		samples = append(samples, sample)
		if set == f.flags {
			return samples
		}
	}
}

// Encoded returns a line for Pin with each of the Samples, encoded.
func Encoded[T any](encode func(T) []byte) (lines []string) {
	for _, sample := range Samples[T]() {
		lines = append(lines, fmt.Sprintf("%x # %T", encode(sample), sample))
	}
	return lines
}

type filler struct {
	numbers int64
	flags   int // met so far
	set     int // the flag to set, counting from 1
}

func (f *filler) fill(v reflect.Value) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem() // so that unexported fields can be set
	number := f.numbers%100 + 1
	f.numbers++
	switch {
	case v.Kind() == reflect.Bool:
		f.flags++
		v.SetBool(f.flags == f.set)
	case v.Kind() == reflect.Int64:
		v.SetInt(number * 1e9) // a duration must not round to nothing
	case v.CanInt():
		v.SetInt(number)
	case v.CanUint():
		v.SetUint(uint64(number))
	case v.CanFloat():
		v.SetFloat(float64(number))
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint(number))
	default:
		f.fillParts(v)
	}
}

func (f *filler) fillParts(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		f.fill(v.Index(0))
	case reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i))
		}
	default: // no encoding has maps or functions
	}
}
