package laggard

import "time"

// A Strain follows about napsAveraged naps, which take 0.8 s. It says nothing of fewer than leastNaps.
const napsAveraged, leastNaps = 16, 8

// A Strain is for how much of each second other programs keep a node from running. The zero value has seen nothing.
type Strain struct {
	naps int
	mean time.Duration
}

// Note takes whether a nap ended late, and returns the strain. The first naps count alike, or a node that has just started would seem to have none.
func (s *Strain) Note(late bool) time.Duration {
	s.naps = min(s.naps+1, napsAveraged)
	if s.mean -= s.mean / time.Duration(s.naps); late {
		s.mean += time.Second / time.Duration(s.naps)
	}
	if s.naps < leastNaps {
		return 0
	}
	return min(s.mean, time.Second)
}
