package main

import (
	"fmt"
	"testing"
)

func TestBatteriesOweADipWhatWasCalledArmed(t *testing.T) {
	const dip = 10 * second
	capacity := func(end, watts int64) *Call {
		return &Call{Start: end, End: end, Status: 200, Answer: fmt.Appendf(nil, `{"fleet":{"armed_w":%d}}`, watts)}
	}
	homes := []*Call{{End: dip - 1, Status: 200, Answer: []byte(`{"devices":[{"armed_w":5000},{"armed_w":4000}]}`)}}
	for name, c := range map[string]struct {
		answers  []*Call
		watts    int64
		reported bool
	}{
		"the last answer is fresh": {[]*Call{capacity(dip-2, 9180), capacity(dip+1, 100)}, 9180, true},
		"it predates a plan":       {[]*Call{capacity(dip-2, 5000)}, 9000, true},
		"it predates them all":     {[]*Call{capacity(dip-2, 0), capacity(dip+1, 9000)}, 9000, false},
		"a later question gets 0":  {[]*Call{capacity(dip-1, 0), capacity(dip+1, 9000)}, 9000, false},
	} {
		j := &judge{routes: map[string][]*Call{"GET capacity": c.answers, "GET devices": homes}}
		if watts, reported := j.owedAt(dip); watts != c.watts || reported != c.reported {
			t.Errorf("%s: got %d W and %v, want %d W and %v", name, watts, reported, c.watts, c.reported)
		}
	}
}
