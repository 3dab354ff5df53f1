package shard

import (
	"reflect"
	"testing"

	"prearm/internal/core/ledger"
	"prearm/internal/core/metering"
	"prearm/internal/core/roster"
)

func TestTheCollectorNeedNotReadADevicesState(t *testing.T) {
	var check func(path string, of reflect.Type)
	check = func(path string, of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for field := range of.Fields() {
				check(path+"."+field.Name, field.Type)
			}
		case kind == reflect.Array:
			check(path, of.Elem())
		case kind > reflect.Complex128:
			t.Errorf("%s has a pointer, and belongs in the label", path)
		}
	}
	for _, part := range []reflect.Type{
		reflect.TypeFor[contact](), elementOf[roster.Roster]("members"), elementOf[metering.Readings]("each"), elementOf[roster.Positions]("slots"), reflect.TypeFor[ledger.Account](),
	} {
		check(part.Name(), part)
	}
}

// elementOf returns what one of a struct's slices holds.
func elementOf[T any](slice string) reflect.Type {
	field, _ := reflect.TypeFor[T]().FieldByName(slice)
	return field.Type.Elem()
}
