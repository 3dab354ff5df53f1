package main

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// madeUpZero is the zero of the made-up records.
var madeUpZero = time.Date(2030, 1, 31, 12, 15, 0, 0, time.UTC).UnixNano()

func after(seconds float64) int64 { return madeUpZero + int64(seconds*1e9) }

// madeUp begins a record with one region, and two homes that take a plan with a share every 4 s.
func madeUp() *record {
	r := &record{trial: trial{Duration: 235}, files: map[string][]byte{}, homes: map[string]*home{}}
	r.run.Zero, r.run.Lease, r.run.Regions = madeUpZero, 24*second, []runRegion{{Name: "north"}}
	for _, id := range []string{"0a", "0b"} {
		r.homes[id] = &home{rating: 5000}
		for at := 0.0; at < r.Duration; at += 4 {
			r.homes[id].replies = append(r.homes[id].replies, reply{asked: after(at), at: after(at + 0.1), expires: after(at + 24), version: int64(at) + 1, watts: 1000})
		}
	}
	return r
}

// answered adds a call that takes a tenth of a second.
func (r *record) answered(at float64, node int, path, answer string) *Call {
	c := &Call{N: len(r.calls), Node: node, As: admin, Start: after(at), End: after(at + 0.1), Method: http.MethodGet, Path: path, Status: http.StatusOK, Answer: []byte(answer)}
	r.calls = append(r.calls, c)
	return c
}

// unanswered takes away a home's plans of a time.
func (r *record) unanswered(id string, from, to float64) {
	r.homes[id].replies = slices.DeleteFunc(r.homes[id].replies, func(p reply) bool { return after(from) <= p.asked && p.asked < after(to) })
}

// swap replaces texts, given in pairs, in the answers and files of a route's calls from a time on.
func swap(route string, from float64, pairs ...string) func(*record) {
	return func(r *record) {
		for _, c := range r.calls {
			if c.route() == route && c.Start >= after(from) {
				c.Answer = []byte(strings.NewReplacer(pairs...).Replace(string(c.Answer)))
				r.files[c.File] = []byte(strings.NewReplacer(pairs...).Replace(string(r.files[c.File])))
			}
		}
	}
}

type forged struct {
	name   string
	breach // none, if the record must still pass
	forge  func(*record)
}

// tryForged runs some rules on each forgery of a record, which must pass as it is.
func tryForged(t *testing.T, honest func() *record, rules func(*judge), cases []forged) {
	for _, c := range append(cases, forged{"untouched", breach{}, func(*record) {}}) {
		r := honest()
		c.forge(r)
		j := newJudge(r)
		if rules(j); c.promise == 0 && len(j.broken) > 0 || c.promise != 0 && j.broken[c.breach] == nil {
			t.Errorf("%s: want %v. The verdict is:\n%s", c.name, c.breach, j.text(2))
		}
	}
}
