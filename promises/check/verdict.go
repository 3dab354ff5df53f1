package main

// This file gathers the verdicts: on the operators' calls, and from the two checkers of the homes' history.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

type breach struct {
	promise int
	kind    string
}

type verdict struct {
	checked map[int]int
	broken  map[breach][]string
	count   map[string]int
	notes   []string
}

func newVerdict() *verdict {
	return &verdict{checked: map[int]int{}, broken: map[breach][]string{}, count: map[string]int{}}
}

func (v *verdict) fail(promise int, kind, format string, args ...any) {
	v.broken[breach{promise, kind}] = append(v.broken[breach{promise, kind}], fmt.Sprintf(format, args...))
}

func (v *verdict) check(promise int, held bool, kind, format string, args ...any) bool {
	if v.checked[promise]++; !held {
		v.fail(promise, kind, format, args...)
	}
	return held
}

func (v *verdict) add(o *verdict) {
	for promise, n := range o.checked {
		v.checked[promise] += n
	}
	for b, cases := range o.broken {
		v.broken[b] = append(v.broken[b], cases...)
	}
	for what, n := range o.count {
		v.count[what] += n
	}
}

func (v *verdict) breaches() []breach {
	return slices.SortedFunc(maps.Keys(v.broken), func(a, b breach) int { return cmp.Or(a.promise-b.promise, strings.Compare(a.kind, b.kind)) })
}

func (v *verdict) brokenPromises() (promises []int) {
	for _, b := range v.breaches() {
		promises = append(promises, b.promise)
	}
	return slices.Compact(promises)
}

func (v *verdict) counts() string {
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(v.count)) {
		parts = append(parts, fmt.Sprintf("%s: %d", what, v.count[what]))
	}
	return strings.Join(parts, "; ") + "\n"
}

// text shows up to that many cases of each kind of breach.
func (v *verdict) text(cases int) string {
	text := v.counts()
	for _, note := range v.notes {
		text += "note: " + note + "\n"
	}
	for _, b := range v.breaches() {
		text += fmt.Sprintf("BROKEN %d: %s (%d)\n", b.promise, b.kind, len(v.broken[b]))
		for _, c := range v.broken[b][:min(cases, len(v.broken[b]))] {
			text += fmt.Sprintf("    %.600s\n", c)
		}
	}
	return text
}

func (v *verdict) table() string {
	var parts []string
	for _, promise := range slices.Sorted(maps.Keys(v.checked)) {
		parts = append(parts, fmt.Sprintf("%d: %d", promise, v.checked[promise]))
	}
	return "cases checked, by promise: " + strings.Join(parts, ", ") + "\n"
}

// rules gives the first line of PROMISES.md that each rule of the two checkers stands for.
var rules = map[string]int{
	"act": 1, "lease": 2, "owner": 6, "handback": 7, "capacity": 8, "version": 10, "overshoot": 12, "confirmed": 12, "power": 12, "endurance": 12, "region": 13, "reserve": 15, "saved": 20,
	"settlement": 25, "energy": 26, "score": 26, "baseline": 107, "contained": 70, "envelope": 71,
	"moved": 113, "product": 114, "manner": 115, "shared": 159,
}

func judgeTrial(prearm, dir string) (*verdict, error) {
	r, err := readRecord(dir)
	if err != nil {
		return nil, err
	}
	j := judgeCalls(r)
	if r.Rescue != nil { // it has no simulated homes
		return j.verdict, nil
	}
	for _, f := range r.run.Faults {
		j.count["faults of "+map[bool]string{true: "nodes", false: "homes and the meter"}[len(f.Nodes) > 0]]++
	}
	enrolled := map[string]bool{}
	for id := range j.names {
		enrolled[id] = true
	}
	homes, err := r.homesOnly(dir, enrolled)
	if err != nil {
		return j.verdict, err
	}
	return j.verdict, errors.Join(j.ownChecker(prearm, homes), j.secondChecker(homes))
}

// output runs a checker, which exits with 1 if a promise was broken, and keeps what it says.
func output(keep string, command ...string) ([]byte, error) {
	text, err := exec.Command(command[0], command[1:]...).Output()
	if exit := new(exec.ExitError); errors.As(err, &exit) && exit.ExitCode() != 1 {
		return nil, fmt.Errorf("%s: %s", command[0], exit.Stderr)
	} else if err != nil && len(text) == 0 {
		return nil, err
	}
	return text, os.WriteFile(keep, text, 0o644)
}

func (j *judge) ownChecker(prearm, homes string) error {
	text, err := output(filepath.Join(homes, "summary.json"), prearm, "sim", "check", "--json", homes)
	var s struct {
		Promises map[string]json.RawMessage
		Storms   []struct {
			At         float64 `json:"at_s"`
			Unfinished int
		}
		Regions []struct {
			Name           string
			Least          float64 `json:"deliverable_min"`
			ReportedEnd    float64 `json:"reported_end"`
			DeliverableEnd float64 `json:"deliverable_end"`
			Rating         float64 `json:"device_rating"`
			Liars          float64 `json:"liars_rating"`
		}
		Lapsed   int     `json:"lapsed_devices"`
		Unleased int     `json:"unleased_at_end"`
		Unsaved  int     `json:"unsaved_at_end"`
		Lag      float64 `json:"host_lag_ms_max"`
		Changes  json.RawMessage
		Counts   bool `json:"waits_count"`
	}
	if err = cmp.Or(err, json.Unmarshal(text, &s)); err != nil {
		return err
	}
	kept := true
	for _, rule := range slices.Sorted(maps.Keys(s.Promises)) {
		if !j.judges(rule) {
			continue
		}
		tally := decode[struct{ Checked, Broken int }](s.Promises[rule])
		promise := cmp.Or(rules[rule], 51)
		if j.checked[promise] += tally.Checked; tally.Broken > 0 {
			kept = false
			j.fail(promise, "prearm sim check: "+rule, "%s", strings.Join(strings.Fields(string(s.Promises[rule])), " "))
		}
	}
	if s.Lag > 300 {
		j.notes = append(j.notes, fmt.Sprintf("the homes' host fell %.0f ms behind, so this machine may be too busy to keep promise 1", s.Lag))
	}
	for _, storm := range s.Storms {
		j.check(18, storm.Unfinished == 0, "homes were never re-armed", "%d, after %.1f s", storm.Unfinished, storm.At)
	}
	j.check(18, s.Unleased == 0 && s.Unsaved == 0, "the fleet did not recover", "%d homes end with no plan, and %d with an unsaved report", s.Unleased, s.Unsaved)
	for _, r := range s.Regions {
		j.check(17, min(r.ReportedEnd, r.DeliverableEnd)+r.Rating+r.Liars >= 0.97, "a region did not get its share back", "%s ends at %.1f%%", r.Name, 100*min(r.ReportedEnd, r.DeliverableEnd))
		if j.Whole { // after a change of contract only the checker knows what is excused, and says so only if all else was kept
			excused := s.Counts || !kept && s.Changes != nil
			j.check(15, excused || r.Least+r.Rating+r.Liars >= 0.97, "a connected region fell short", "%s could deliver %.1f%% of its share", r.Name, 100*r.Least)
		}
	}
	if j.Whole && j.run.Lease >= 24*second && j.StandDowns == nil { // the homes' network alone can outlast a shorter one, and lapsesInSite judges that trial
		j.check(19, s.Lapsed == 0, "leases lapsed", "%d homes", s.Lapsed)
	}
	return nil
}

// capacities puts what the operators were told in the form of the history's calls, so that each figure is held to one moment too.
func (j *judge) capacities() (all []object) {
	type armed struct {
		Name  string
		Watts int64 `json:"armed_w"`
	}
	for _, c := range j.confirmed("GET capacity", "GET continuous") {
		var regions []object
		for _, r := range continuousIn(c) {
			regions = append(regions, object{"region": r.Name, "continuous_armed_w": r.Armed})
		}
		if regions != nil {
			all = append(all, object{"start": c.Start, "end": c.End, "regions": regions})
		}
	}
	for _, c := range j.confirmed("GET capacity") {
		capacity := decode[struct {
			Fleet   armed
			Regions []armed
		}](c.Answer)
		var regions []object
		for _, r := range capacity.Regions {
			regions = append(regions, object{"region": r.Name, "armed_w": r.Watts})
		}
		all = append(all, object{"start": c.Start, "end": c.End, "armed_w": capacity.Fleet.Watts, "regions": regions})
	}
	j.checked[8] += len(all)
	return all
}

func (j *judge) secondChecker(homes string) error {
	self, _ := os.Executable()
	answers := filepath.Join(homes, "answers.json")
	if err := writeJSON(answers, j.capacities()); err != nil {
		return err
	}
	text, err := output(filepath.Join(homes, "checker.txt"), filepath.Join(filepath.Dir(self), "checker"), "-answers", answers, homes)
	if err != nil {
		return err
	}
	lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
	result := decode[struct {
		Broken       map[string]int
		Acknowledged float64 `json:"acknowledged_j"`
	}](lines[len(lines)-1])
	if result.Broken == nil {
		return errors.New("the second checker gave no verdict")
	}
	for rule, n := range result.Broken {
		if !j.judges(rule) || rule == "reserve" && !j.Whole {
			continue
		}
		i := slices.IndexFunc(lines, func(line []byte) bool { return bytes.HasPrefix(line, []byte(rule+":")) })
		j.fail(cmp.Or(rules[rule], 51), "second checker: "+rule, "%d cases; %s", n, lines[max(i, 0)])
	}
	for _, c := range j.kept("GET availability") {
		var joules float64
		for _, h := range decode[[]struct {
			Mean float64 `json:"armed_mean_w"`
		}](c.Answer) {
			joules += 1800 * h.Mean
		}
		j.check(36, joules <= result.Acknowledged, "availability is over all that was acknowledged", "%.0f J of %.0f J in %s", joules, result.Acknowledged, j.name(c))
	}
	return nil
}
