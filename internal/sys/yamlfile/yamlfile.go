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
)

// Decode fills v from text, and refuses a key that v lacks, or a number that would be misread. An error gives the
// line and column, and none of the lines round them, which may hold a password.
func Decode(text []byte, v any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text), yaml.Strict())
	err := decoder.Decode(v)
	var more any
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil && decoder.Decode(&more) == nil && more != nil:
		return errors.New("what follows --- would be ignored: make the file one document")
	}
	if err == nil {
		return checkNumbers(text, reflect.TypeOf(v))
	}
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
	at := bad.GetToken().Position
	return fmt.Errorf("[%d:%d] %s", at.Line, at.Column, message)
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
