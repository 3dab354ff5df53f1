package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// Each story follows a device's enrolment in the north. Its calls come one after another.
func TestARevocationMayEndAMove(t *testing.T) {
	const shown = `{"id": "0001", "name": "a", "region": %q, "state": %q}`
	call := func(method, path string, status int, body, answer string) Call {
		return Call{Method: method, Path: path, Status: status, Body: []byte(body), Answer: []byte(answer)}
	}
	enrolled := `{"devices": [` + fmt.Sprintf(shown, "north", "new") + `]}`
	steps := map[string]Call{
		"enrol":        call(http.MethodPost, "devices", http.StatusOK, enrolled, enrolled),
		"move":         call(http.MethodPost, "moves", http.StatusOK, `{"devices": ["0001"], "region": "south"}`, `{}`),
		"over":         call(http.MethodGet, "moves", http.StatusOK, "", `[]`),
		"revoke":       call(http.MethodDelete, "devices/0001", http.StatusNoContent, "", ""),
		"doubt":        call(http.MethodDelete, "devices/0001", http.StatusServiceUnavailable, "", ""),
		"refusal":      call(http.MethodDelete, "devices/0001", http.StatusForbidden, "", ""),
		"revoke-other": call(http.MethodDelete, "devices/0002", http.StatusNoContent, "", ""),
	}
	for _, region := range []string{"north", "south", "east"} {
		for _, state := range []string{"new", "revoked"} {
			steps[state+"-"+region] = call(http.MethodGet, "devices/0001", http.StatusOK, "", fmt.Sprintf(shown, region, state))
		}
	}
	for story, holds := range map[string]bool{
		"move over new-south":                          true,
		"move revoke over revoked-north":               true,
		"move revoke over revoked-south":               true,
		"move doubt over revoked-north":                true,
		"move over new-north":                          false,
		"move over revoke revoked-north":               false,
		"revoke move over revoked-north":               false,
		"move doubt over new-north":                    false,
		"move refusal over revoke revoked-north":       false,
		"move revoke-other over revoke revoked-north":  false,
		"move revoke over revoked-east":                false,
		"move new-south revoke over revoked-north":     false,
		"move revoke over revoked-south revoked-north": false,
		"move revoke over revoked-north revoked-south": false,
	} {
		r := &record{trial: trial{Growth: &growth{}}}
		for i, step := range strings.Fields("enrol " + story) {
			c := steps[step]
			c.N, c.Start, c.End = i, int64(2*i+1)*second, int64(2*i+2)*second
			r.calls = append(r.calls, &c)
		}
		j := judgeCalls(r)
		if broken := j.brokenPromises(); holds == (slices.Contains(broken, 111) || slices.Contains(broken, 44)) {
			t.Errorf("%s: want it to hold: %v. The verdict is:\n%s", story, holds, j.text(2))
		}
	}
}
