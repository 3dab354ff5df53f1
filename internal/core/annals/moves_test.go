package annals

import (
	"fmt"
	"reflect"
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func TestACopyDatesEachMoveByItsEnd(t *testing.T) {
	ids := func(ids ...checkin.DeviceID) []checkin.DeviceID { return ids }
	var r Reader
	for i, action := range []string{
		fmt.Sprintf(`began to move 3 devices to region "coast": %v`, ids(1, 2, 3)),
		`began a backup`,
		Move{Devices: ids(1), Leg: Leg{Region: "coast", Dated: true}}.Arrived() + "; " + Move{Devices: ids(4), Leg: Leg{"north", 7, true}}.Arrived(),
		Move{Devices: ids(2), Leg: Leg{Region: "coast"}}.Arrived(),
		`left out a device (` + Move{Devices: ids(3), Leg: Leg{Region: "north", Dated: true}}.Arrived() + ")",
	} {
		r.Read(unit.UTC(100+i), action)
	}
	want := []Move{{Devices: ids(3), Leg: Leg{"coast", 100, false}}, {Devices: ids(1), Leg: Leg{"coast", 102, true}}, {Devices: ids(4), Leg: Leg{"north", 7, true}, Again: 102}, {Devices: ids(2), Leg: Leg{"coast", 103, false}}}
	if got := r.Moves(); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads %+v, want %+v", got, want)
	}
}
