package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// A Step grows the fleet or the cluster while it runs.
type Step struct {
	At time.Duration `yaml:"at"`
	// Nodes is how many are added.
	Nodes int `yaml:"nodes,omitempty"`
	// Enroll is how many more devices each region gets. One that has had none is added first.
	Enroll map[string]int `yaml:"enroll,omitempty,flow"`
	Move   *Move          `yaml:"move,omitempty,flow"`
}

// A Move takes the first devices that one region lists to another.
type Move struct {
	From    string `yaml:"from"`
	To      string `yaml:"to"`
	Devices int    `yaml:"devices"`
}

// EnrolledBy returns how many devices have been enrolled in a region after so many steps.
func (s *Scenario) EnrolledBy(steps int, r Region) int {
	for _, step := range s.Growth[:steps] {
		r.Devices += step.Enroll[r.Name]
	}
	return r.Devices
}

// NodesBy returns how many nodes there are after so many steps.
func (s *Scenario) NodesBy(steps int) int {
	nodes := s.Cluster.Nodes
	for _, step := range s.Growth[:steps] {
		nodes += step.Nodes
	}
	return nodes
}

// Devices returns how many the step enrols.
func (s Step) Devices() (total int) {
	for _, n := range s.Enroll {
		total += n
	}
	return total
}

func scaledCount(n int, factor float64) int {
	return max(min(n, 1), int(math.Round(float64(n)*factor)))
}

func (s Step) scaled(factor float64) Step {
	s.Enroll = maps.Clone(s.Enroll)
	for region, n := range s.Enroll {
		s.Enroll[region] = scaledCount(n, factor)
	}
	if m := s.Move; m != nil {
		s.Move = &Move{m.From, m.To, scaledCount(m.Devices, factor)}
	}
	return s
}

func (s *Scenario) reviewGrowth(r *review) {
	r.need(s.Cluster.ShardSize >= 0, "cluster.shard_size", "cannot be negative")
	var last time.Duration
	for i, step := range s.Growth {
		key := fmt.Sprintf("growth[%d]", i)
		r.need(last <= step.At && step.At < s.Duration, key+".at", "list the steps in order, within the run's %v", s.Duration)
		r.need(step.Nodes >= 0, key+".nodes", "cannot be negative")
		for _, region := range slices.Sorted(maps.Keys(step.Enroll)) {
			r.need(s.Region(region) >= 0, key+".enroll", "there is no region %q: list it under regions, with no devices", region)
			r.need(step.Enroll[region] > 0, key+".enroll", "give %s at least one device", region)
		}
		if m := step.Move; m != nil {
			for _, region := range []string{m.From, m.To} {
				n := s.Region(region)
				r.need(n >= 0 && s.EnrolledBy(i+1, s.Regions[n]) > 0, key+".move", "there is no region %q by then", region)
			}
			r.need(m.Devices > 0 && m.Devices <= 10_000 && m.From != m.To, key+".move", "move 1 to 10,000 devices, to another region")
		}
		last = step.At
	}
}
