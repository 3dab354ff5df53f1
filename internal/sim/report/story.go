package report

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

// A story is a run and its verdict, with the words that the page needs.
type story struct {
	*check.Summary
	Run history.Run
}

// A promise is one line of the verdict.
type promise struct {
	Name, Says string
	check.Tally
}

// Checks returns the promises in the order of docs/promises.md.
func (s story) Checks() []promise {
	p := s.Promises
	return []promise{
		{"act", "A device acts within 1 s of the crossing", p.Act},
		{"lease", "It uses only a plan whose lease is valid, or its fallback", p.Lease},
		{"capacity", "Reported capacity never exceeds acknowledged, unexpired plans", p.Capacity},
		{"version", "Plan versions only move forward", p.Version},
		{"saved", "A saved report is on three disks", p.Saved},
		{"settlement", "One record per device per event", p.Settlement},
		{"overshoot", "Plans in force stay within 105%", p.Overshoot},
		{"owner", "The owner's limits beat any plan", p.Owner},
		{"contained", "One home can harm only itself", p.Contained},
		{"envelope", "No server can push a home beyond its envelope", p.Envelope},
		{"energy", "A statement's energy is within 2% of what was delivered", p.Energy},
		{"confirmed", "A change is confirmed in time to last only one lease", p.Confirmed},
	}
}

// Broken names the promises that were broken.
func (s story) Broken() string {
	var names []string
	for _, p := range s.Checks() {
		if p.Broken > 0 {
			names = append(names, p.Name)
		}
	}
	return strings.Join(names, ", ")
}

// Setting describes the world of the run.
func (s story) Setting() string {
	product, network := "static", "a perfect network"
	if s.Run.Droop {
		product = "droop"
	}
	if s.Run.RTT > 0 {
		network = fmt.Sprintf("a median round trip of %v", s.Run.RTT)
	}
	return fmt.Sprintf("%s devices hold %.4g MW of %s reserve for %v, on %d nodes, with %v leases and %s. Seed %d.",
		count(s.Devices), contractMW(s.Run), product, s.Run.Duration, len(s.Nodes), s.Run.Lease, network, s.Run.Seed)
}

// Faults returns the faults as they were applied.
func (s story) Faults() []span { return faults(s.Run) }

func contractMW(run history.Run) float64 {
	var total unit.Watts
	for _, r := range run.Regions {
		total += r.Share
	}
	return total.MW()
}

func faults(run history.Run) []span {
	since := func(t history.Time) float64 { return t.Sub(run.Zero).Round(10 * time.Millisecond).Seconds() }
	var spans []span
	for _, f := range run.Faults {
		label := strings.ReplaceAll(f.Do, "_", " ")
		if len(f.Nodes) > 0 {
			label += " node " + strings.Trim(fmt.Sprint(f.Nodes), "[]")
		}
		if f.Region != "" {
			label += " " + f.Region
		}
		until := run.Duration.Seconds()
		if f.Until != 0 {
			until = since(f.Until)
		}
		spans = append(spans, span{From: since(f.From), To: until, Label: label, Tone: "warning"})
	}
	return spans
}

// count formats a number with commas between thousands.
func count(n int) string { return humanize.Comma(int64(n)) }

// percent formats a fraction, rounding away from 100% so that neither a shortfall nor an overshoot
// looks smaller than it is.
func percent(part float64) string {
	tenths := math.Floor(part*1000 + 1e-6)
	if part > 1 {
		tenths = math.Ceil(part*1000 - 1e-6)
	}
	return fmt.Sprintf("%.1f%%", tenths/10)
}
