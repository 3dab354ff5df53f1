// Package prefetch asks the processor for memory ahead of its use, so that cache misses overlap with other work.
// It changes nothing but speed.
package prefetch

import (
	"crypto/cipher"
	"reflect"
	"unsafe"
)

// Line is the size of a cache line, in bytes.
const Line = 64

// What a slice or an interface points to is mostly short, but for an expanded key.
const usualBytes, keyBytes = 4 * Line, 12 * Line

// Referents are what the slices and interfaces in a struct point to.
type Referents[T any] []referent

// A referent is where its pointer is in the struct, and how much to fetch.
type referent struct{ offset, size uintptr }

// ReferentsOf finds those of a struct, and of the structs in it.
func ReferentsOf[T any]() Referents[T] { return referentsOf(reflect.TypeFor[T](), 0) }

func referentsOf(t reflect.Type, offset uintptr) (found []referent) {
	switch t.Kind() {
	case reflect.Slice:
		return []referent{{offset, usualBytes}}
	case reflect.Interface:
		value := referent{offset + unsafe.Sizeof(offset), usualBytes}
		if t == reflect.TypeFor[cipher.AEAD]() {
			value.size = keyBytes
		}
		return []referent{value}
	case reflect.Struct:
		for field := range t.Fields() {
			found = append(found, referentsOf(field.Type, offset+field.Offset)...)
		}
	default:
	}
	return found
}

// Fetch asks for what v points to. It reads v itself.
func (rs Referents[T]) Fetch(v *T) {
	for _, r := range rs {
		if p := *(*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(v), r.offset)); p != nil {
			Memory(p, r.size)
		}
	}
}
