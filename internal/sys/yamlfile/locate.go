package yamlfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"

	"prearm/protocol/field"
)

// Locate adds the line and column to an error that names a [field] of text. It returns any other as it is.
func Locate(text []byte, err error) error {
	if path := field.Of(err); path != "" {
		if at := Find(body(text), path); at != nil {
			return placed(at, err)
		}
	}
	return err
}

func placed(at *token.Token, err error) error {
	return fmt.Errorf("[%d:%d] %w", at.Position.Line, at.Position.Column, err)
}

// Find returns where a document has a [field] or, if it lacks that, the nearest section round it. It returns nil if there is none.
func Find(document ast.Node, path string) (at *token.Token) {
	for node, rest := document, "."+path; ; {
		all := members(node)
		slices.SortStableFunc(all, func(a, b member) int { return len(b.step) - len(a.step) }) // a key may hold a dot
		i := slices.IndexFunc(all, func(m member) bool {
			after, found := strings.CutPrefix(rest, m.step)
			return found && (after == "" || after[0] == '.' || after[0] == '[')
		})
		if i < 0 {
			return at
		}
		at, node, rest = all[i].at, all[i].value, rest[len(all[i].step):]
	}
}

// CheckIndent refuses a key that follows a list, and may have lost the indent of the list's last item. The given keys are
// those that have a meaning in both places.
func CheckIndent(text []byte, list string, keys ...string) error {
	top := members(body(text))
	i := slices.IndexFunc(top, func(m member) bool { return m.step == "."+list })
	if i < 0 || i == len(top)-1 {
		return nil
	}
	next := top[i+1]
	items, _ := top[i].value.(*ast.SequenceNode)
	if items == nil || items.IsFlowStyle || !slices.Contains(keys, next.at.Value) {
		return nil
	}
	last, _ := items.Values[len(items.Values)-1].(*ast.MappingNode)
	if last == nil || last.IsFlowStyle || slices.ContainsFunc(members(last), func(m member) bool { return m.step == next.step }) {
		return nil
	}
	return placed(next.at, fmt.Errorf("%s may have lost its indent: indent it if it is for the last of the %s, or else move it above %[2]s", next.at.Value, list))
}

// A member is an entry of a section, or an item of a list.
type member struct {
	step  string // what it adds to a path
	at    *token.Token
	value ast.Node
}

func members(node ast.Node) (all []member) {
	switch n := node.(type) {
	case *ast.AnchorNode:
		return members(n.Value)
	case *ast.SequenceNode:
		for i, item := range n.Values {
			at := item.GetToken()
			if own := members(item); len(own) > 0 {
				at = own[0].at
			}
			all = append(all, member{fmt.Sprintf("[%d]", i), at, item})
		}
	case ast.MapNode:
		for entries := n.MapRange(); entries.Next(); {
			at := entries.Key().GetToken()
			all = append(all, member{"." + at.Value, at, entries.Value()})
		}
	}
	return all
}

// body returns the document of a text that [Decode] has taken.
func body(text []byte) ast.Node {
	if file, err := parser.ParseBytes(text, 0); err == nil {
		for _, document := range file.Docs {
			if len(members(document.Body)) > 0 {
				return document.Body
			}
		}
	}
	return nil
}
