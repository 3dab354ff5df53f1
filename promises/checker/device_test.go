package main

import (
	"slices"
	"strings"
	"testing"
)

// A home answers the first of two like dips, hears a reply at 41 s, and has no power through the second.
func TestAPowerCutLosesOnlyTheLastReplies(t *testing.T) {
	w := &world{events: []span{{20 * second, 22 * second}, {45 * second, 47 * second}}}
	for name, c := range map[string]struct{ off, saved, fitting int64 }{
		"before the reply is on its disk":   {41*second + 249*ms, never, 2},
		"after that":                        {41*second + 251*ms, never, 1},
		"or once the report has been saved": {41*second + 19*ms, 41 * second, 1},
	} {
		a := &activation{heardBefore: 11 * second, heardAfter: 41 * second, saved: c.saved}
		if remembered([]int64{a.heardBefore, a.heardAfter}, []*activation{a}, c.off); w.fitting(a) != c.fitting {
			t.Errorf("%s: the report fits %d events, want %d", name, w.fitting(a), c.fitting)
		}
	}
}

// A home with no plan begins an activation, and takes a plan before its fallback's step is reached. It responds once that
// lease has ended, so under the curve that its first "began" named.
func TestAFallbackComesBackOnlyAsAPlansLeaseEnds(t *testing.T) {
	const past = "raised its setpoint outside an activation, or past its curve"
	for name, c := range map[string]struct {
		lease, times int64
		namesPlan    bool
		says         string
	}{
		"once the lease has ended":         {300 * ms, 1, false, ""},
		"while the plan is valid":          {5 * second, 1, false, past},
		"with more than its fallback":      {300 * ms, 2, false, past},
		"having last named the ended plan": {300 * ms, 1, true, past},
	} {
		said, _ := judgeForged(t, "testdata/history", func(f forger) {
			f.homes(func(devices [][]record) {
				d := slices.IndexFunc(devices, func(own []record) bool {
					fallback := curve(own[0].f[4])
					return fallback.watts() > 0 && !fallback.line() && 49.65 < fallback.threshold() && fallback.threshold() < 49.78
				})
				own, fallback := devices[d], devices[d][0].f[4]
				crossed := own[slices.IndexFunc(own, func(r record) bool { return r.kind == began })].at
				own = slices.DeleteFunc(own, func(r record) bool {
					return r.at >= crossed-100*ms || !slices.Contains([]byte{introduced, on, off, able, limited}, r.kind)
				})
				own = append(own,
					record{kind: sent, at: crossed - 100*ms, f: [7]int64{1}},
					record{kind: began, at: crossed, f: [7]int64{0, fallback}},
					record{kind: got, at: crossed + 10*ms, f: [7]int64{1, 1, 0, c.lease / 1000}},
					record{kind: holds, at: crossed + 10*ms, f: [7]int64{1}})
				if c.namesPlan {
					own = append(own, record{kind: began, at: crossed + 20*ms, f: [7]int64{1}})
				}
				watts := c.times * curve(fallback).watts()
				devices[d] = append(own, record{kind: responds, at: crossed + 600*ms}, record{kind: power, at: crossed + 600*ms, f: [7]int64{watts, watts}})
			})
		})
		if strings.Contains(said, "lease: ") != (c.says != "") || !strings.Contains(said, c.says) {
			t.Errorf("%s, the checker said:\n%s", name, said)
		}
	}
}
