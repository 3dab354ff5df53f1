package fleet

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestTheKindsNameEveryFieldOfACommandAndNoOther(t *testing.T) {
	named := strings.Fields(commonFields + " Secret")
	for _, k := range kinds {
		named = append(named, strings.Fields(k.when+" "+k.with)...)
	}
	command := reflect.TypeFor[Command]()
	for field := range command.Fields() {
		if !slices.Contains(named, field.Name) {
			t.Errorf("no kind has the field %s", field.Name)
		}
	}
	for _, name := range named {
		if _, exists := command.FieldByName(name); !exists {
			t.Errorf("no command has the field %s", name)
		}
	}
}
