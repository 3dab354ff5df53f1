// Package yamlfile reads YAML files that people write. Its errors use the file's terms, and not Go's.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/parser"

	"prearm/internal/sys/timetext"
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
	decoder := yaml.NewDecoder(bytes.NewReader(text), yaml.Strict(), times)
	err = decoder.Decode(v)
	for err == nil {
		var more any
		if err = decoder.Decode(&more); more != nil {
			return errors.New("what follows --- would be ignored: make the file one document")
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return explain(err)
}

// times replaces the library's reader, which takes a time with no zone for UTC, and one that it cannot read for the year 1.
var times = yaml.CustomUnmarshaler(func(t *time.Time, text []byte) error {
	var written string
	err := yaml.Unmarshal(text, &written)
	if err == nil {
		*t, err = timetext.Parse(written)
	}
	return err
})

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
	case v.CanInt(), v.CanUint():
		return "a whole number, with no unit"
	case v.CanFloat():
		return "a number, with no unit"
	case t.Kind() == reflect.Bool:
		return "true or false"
	}
	return "a " + t.Kind().String()
}
