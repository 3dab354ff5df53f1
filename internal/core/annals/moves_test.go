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
		Move{ids(1), Leg{Region: "coast", Dated: true}}.Arrived() + "; " + Move{ids(4), Leg{"north", 7, true}}.Arrived(),
		Move{ids(2), Leg{Region: "coast"}}.Arrived(),
		`left out a device (` + Move{ids(3), Leg{Region: "north", Dated: true}}.Arrived() + ")",
	} {
		r.Read(unit.UTC(100+i), action)
	}
	want := []Move{{ids(3), Leg{"coast", 100, false}}, {ids(1), Leg{"coast", 102, true}}, {ids(4), Leg{"north", 7, true}}, {ids(2), Leg{"coast", 103, false}}}
	if got := r.Moves(); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads %+v, want %+v", got, want)
	}
}
