package shard

import (
	"reflect"
	"testing"

	"prearm/internal/core/ledger"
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
	for _, part := range []any{contact{}, membership{}, reading{}, slot{}, ledger.Account{}} {
		check(reflect.TypeOf(part).Name(), reflect.TypeOf(part))
	}
}
