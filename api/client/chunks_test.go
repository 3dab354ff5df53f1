package client

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"prearm/api"
)

func TestARecordingIsNeverCutAtAHole(t *testing.T) {
	var s []api.Sample
	for _, second := range []int64{0, 1, 60, 61, 62} {
		s = append(s, api.Sample{Time: time.Unix(second, 0), Hz: 50})
	}
	if got, want := slices.Collect(chunks(s, 2)), [][]api.Sample{s[:2], s[1:3], s[3:]}; !reflect.DeepEqual(got, want) {
		t.Errorf("the parts are %v, want %v", got, want)
	}
}
