package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
)

// A kind is all that the log knows of the [Change] *T. It has one of under and begins.
type kind[T any] struct {
	// under is the key of the command's JSON whose value is the change.
	under string
	// begins is for a change whose own fields are keys of the command's JSON. It lists those that can come first.
	begins string
	// role is the least that may ask for it, unless roleFor tells. Zero is the authority, so tokens cannot use a new kind by default.
	role    Role
	roleFor func(*T) Role
	// config says that it asks for a change of the fleet config, and not only of the books.
	config bool
	// about, or else aboutFor, is what it touches, as a path that covers all those below it. With neither it touches
	// what others of its kind do, so a new kind is fenced by default.
	about    string
	aboutFor func(*T) string
	// anyOrder says that it can undo no other command, however late it comes.
	anyOrder bool
	// do returns its line for the audit log, if it has one.
	do func(*State, *T, *Command) (string, *Refusal)
}

// An anyKind is a kind, whatever its T.
type anyKind interface {
	empty() Change
	has(Change) bool
	beginsWith(key string) bool
	// encode and decode work on a JSON object that has only the change's keys.
	encode(Change) ([]byte, error)
	decode(io.Reader) (Change, error)
	needs(Change) Role
	changesConfig() bool
	subject(Change) string
	apply(*State, *Command) (string, *Refusal)
}

func (kind[T]) empty() Change { return any(new(T)).(Change) }

func (kind[T]) has(x Change) bool {
	_, ok := any(x).(*T)
	return ok
}

func (k kind[T]) beginsWith(key string) bool {
	for first := range strings.FieldsSeq(k.under + k.begins) {
		if first == key {
			return true
		}
	}
	return false
}

func (k kind[T]) encode(x Change) ([]byte, error) {
	if k.under == "" {
		return json.Marshal(x)
	}
	return json.Marshal(map[string]Change{k.under: x})
}

func (k kind[T]) decode(r io.Reader) (Change, error) {
	if k.under == "" {
		x := k.empty()
		return x, DecodeStrictly(r, x)
	}
	var object map[string]*T
	if err := DecodeStrictly(r, &object); err != nil {
		return nil, err
	}
	if len(object) > 1 || object[k.under] == nil {
		return nil, fmt.Errorf("%q is null, or another field follows it", k.under)
	}
	return any(object[k.under]).(Change), nil
}

func (k kind[T]) needs(x Change) Role {
	if k.roleFor != nil {
		return k.roleFor(any(x).(*T))
	}
	return cmp.Or(k.role, Authority)
}

func (k kind[T]) changesConfig() bool { return k.config }

func (k kind[T]) subject(x Change) string {
	switch {
	case k.anyOrder:
		return ""
	case k.aboutFor != nil:
		return k.aboutFor(any(x).(*T))
	}
	return cmp.Or(k.about, k.under+k.begins+"/")
}

func (k kind[T]) apply(s *State, c *Command) (string, *Refusal) {
	return k.do(s, any(c.Change).(*T), c)
}

// plainly is for a rule that needs nothing of the command but its change.
func plainly[T any](do func(*State, *T) (string, *Refusal)) func(*State, *T, *Command) (string, *Refusal) {
	return func(s *State, x *T, _ *Command) (string, *Refusal) { return do(s, x) }
}

// surely is for one that is also never refused.
func surely[T any](do func(*State, *T) string) func(*State, *T, *Command) (string, *Refusal) {
	return func(s *State, x *T, _ *Command) (string, *Refusal) { return do(s, x), nil }
}

// quietly is for one that is neither refused nor audited.
func quietly[T any](do func(*State, *T)) func(*State, *T, *Command) (string, *Refusal) {
	return func(s *State, x *T, _ *Command) (string, *Refusal) {
		do(s, x)
		return "", nil
	}
}
