// Package conform tests a maker's firmware against docs/protocol.md. It plays the cluster and the grid, on a clock of
// its own, through the harness that docs/guides/test-firmware.md describes.
//
// Each [Rule] has a trial, which starts the firmware on a blank disk. The trials take their figures from the page,
// and not from package device, so that the two do not share a mistake.
package conform

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
)

// A Rule is one thing that the protocol asks of a device.
type Rule struct {
	// Name never changes, since makers' scripts go by it.
	Name string `json:"name"`
	// Link is to the section that states the rule.
	Link string `json:"link"`
	Says string `json:"says"`

	trial func(*bench)
	// unjudged says why there is no trial.
	unjudged string
}

const page = "docs/protocol.md#"

func rule(name, section, says string, trial func(*bench)) Rule {
	return Rule{Name: name, Link: page + section, Says: says, trial: trial}
}

// Rules returns all that are known, including those that cannot be judged.
func Rules() []Rule {
	return slices.Concat(linkRules, planRules, responseRules, reportRules, productRules, unjudgedRules)
}

// A Verdict is what became of one rule.
type Verdict string

// The verdicts.
const (
	Passed Verdict = "pass"
	Failed Verdict = "fail"
	// Blocked says that the firmware broke another rule before the trial reached this one.
	Blocked Verdict = "blocked"
	// Skipped says that the rule is of an optional part, which the firmware does not claim.
	Skipped Verdict = "skipped"
	// Unjudged says that the rule cannot be seen through the harness, or has no trial.
	Unjudged Verdict = "unjudged"
)

// A Result is the verdict on one rule. Detail says why, unless it passed.
type Result struct {
	Rule
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail,omitempty"`
}

// Options say what to test.
type Options struct {
	// Command starts the firmware's harness.
	Command []string
	// Only names the rules to judge. With none, all are.
	Only []string
	// NeedProducts fails firmware that has only the basic protocol. Otherwise the rules of other products are skipped for it.
	NeedProducts bool
}

// Run judges the rules, and returns their results in order. A rule that another's trial saw broken is among them, even
// if it was not asked for. The error says that nothing could be judged, as when the harness does not start.
func Run(ctx context.Context, o Options) ([]Result, error) {
	rules := Rules()
	for _, name := range o.Only {
		if !slices.ContainsFunc(rules, func(r Rule) bool { return r.Name == name }) {
			return nil, fmt.Errorf("no rule is named %q: prearm device test --list has their names", name)
		}
	}
	found := map[string]Result{}
	for _, r := range rules {
		if len(o.Only) > 0 && !slices.Contains(o.Only, r.Name) || found[r.Name].Verdict == Failed {
			continue
		}
		end, err := try(ctx, o, r)
		if err != nil {
			return nil, err
		}
		if end.rule != r.Name {
			if found[end.rule].Verdict != Failed {
				found[end.rule] = Result{Verdict: Failed, Detail: fmt.Sprintf("in the trial of %s, %s", r.Name, end.detail)}
			}
			end.verdict, end.detail = Blocked, "it first broke "+end.rule
		}
		found[r.Name] = Result{Verdict: end.verdict, Detail: end.detail}
	}
	var results []Result
	for _, r := range rules {
		if result, ok := found[r.Name]; ok {
			result.Rule = r
			results = append(results, result)
		}
	}
	return results, nil
}

// An ending stops a trial, as a panic. So a trial reads as a plain story, with no errors to pass on.
type ending struct {
	rule    string
	verdict Verdict
	detail  string
	err     error // the run cannot go on
}

func try(ctx context.Context, o Options, r Rule) (end ending, err error) {
	if r.trial == nil {
		return ending{rule: r.Name, verdict: Unjudged, detail: r.unjudged}, nil
	}
	dir, err := os.MkdirTemp("", "prearm-device-")
	if err != nil {
		return end, err
	}
	b := newBench(ctx, o, r.Name, dir)
	defer func() {
		b.cutPower()
		if thrown := recover(); thrown != nil {
			var ours bool
			if end, ours = thrown.(ending); !ours {
				panic(thrown)
			}
		}
		if err = ctx.Err(); err == nil {
			err = errors.Join(end.err, os.RemoveAll(dir))
		} else {
			os.RemoveAll(dir)
		}
	}()
	r.trial(b)
	return ending{rule: r.Name, verdict: Passed}, nil
}
