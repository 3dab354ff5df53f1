package main

import (
	"slices"
	"testing"
)

// A statement is what is being judged, so it cannot be the only evidence of a device's id.
func TestARecordNeedsAnIdThatAnotherAnswerGave(t *testing.T) {
	for name, c := range map[string]struct {
		names    map[string]string
		stranger bool
	}{
		"an answer gave its id":       {map[string]string{"1": "a"}, false},
		"an answer gave another":      {map[string]string{"2": "a"}, true},
		"its enrolment got no answer": {nil, true},
	} {
		j := &judge{
			record: &record{files: map[string][]byte{"f": []byte("device,name\n1,a\n")}}, verdict: newVerdict(), names: c.names,
			registers: map[string]*register{"device a": {writes: []access{{start: 1, end: never}}}},
		}
		j.records(&Call{End: 2, File: "f"}, statement{Records: 1}, event{}, 0)
		if broken := slices.Contains(j.brokenPromises(), 23); broken != c.stranger {
			t.Errorf("%s: line 23 is broken: %v, want %v", name, broken, c.stranger)
		}
	}
}
