// Package depth tells a test how thorough this run is to be. There are three depths:
//
//	go test ./...                  quick: a little of everything, with each package well within Go's ten minutes on two cores
//	PREARM_LONG=1 go test ./...    long: every case, and a few dozen seeds of each kind
//	PREARM_AUDIT=1 go test ./...   audit: the long run, with hundreds of seeds
//
// The deeper two reach rarer faults, and are off because of the time that they take. CI turns on the first, and
// scripts/audit the second, before a release. See journal/audits.md.
package depth

import (
	"os"
	"testing"
)

// Audit reports whether this is the audit.
func Audit() bool { return os.Getenv("PREARM_AUDIT") != "" }

// Long reports whether this is the long run, or the audit, which includes it.
func Long() bool { return Audit() || os.Getenv("PREARM_LONG") != "" }

// Choose returns the one of its arguments that is named for this run's depth.
func Choose[T any](quick, long, audit T) T {
	switch {
	case Audit():
		return audit
	case Long():
		return long
	}
	return quick
}

// SkipUnlessLong leaves a test out of the quick run.
func SkipUnlessLong(t *testing.T) {
	t.Helper()
	if !Long() {
		t.Skip("set PREARM_LONG=1 to run this")
	}
}

// SkipUnlessLongOrRace leaves a test of several seconds out of the quick run, unless that has the race detector.
// The long run is too slow to have that.
func SkipUnlessLongOrRace(t *testing.T) {
	t.Helper()
	if !race {
		SkipUnlessLong(t)
	}
}

// SkipUnlessAudit leaves a test out of all but the audit.
func SkipUnlessAudit(t *testing.T) {
	t.Helper()
	if !Audit() {
		t.Skip("set PREARM_AUDIT=1 to run this")
	}
}

// Race reports whether the run has the race detector, under which goroutines take other turns.
func Race() bool { return race }
