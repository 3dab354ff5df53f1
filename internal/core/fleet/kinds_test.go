package fleet

import (
	"encoding/json"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
	"prearm/internal/core/settlement"
)

func nameOf(x Change) string { return reflect.TypeOf(x).Elem().Name() }

func TestEveryChangeHasOneKind(t *testing.T) {
	source, err := os.ReadFile("kinds.go")
	if err != nil {
		t.Fatal(err)
	}
	var changes, rows []string
	for _, match := range regexp.MustCompile(`func \(\*(\w+)\) isChange`).FindAllSubmatch(source, -1) {
		changes = append(changes, string(match[1]))
	}
	for _, k := range kinds {
		rows = append(rows, nameOf(k.empty()))
	}
	if slices.Sort(rows); !slices.Equal(changes, rows) {
		t.Errorf("the changes are\n%v, and the kinds\n%v", changes, rows)
	}
}

// everyField returns each change with no field set, under its name, and with each one set, as "Name.Field".
// It leaves out the fields that are structs or arrays.
func everyField() map[string]Change {
	changes := make(map[string]Change)
	for _, k := range kinds {
		changes[nameOf(k.empty())] = k.empty()
		for field := range reflect.TypeOf(k.empty()).Elem().Fields() {
			x := k.empty()
			switch value := reflect.ValueOf(x).Elem().FieldByIndex(field.Index); value.Kind() {
			case reflect.Struct, reflect.Array:
				continue
			case reflect.Pointer:
				value.Set(reflect.New(field.Type.Elem()))
			case reflect.Slice:
				value.Set(reflect.MakeSlice(field.Type, 1, 1))
				if trace, ok := value.Interface().(settlement.Trace); ok {
					copy(trace, dipAt(time.Minute)) // a zero sample is not valid
				}
			case reflect.Map:
				value.Set(reflect.MakeMap(field.Type))
				value.SetMapIndex(reflect.Zero(field.Type.Key()), reflect.Zero(field.Type.Elem()))
			case reflect.String:
				value.SetString("x")
			case reflect.Bool:
				value.SetBool(true)
			default:
				value.Set(reflect.ValueOf(1).Convert(field.Type))
			}
			changes[nameOf(x)+"."+field.Name] = x
		}
	}
	return changes
}

func TestACommandIsReadBackWhicheverFieldComesFirst(t *testing.T) {
	for name, x := range everyField() {
		for _, c := range []Command{{Change: x}, {ID: 1, Actor: `","Note":"`, After: &Turn{1, 2}, Change: x}} {
			entry, err := json.Marshal(c)
			read, refusal := ReadCommand(entry)
			if err != nil || refusal != nil {
				t.Errorf("%s: %v, %v", name, err, refusal)
				continue
			}
			asksNothing := name == "Measure" || name == "Ordering"
			if again, _ := json.Marshal(read); string(again) != string(entry) || !asksNothing && !c.kind().has(read.Change) {
				t.Errorf("%s: %s is read as the %T %s", name, entry, read.Change, again)
			}
		}
	}
}

func TestAnEntryWithTwoChangesOrAnUnknownFieldIsUnreadable(t *testing.T) {
	for _, entry := range []string{
		`{"Note":"did nothing","Withdraw":"admin"}`, `{"Withdraw":"admin","Note":"did nothing"}`, `{"Measure":[],"Note":"x"}`, `{"Trips":[],"grant":{}}`,
		`{"Rekey":{},"Rotate":{}}`, `{"Rekey":{},"Actor":"authority"}`, `{"note":"x","Rekey":{}}`, `{"Secret":"x"}`, `{"Change":{}}`,
		`{"Novelty":1}`, `{"Rekey":{"Novelty":1}}`, `{"Rekey":{}`, `{"ID":1 "Rekey":{}}`, `{"Provider":null}`, `[]`, ``,
	} {
		if c, refusal := ReadCommand([]byte(entry)); refusal == nil || refusal.Ground != Unreadable {
			t.Errorf("%s is read as %+v", entry, c)
		}
	}
}

// The survey of types in package format pins each change's fields. This pins what each is called in an entry.
func TestFormatOfCommands(t *testing.T) {
	var lines []string
	for _, k := range kinds {
		entry, err := json.Marshal(Command{Change: k.empty()})
		if err != nil {
			t.Fatal(err)
		}
		key, _, _ := strings.Cut(string(entry), ":")
		lines = append(lines, key+" # "+nameOf(k.empty()))
	}
	formattest.Pin(t, format.Current, "commands.txt", lines)
}
