package main

import (
	"regexp"
	"strings"
)

var (
	// longest are the tests of many long cases. They start first, in parts, so that none is left running alone at the end.
	longest = regexp.MustCompile(`^Test(HandOver|Scenarios|PlantedBugs.*|SeatsMoveThroughFaults|Incidents|.*Schedules|ADipAtAny.*|ALongEvent.*|NoLie.*|SmallRegions.*)$`)
	// parts divide cases by the last character of their names. Each name matches exactly one.
	parts = []string{"[05e]$", "[16s]$", "[27tr]$", "[38dnp]$", "[^05e16s27tr38dnp]$"}
)

// patterns returns values for -test.run that together play each of the named tests once.
// If asked, the value that the user gave, names cases, they play only those.
func patterns(names []string, asked string) []string {
	var first, rest []string
	_, cases, namesCases := strings.Cut(asked, "/")
	for _, name := range names {
		whole := "^" + name + "$"
		switch {
		case strings.HasPrefix(name, "Benchmark"):
		case namesCases:
			rest = append(rest, whole+"/"+cases)
		case longest.MatchString(name):
			for _, part := range parts {
				first = append(first, whole+"/"+part)
			}
		default:
			rest = append(rest, whole)
		}
	}
	return append(first, rest...)
}
