package main

import (
	"regexp"
	"slices"
	"testing"
)

func TestEveryCaseIsInExactlyOnePart(t *testing.T) {
	for last := '!'; last < 0x200; last++ {
		matches := 0
		for _, part := range parts {
			if regexp.MustCompile(part).MatchString("case" + string(last)) {
				matches++
			}
		}
		if matches != 1 {
			t.Errorf("a case that ends in %q is in %d parts", last, matches)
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
	if len(got) != len(parts)+1 || got[0] != "^TestFaultSchedules$/"+parts[0] || got[len(parts)] != "^TestQuick$" {
		t.Errorf("got %q", got)
	}
}
