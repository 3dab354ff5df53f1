package yamlfile

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

// checkNumbers refuses a number that the decoder changes in silence, on its way into a value of type t. It
// cuts off a fraction, reads 072 as octal, and writes a number out again where text is wanted.
func checkNumbers(text []byte, t reflect.Type) error {
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return err
	}
	c := checker{anchors: make(map[string]ast.Node)}
	for _, document := range file.Docs {
		c.walk(document.Body, t)
	}
	return c.err
}

// A checker walks a document that has been decoded, beside the type that it went into.
type checker struct {
	anchors map[string]ast.Node
	err     error // the first
}

func (c *checker) walk(node ast.Node, t reflect.Type) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch n := node.(type) {
	case *ast.AnchorNode:
		c.walk(n.Value, t)
		c.anchors[n.Name.String()] = n.Value
	case *ast.AliasNode:
		name := n.Value.String()
		target := c.anchors[name]
		delete(c.anchors, name) // so that no alias leads back to itself
		c.walk(target, t)
		c.anchors[name] = target
	case *ast.TagNode:
		c.walk(n.Value, t)
	case *ast.SequenceNode:
		if t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
			t = t.Elem()
		}
		for _, item := range n.Values {
			c.walk(item, t)
		}
	case ast.MapNode:
		for entries := n.MapRange(); entries.Next(); {
			if entries.Key().IsMergeKey() {
				c.walk(entries.Value(), t)
			} else if member := memberType(t, entries.Key().GetToken().Value); member != nil {
				c.walk(entries.Value(), member)
			}
		}
	case ast.ScalarNode:
		if remedy := misread(n, t); remedy != "" && c.err == nil {
			at := n.GetToken().Position
			c.err = fmt.Errorf("[%d:%d] %s", at.Line, at.Column, remedy)
		}
	}
}

// memberType returns the type of what a map or a struct has under a key, or nil.
func memberType(t reflect.Type, key string) reflect.Type {
	if t.Kind() == reflect.Map {
		return t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(cmp.Or(field.Tag.Get("yaml"), field.Tag.Get("json")), ",")
		if cmp.Or(name, strings.ToLower(field.Name)) == key {
			return field.Type
		}
	}
	return nil
}

// misread says what to do about a scalar that type t would not get as it is written, if it is one.
func misread(n ast.ScalarNode, t reflect.Type) (remedy string) {
	written, zero := n.GetToken().Value, reflect.Zero(t)
	whole := zero.CanInt() || zero.CanUint()
	isNumber := n.Type() == ast.IntegerType || n.Type() == ast.FloatType
	value, err := strconv.ParseFloat(strings.ReplaceAll(written, "_", ""), 64)
	switch {
	case t.Kind() == reflect.String && isNumber && fmt.Sprint(n.GetValue()) != written:
		return "this would be read as a number: put it in quotes"
	case (whole || zero.CanFloat()) && n.Type() == ast.NullType:
		return "this has no value: give one, or leave the key out"
	case (whole || zero.CanFloat()) && leadingZero.MatchString(written):
		return "this would be read as octal: leave out the leading zero"
	case whole && err == nil && value != math.Trunc(value):
		return "this should be a whole number"
	}
	return ""
}
