package main

import "testing"

func TestOnlyAnUnansweredEnrolmentExplainsAnUnknownRecord(t *testing.T) {
	for name, c := range map[string]struct {
		then      func(j *judge)
		explained bool
	}{
		"it got no answer":         {func(*judge) {}, true},
		"it was refused":           {func(j *judge) { j.registers["device a"].writes = nil }, false},
		"it was sent later":        {func(j *judge) { j.registers["device a"].writes[0].start = 3 }, false},
		"an answer gave an id":     {func(j *judge) { j.names["2"] = "a" }, false},
		"a record gave another id": {func(j *judge) { j.enrolledUnheard(&Call{End: 2}, "2", "a") }, false},
		"the last roster lacks it": {func(j *judge) { j.routes = map[string][]*Call{"GET devices": {{Tag: final, Status: 200}}} }, false},
	} {
		j := &judge{names: map[string]string{}, unheard: map[string]string{}, registers: map[string]*register{"device a": {writes: []access{{start: 1, end: never}}}}}
		if c.then(j); j.enrolledUnheard(&Call{End: 2}, "1", "a") != c.explained {
			t.Errorf("%s: want %v", name, c.explained)
		}
	}
}
