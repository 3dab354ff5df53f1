package report

import (
	"reflect"
	"strings"
	"testing"

	"prearm/internal/sim/check"
)

func TestEveryTallyOfTheCheckerCanBeTheHeadline(t *testing.T) {
	for field := range reflect.TypeFor[check.Promises]().Fields() {
		s := story{Summary: new(check.Summary)}
		reflect.ValueOf(&s.Promises).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(check.Tally{Broken: 1}))
		if got, want := s.Broken(), strings.ToLower(field.Name); got != want {
			t.Errorf("with %s broken, the report names %q", want, got)
		}
	}
}
