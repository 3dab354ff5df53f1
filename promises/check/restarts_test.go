package main

import (
	"net/http"
	"slices"
	"testing"
)

// Two nodes are down from 92 to 168 s, and the other three crash together at 100 s.
func TestForgedRestarts(t *testing.T) {
	honest := func() *record {
		r := madeUp()
		r.run.Faults = []fault{{Do: "kill", From: after(92), Until: after(168), Nodes: []int{0, 1}}, {Do: "kill", From: after(100), Until: after(101), Nodes: []int{2, 3, 4}}}
		r.answered(110, 2, "contract", "").Method = http.MethodPut
		for node := 2; node < nodes; node++ {
			r.answered(110, node, "capacity", "{}")
		}
		return r
	}
	tryForged(t, honest, (*judge).crashesInOutages, []forged{
		{"changes wait", breach{153, "no change was confirmed after a restart in an outage"}, func(r *record) { r.calls[0].End = after(111.1) }},
		{"plans wait", breach{153, "no plan was granted after a restart in an outage"}, func(r *record) { r.unanswered("0a", 100, 111); r.unanswered("0b", 100, 111) }},
		{"one node waits", breach{153, "a restarted node waits for the absent ones"}, func(r *record) { r.calls[3].Status = http.StatusServiceUnavailable }},
		{"it answers only the authority", breach{153, "a restarted node waits for the absent ones"}, func(r *record) { r.calls[3].As = authority }},
		{"one home waits for a lease", breach{153, "leases lapsed"}, func(r *record) { r.unanswered("0a", 100, 120) }},
		{"or a check-in less", breach{}, func(r *record) { r.unanswered("0a", 100, 116) }},
	})
}

func TestForgedSlowNodes(t *testing.T) {
	for promise, slow := range map[int]struct{ do, cause string }{148: {"throttle", "network"}, 154: {"starve", "processor"}} {
		honest := func() *record {
			r := madeUp()
			r.run.Faults = []fault{{Do: slow.do, From: after(10), Until: after(70), Nodes: []int{2}}}
			r.answered(30, 0, "cluster", `{"nodes": [{"id": 1}, {"id": 3, "slow": "`+slow.cause+`"}], "warnings": [{"code": "node_slow"}]}`)
			return r
		}
		tryForged(t, honest, (*judge).slowNodes, []forged{
			{"it is not named", breach{promise, "a slow node is never named"}, func(r *record) { r.calls = slices.Delete(r.calls, 0, 1) }},
			{"or for another cause", breach{promise, "a slow node is never named"}, swap("GET cluster", 0, slow.cause, "disk")},
			{"another is", map[int]breach{148: {148, "a sound link is called slow"}, 154: {154, "a slow node is never named"}}[promise], swap("GET cluster", 0, `"id": 3`, `"id": 2`)},
			{"there is no alarm", breach{promise, "a slow node raises no alarm"}, swap("GET cluster", 0, "node_slow", "")},
			{"a home waits for a lease", breach{155, "leases lapsed"}, func(r *record) { r.unanswered("0a", 40, 60) }},
		})
	}
}
