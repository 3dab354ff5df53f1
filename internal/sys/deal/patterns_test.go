package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryCaseIsInExactlyOnePart(t *testing.T) {
	for _, parts := range [][]string{byEnding, byLength()} {
		for last := '!'; last < 0x200; last++ {
			name, matches := strings.Repeat("x", int(last)%40)+string(last), 0
			for _, part := range parts {
				if regexp.MustCompile(part).MatchString(name) {
					matches++
				}
			}
			if matches != 1 {
				t.Errorf("the case %q is in %d parts", name, matches)
			}
		}
	}
}

func TestOnlyTheCasesThatWereAskedForArePlayed(t *testing.T) {
	got := patterns([]string{"TestQuick", "TestFaultSchedules", "BenchmarkStorm"}, "./^7$")
	if want := []string{"^TestQuick$/^7$", "^TestFaultSchedules$/^7$"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheLongestTestsStartFirst(t *testing.T) {
	got := patterns([]string{"TestQuick", "TestFaultSchedules"}, "")
	if len(got) != len(byEnding)+1 || got[0] != "^TestFaultSchedules$/"+byEnding[0] || got[len(byEnding)] != "^TestQuick$" {
		t.Errorf("got %q", got)
	}
}
