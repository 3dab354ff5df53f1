// Package known marks a test that is expected to fail, because it shows a bug that is still open.
package known

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// playing names the test that this process is to play in earnest.
const playing = "PREARM_KNOWN"

// expecting is set in a process whose tests are meant to fail.
const expecting = "PREARM_FAILURE_EXPECTED"

// Unmarked begins the words of a failure that no mark may hide.
const Unmarked = "this is no known bug"

// ExpectFailure tells the tests that cmd runs that they are meant to fail.
func ExpectFailure(cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), expecting+"=1") }

// FailureExpected reports whether this process's tests are meant to fail, and so need leave no evidence.
func FailureExpected() bool { return os.Getenv(expecting) != "" }

// Bug marks t as showing the bug with that name in journal/bugs. It comes first in the test:
//
//	if known.Bug(t, "N7", "still counts as a copy") {
//		return
//	}
//
// It plays the test in a process of its own, and passes t only if that fails and prints symptom. So a test
// that begins to pass is reported, and so is one that fails for another reason.
// To see the failure itself, set PREARM_KNOWN to the test's name.
func Bug(t *testing.T, name, symptom string) (played bool) {
	t.Helper()
	return play(t, name, func(output []byte, failed bool) string { return judge(output, failed, symptom) })
}

// BugDownTo is Bug for a symptom that has a figure, for which # stands. The test also fails if that is ever under least.
func BugDownTo(t *testing.T, name, symptom string, least float64) (played bool) {
	t.Helper()
	return play(t, name, func(output []byte, failed bool) string { return judgeFigure(output, failed, symptom, least) })
}

func play(t *testing.T, name string, judge func(output []byte, failed bool) (wrong string)) (played bool) {
	t.Helper()
	if InEarnest(t) {
		return false
	}
	output, err := alone(t).CombinedOutput()
	if wrong := judge(output, err != nil); wrong != "" {
		t.Errorf("this test is marked as showing bug %s, but %s:\n%s", name, wrong, output)
	} else {
		t.Logf("failed as expected: bug %s is open", name)
	}
	return true
}

// InEarnest reports whether t is to be played without its mark.
func InEarnest(t *testing.T) bool { return os.Getenv(playing) == t.Name() }

func alone(t *testing.T) *exec.Cmd {
	cmd := Again(t.Context(), t)
	cmd.Env = append(os.Environ(), playing+"="+t.Name())
	ExpectFailure(cmd)
	return cmd
}

// Again returns a command that plays only t, in a process of its own.
func Again(ctx context.Context, t *testing.T) *exec.Cmd {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return exec.CommandContext(ctx, os.Args[0], "-test.run="+strings.Join(levels, "/"),
		"-test.timeout="+flag.Lookup("test.timeout").Value.String())
}

// judge says what is wrong with a run that was expected to fail, if anything is.
func judge(output []byte, failed bool, symptom string) string {
	switch {
	case !failed:
		return "it did not fail. If the bug is mended, remove the mark and the known issue"
	case !bytes.Contains(output, []byte(symptom)):
		return "it failed without saying " + symptom
	case bytes.Contains(output, []byte(Unmarked)):
		return "it failed in another way too"
	}
	return ""
}

func judgeFigure(output []byte, failed bool, symptom string, least float64) string {
	pattern := regexp.MustCompile(strings.Replace(regexp.QuoteMeta(symptom), "#", `([0-9.e-]+)`, 1))
	for _, said := range pattern.FindAllSubmatch(output, -1) {
		if figure, err := strconv.ParseFloat(string(said[1]), 64); err != nil || figure < least {
			return fmt.Sprintf("it has grown: %s, where the mark allows down to %v", said[0], least)
		}
		symptom = string(said[0])
	}
	return judge(output, failed, symptom)
}
