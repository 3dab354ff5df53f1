// Package yamlfile reads YAML files that people write. Its errors use the file's terms, and not Go's.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// Decode fills v from text, and refuses a key that v lacks, or a value that would be misread. An error gives the
// line and column, and none of the lines round them, which may hold a password.
func Decode(text []byte, v any) error {
	err := decode(text, v)
	if before, _, found := bytes.Cut(text, []byte("\u00a0")); found && err != nil {
		return fmt.Errorf("%w; line %d has a no-break space, as pasted text may: type a plain one", err, 1+bytes.Count(before, []byte("\n")))
	}
	return err
}

func decode(text []byte, v any) error {
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return explain(err)
	}
	for _, document := range file.Docs {
		if err := Check(document.Body, v); err != nil {
			return explain(err)
		}
	}
	documents := slices.DeleteFunc(file.Docs, func(d *ast.DocumentNode) bool {
		return d.Body == nil || d.Body.Type() == ast.NullType || d.Body.Type() == ast.DirectiveType
	})
	if len(documents) == 0 {
		return nil
	}
	if err := yaml.NodeToValue(documents[0].Body, v, yaml.Strict()); err != nil || len(documents) == 1 {
		return explain(err)
	}
	return errors.New("what follows --- would be ignored: make the file one document")
}

func explain(err error) error {
	bad, ok := errors.AsType[yaml.Error](err)
	if !ok || bad.GetToken() == nil {
		return err
	}
	message := bad.GetMessage()
	if mismatch, ok := errors.AsType[*yaml.TypeError](err); ok {
		message = "this should be " + describe(mismatch.DstType)
	} else if strings.Contains(message, "'\t'") {
		message = "this is a tab: indent with spaces"
	}
	return placed(bad.GetToken(), errors.New(message))
}

func describe(t reflect.Type) string {
	switch v := reflect.Zero(t); {
	case t == reflect.TypeFor[time.Duration]():
		return "a duration with its unit, such as 90s or 15m"
	case t == reflect.TypeFor[time.Time]():
		return "a time"
	case v.CanInt(), v.CanUint():
		return "a whole number, with no unit"
	case v.CanFloat():
		return "a number, with no unit"
	case t.Kind() == reflect.Bool:
		return "true or false"
	}
	return "a " + t.Kind().String()
}
