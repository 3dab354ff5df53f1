package main

import (
	"net/http"
	"slices"
	"strings"
	"testing"
)

// Each story's calls come one after another. Those in brackets are made while only the lost disks are up.
func TestOnlyALostSuspensionExcusesAnUnauditedResumption(t *testing.T) {
	log := func(actor, action string) Call {
		return Call{Method: http.MethodGet, Path: "audit", Status: http.StatusOK, Answer: []byte(`[{"number": 1, "actor": "` + actor + `", "action": "` + action + `"}]`)}
	}
	steps := map[string]Call{
		"suspend":       {Method: http.MethodPut, Path: "devices/0001/suspension", Status: http.StatusNoContent},
		"refusal":       {Method: http.MethodPut, Path: "devices/0001/suspension", Status: http.StatusForbidden},
		"suspend-other": {Method: http.MethodPut, Path: "devices/0002/suspension", Status: http.StatusNoContent},
		"resume":        {Method: http.MethodDelete, Path: "devices/0001/suspension", Status: http.StatusNoContent},
		"revoke":        {Method: http.MethodDelete, Path: "devices/0001", Status: http.StatusNoContent},
		"shown":         {Method: http.MethodGet, Path: "devices/0001", Status: http.StatusOK, Answer: []byte(`{"state": "suspended"}`)},
		"log":           log(admin, "founded"),
		"log-suspended": log(admin, "suspended 0001"),
		"log-resumed":   log(admin, "resumed 0001"),
		"log-another's": log("another", "resumed 0001"),
	}
	for story, holds := range map[string]bool{
		"[ suspend ] resume log":           true,
		"[ suspend shown ] resume log":     true,
		"[ suspend ] resume log-resumed":   true,
		"[ suspend ] resume log-suspended": false,
		"[ suspend ] resume log-another's": false,
		"[ suspend ] shown resume log":     false,
		"[ suspend ] suspend resume log":   false,
		"suspend [ suspend ] resume log":   false,
		"[ refusal ] resume log":           false,
		"[ suspend-other ] resume log":     false,
		"[ suspend ] revoke log":           false,
	} {
		r := &record{trial: trial{Loss: &loss{}}}
		for i, step := range strings.Fields(story) {
			at := int64(i+1) * 10 * second
			if do := map[string]string{"[": "kill", "]": "wipe"}[step]; do != "" {
				r.run.Faults = append(r.run.Faults, fault{Do: do, From: at, Until: at + second})
				continue
			}
			c := steps[step]
			c.N, c.As, c.Start, c.End = i, admin, at, at+second
			r.calls = append(r.calls, &c)
		}
		if j := judgeCalls(r); holds == slices.Contains(j.brokenPromises(), 47) {
			t.Errorf("%s: want it to hold: %v. The verdict is:\n%s", story, holds, j.text(2))
		}
	}
}
