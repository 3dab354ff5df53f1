package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"

	"prearm/internal/sys/timetext"
	"prearm/protocol/field"
)

var (
	leadingZero    = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	thousandsPoint = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}(\.[0-9]{3})+$`)
	commaInNumber  = regexp.MustCompile(`^[-+]?[0-9.]+,[0-9]`)
	leadingDigit   = regexp.MustCompile(`^[0-9]`)
)

const commaRemedy = "a comma splits this value: write a number as 0.5 or 96000, and put text in quotes"

// Check refuses what the library would change or drop in silence, on its way from a document into v. It cuts off a
// fraction, reads 072 as octal, and writes a number out again where text is wanted. It drops a whole section if one key
// in it is not text, as the 5 of {mw: 0,5} is not. The error is a [yaml.Error].
//
// It also rewrites each time in the one form that the library reads well. A reader of our own would be given a copy of its text,
// for which the library goes over the whole file.
func Check(document ast.Node, v any) error {
	c := checker{anchors: make(map[string]ast.Node)}
	c.walk(document, reflect.TypeOf(v))
	return c.err
}

// A checker walks a document beside the type that it is to go into.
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
		if token.ReservedTagKeywordMap[token.ReservedTagKeyword(n.Start.Value)] == nil {
			c.refuse(n, "this would be read as a tag, and dropped: put text that starts with ! in quotes")
		}
		c.walk(n.Value, t)
	case *ast.SequenceNode:
		if t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
			t = t.Elem()
		}
		for _, item := range n.Values {
			c.walk(item, t)
		}
	case ast.MapNode:
		mapping, _ := n.(*ast.MappingNode)
		for entries := n.MapRange(); entries.Next(); {
			if mapping != nil && mapping.IsFlowStyle && leadingDigit.MatchString(entries.Key().GetToken().Value) && entries.Value().Type() == ast.NullType {
				c.refuse(entries.Key(), commaRemedy)
			}
			c.entry(entries.Key(), entries.Value(), t)
		}
	case ast.ScalarNode:
		if remedy := misread(n, t); remedy != "" {
			c.refuse(n, remedy)
		} else if written, isText := n.(*ast.StringNode); isText && t == reflect.TypeFor[time.Time]() {
			at, _ := timetext.Parse(written.Token.Value) // misread has tried it
			written.Value = at.Format(time.RFC3339Nano)
		}
	}
}

// entry checks a key and its value, of a section that goes into type t.
func (c *checker) entry(key ast.MapKeyNode, value ast.Node, t reflect.Type) {
	name := key.GetToken()
	switch {
	case key.IsMergeKey():
		c.walk(value, t)
		return
	case t.Kind() == reflect.Map:
		c.walk(key, t.Key())
	case key.Type() != ast.StringType:
		c.refuse(key, fmt.Sprintf("unknown field %q", name.Value))
	}
	if member := memberType(t, name.Value); member != nil {
		c.walk(value, member)
		c.tryOwnReader(value, member)
	}
}

// tryOwnReader places the error of a type that reads itself, which the library does not.
func (c *checker) tryOwnReader(n ast.Node, t reflect.Type) {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	v, reads := reflect.New(t).Interface().(yaml.InterfaceUnmarshaler)
	if !reads || c.err != nil || len(ast.Filter(ast.AliasType, n)) > 0 {
		return
	}
	c.err = yaml.NodeToValue(n, v, yaml.Strict())
	if _, hasPlace := errors.AsType[yaml.Error](c.err); c.err != nil && !hasPlace {
		c.err = &yaml.SyntaxError{Message: c.err.Error(), Token: cmp.Or(Find(n, field.Of(c.err)), n.GetToken())}
	}
}

func (c *checker) refuse(n ast.Node, remedy string) {
	if c.err == nil {
		c.err = &yaml.SyntaxError{Message: remedy, Token: n.GetToken()}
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
	for _, f := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(cmp.Or(f.Tag.Get("yaml"), f.Tag.Get("json")), ",")
		if cmp.Or(name, strings.ToLower(f.Name)) == key {
			return f.Type
		}
	}
	return nil
}

// misread says what to do about a scalar that type t would not get as it is written, if it is one.
func misread(n ast.ScalarNode, t reflect.Type) (remedy string) {
	written, zero := n.GetToken().Value, reflect.Zero(t)
	whole := zero.CanInt() || zero.CanUint()
	isNumber := n.Type() == ast.IntegerType || n.Type() == ast.FloatType
	isTime := t == reflect.TypeFor[time.Time]()
	value, err := strconv.ParseFloat(strings.ReplaceAll(written, "_", ""), 64)
	switch {
	case t.Kind() == reflect.String && isNumber && fmt.Sprint(n.GetValue()) != written:
		return "this would be read as a number: put it in quotes"
	case t.Kind() == reflect.String && n.Type() == ast.BoolType && fmt.Sprint(n.GetValue()) != written:
		return "this would be read as true or false: put it in quotes"
	case t.Kind() == reflect.String && n.Type() == ast.NullType:
		return "this has no value: give one, in quotes if it starts with a sign such as #, or leave the key out"
	case (whole || zero.CanFloat() || isTime || t.Kind() == reflect.Bool) && n.Type() == ast.NullType:
		return "this has no value: give one, or leave the key out"
	case isTime:
		if _, err := timetext.Parse(written); err != nil {
			return "this should be a time: " + err.Error()
		}
	case (whole || zero.CanFloat()) && commaInNumber.MatchString(written):
		return commaRemedy
	case t == reflect.TypeFor[time.Duration]() && n.Type() == ast.StringType:
		if _, err := time.ParseDuration(written); err != nil {
			return fmt.Sprintf("%q is not a duration: give a unit, as in 1.5s or 20m", written)
		}
	case whole && thousandsPoint.MatchString(written):
		return "this point would be read as a decimal point: write a whole number with none, as in 96000"
	case (whole || zero.CanFloat()) && leadingZero.MatchString(written):
		return "this would be read as octal: leave out the leading zero"
	case whole && err == nil && value != math.Trunc(value):
		return "this should be a whole number"
	}
	return ""
}
