package apiserver_test

import (
	"maps"
	"net/http"
	"testing"

	"prearm/api"
	"prearm/internal/sys/depth"
)

func TestADryRunCountsOnlyTheDevicesThatAreNew(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		devices := applicants("north", 5)
		must(w.Enroll(w.ctx, devices[:2], nil))
		var vetted api.Enrolment
		w.ok(w.Call(w.ctx, http.MethodPost, "/v1/devices?dry_run=true", api.Applications{Devices: devices}, &vetted))
		if !maps.Equal(vetted.New, map[string]int{"north": 3}) {
			t.Errorf("the new devices are %v", vetted.New)
		}
	})
}

func TestAListThatFitsOnlyInPartsIsRefusedWhole(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.refused(w.Vet(w.ctx, applicants("coast", 100_001), nil), http.StatusForbidden, "over 100000 devices")
	})
}
