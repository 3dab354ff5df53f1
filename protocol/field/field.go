// Package field lets an error say which field of an input is at fault, so that whoever read the input can point to it.
package field

import (
	"errors"
	"fmt"
)

type fault struct {
	error
	path string
}

func (f fault) Unwrap() error { return f.error }

// Wrap puts an error down to the field at a path, such as blocks[0].from. A path that the error already has lies within
// that field. The error's text stays as it is, and so does nil.
func Wrap(path string, err error) error {
	if err == nil {
		return nil
	}
	if inner := Of(err); inner != "" {
		path += "." + inner
	}
	return fault{err, path}
}

// Item is Wrap, for an item of a list.
func Item(list string, i int, err error) error {
	if err == nil {
		return nil
	}
	return Wrap(fmt.Sprintf("%s[%d]", list, i), err)
}

// Errorf is Wrap, for a new error.
func Errorf(path, format string, args ...any) error { return Wrap(path, fmt.Errorf(format, args...)) }

// Rename gives an error another path, for an input that has its own names for the fields.
func Rename(path string, err error) error { return fault{err, path} }

// Of returns the path of the field at fault, or nothing.
func Of(err error) string {
	f, _ := errors.AsType[fault](err)
	return f.path
}
