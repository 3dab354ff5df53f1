package main

import (
	"net/http"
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

// A revision of a running event is settled from 100.1 to 102 s, and its trace ends at 100 s. A shard has just regained its majority, and enrols the device at 100.8 s.
func TestMembershipIsUnknownOnlyPastTheTraceOfARunningEvent(t *testing.T) {
	type story struct {
		*record
		enrolment *access
		revision  *statement
		over      int64
	}
	for name, c := range map[string]struct {
		holds bool
		forge func(*story)
	}{
		"as it was seen":                         {true, func(*story) {}},
		"the settling got no answer":             {true, func(s *story) { s.calls[0].Status, s.calls[0].Answer = 0, nil }},
		"it was enrolled before the trace's end": {false, func(s *story) { s.enrolment.start, s.enrolment.end = after(99), after(99.9) }},
		"or after the settling":                  {false, func(s *story) { s.enrolment.start, s.enrolment.end = after(102.1), after(102.2) }},
		"the event was known to be over":         {false, func(s *story) { s.over = after(100.05) }},
		"the trace has no open end":              {false, func(s *story) { s.revision.Unmeasured = nil }},
		"it is a later revision":                 {false, func(s *story) { s.revision.Revision = 2 }},
		"or another event's":                     {false, func(s *story) { s.revision.Event = 21 }},
		"no node had failed":                     {false, func(s *story) { s.run.Faults[0].Until = after(94) }},
	} {
		r, writes := madeUp(), []access{{Call: &Call{}, start: after(95), end: after(100.8)}}
		r.homes, r.files["f"], r.run.Faults = nil, []byte("device,name,status\n01,a,membership_unknown\n"), []fault{{Do: "kill", From: after(30), Until: after(99), Nodes: []int{5, 7, 9}}}
		settling := r.answered(100.1, 0, "events/20/statements", `{"event": 20, "revision": 1, "membership_unknown": 1, "unmeasured": [{"from": "2030-01-31T12:16:40Z"}]}`)
		settling.Method, settling.End = http.MethodPost, after(102)
		revision := decode[statement](settling.Answer)
		s := story{r, &writes[0], &revision, after(107)}
		c.forge(&s)
		j := newJudge(r)
		j.names["01"], j.registers["device a"], j.registers["revoked 01"] = "a", &register{writes: writes}, &register{}
		if j.records(&Call{File: "f"}, revision, event{}, s.over); c.holds == slices.Contains(j.brokenPromises(), 104) {
			t.Errorf("%s: want line 104 to hold: %v. The verdict is:\n%s", name, c.holds, j.text(2))
		}
	}
}
