package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

type namedTally struct {
	name string
	*Tally
}

func (p *Promises) named() []namedTally {
	return []namedTally{
		{"act", &p.Act},
		{"lease", &p.Lease},
		{"capacity", &p.Capacity},
		{"version", &p.Version},
		{"saved", &p.Saved},
		{"settlement", &p.Settlement},
		{"overshoot", &p.Overshoot},
		{"owner", &p.Owner},
		{"contained", &p.Contained},
		{"envelope", &p.Envelope},
		{"energy", &p.Energy},
		{"confirmed", &p.Confirmed},
	}
}

// Broken returns the names of the promises that were broken.
func (s *Summary) Broken() (names []string) {
	for _, p := range s.Promises.named() {
		if p.Broken > 0 {
			names = append(names, p.name)
		}
	}
	return names
}

// Kept reports whether every promise was kept.
func (s *Summary) Kept() bool { return len(s.Broken()) == 0 }

// Freshness says in a sentence how long fresh power took, or nothing if there was no release.
func (f Fleet) Freshness() string {
	switch {
	case f.FreshUnfinished > 0:
		return fmt.Sprintf("Fresh power took %.1f s or more: it was not always reached.", f.FreshSMax)
	case f.FreshSMax > 0:
		return fmt.Sprintf("Fresh power took up to %.1f s.", f.FreshSMax)
	default:
		return ""
	}
}

// Print writes the summary for people to read.
func (s *Summary) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	line("%s: %d devices, %d events, %d records (%d missing, %d unplaced), %d devices lapsed",
		s.Name, s.Devices, s.Events, s.Records, s.MissingRecords, s.UnplacedRecords, s.LapsedDevices)
	if s.StrayReports > 0 {
		line("%d saved reports are in no record, and are listed as strays.", s.StrayReports)
	}
	line("\npromise\tchecked\tbroken")
	for _, p := range s.Promises.named() {
		line("%s\t%d\t%d", p.name, p.Checked, p.Broken)
	}
	line("\nregion\tMW\tleast deliverable\tleast reported\treported at end\tmost in force")
	for _, r := range s.Regions {
		line("%s\t%.4g\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%", r.Name, r.MW, 100*r.DeliverableMin, 100*r.ReportedMin, 100*r.ReportedEnd, 100*r.InForceMax)
	}
	line("\nThe fleet's reserve was %.1f%% at the least, at %.1f s. %s", 100*s.Fleet.DeliverableMin, s.Fleet.DeliverableMinAtS, s.Fleet.Freshness())
	if s.Continuous != nil {
		line("%v", s.Continuous)
		for _, short := range s.Continuous.Unforced {
			line("reserve: %s", short.Text)
		}
	}
	line("\ntime\tp50\tp99\tp99.9\tmost")
	printTimes(table, "to act", s.ActMS)
	printStorms(table, s.Storms)
	line("")
	for _, storm := range s.Storms {
		line("In the storm at %.1f s the mean device sent %.2f packets and received %.2f.", storm.AtS, storm.PacketsPerDevice.Sent, storm.PacketsPerDevice.Received)
	}
	for _, p := range s.Promises.named() {
		for _, example := range p.Examples {
			line("%s: %s", p.name, example)
		}
		for _, why := range slices.Sorted(maps.Keys(p.Unjudged)) {
			line("%s, not judged in %d cases: %s", p.name, p.Unjudged[why], why)
		}
	}
	switch {
	case !s.Kept():
		line("Broken: %s.", strings.Join(s.Broken(), ", "))
	case !s.Counts:
		line("Every promise was kept, but a region's deliverable power fell under 97%%, so the waits do not count.")
	default:
		line("Every promise was kept.")
	}
	table.Flush()
}

func printStorms(table io.Writer, storms []Storm) {
	for _, storm := range storms {
		printTimes(table, fmt.Sprintf("the wait at %.1f s (%d devices, %d unfinished)", storm.AtS, storm.Devices, storm.Unfinished), storm.WaitMS)
		printTimes(table, "  to saved", storm.SavedMS)
		for _, g := range storm.Groups {
			someCutOff := (g.Name == "connected" || g.Name == "cut_off") && g.Devices < storm.Devices
			if someCutOff || g.Name == "changed" || g.Name == "unchanged" {
				printTimes(table, fmt.Sprintf("  the %d %s", g.Devices, strings.ReplaceAll(g.Name, "_", " ")), g.WaitMS)
			}
		}
	}
}

func printTimes(table io.Writer, name string, t Spread) {
	fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%v\n", name, t.P50, t.P99, t.P999, t.Max)
}
