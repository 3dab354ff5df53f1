package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// longest are the tests whose cases take minutes each, and long those of many cases. They start first, in
	// parts, so that none is left running alone at the end.
	longest = regexp.MustCompile(`^Test(HandOver|Scenarios|StaircaseSchedules|EveryPreset.*)$`)
	long    = regexp.MustCompile(`^Test(ADroopShareThatNeedsHeaters.*|SeatsMoveThroughFaults|StaircasesBesideCars|Incidents|.*Schedules|ADipAtAny.*|ALongEvent.*|NoLie.*|SmallRegions.*|.*UnderEveryPreset)$`)
	// byEnding divides cases by the last character of their names. Each name matches exactly one.
	byEnding = []string{"[05e]$", "[16s]$", "[27tr]$", "[38dnp]$", "[^05e16s27tr38dnp]$"}
)

// byLength divides them more finely, by the length of their names.
func byLength() (parts []string) {
	const count = 16
	for rest := range count {
		parts = append(parts, fmt.Sprintf("^(.{%d})*.{%d}$", count, rest))
	}
	return parts
}

// patterns returns values for -test.run that together play each of the named tests once.
// If asked, the value that the user gave, names cases, they play only those.
func patterns(names []string, asked string) []string {
	var first, next, rest []string
	_, cases, namesCases := strings.Cut(asked, "/")
	for _, name := range names {
		whole := "^" + name + "$"
		switch {
		case strings.HasPrefix(name, "Benchmark"):
		case namesCases:
			rest = append(rest, whole+"/"+cases)
		case longest.MatchString(name):
			for _, part := range byLength() {
				first = append(first, whole+"/"+part)
			}
		case long.MatchString(name):
			for _, part := range byEnding {
				next = append(next, whole+"/"+part)
			}
		default:
			rest = append(rest, whole)
		}
	}
	return slices.Concat(first, next, rest)
}
