package run

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/sim/proc"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

const (
	sampleInterval = 100 * time.Millisecond
	// stormWindow is how long after a release the nodes' work counts as the storm's.
	stormWindow = 5 * time.Second
	// lastCalm is how much of the end of a run is taken for calm.
	lastCalm = 2 * time.Second
	// stormLead is how early a noisy reading may release a device.
	stormLead = 300 * time.Millisecond
)

// usage is what the processes had used, ten times a second from time zero.
type usage struct{ samples []sample }

type sample struct {
	at           time.Duration
	nodes, hosts []proc.Usage
}

func (u *usage) sample(ctx context.Context, zero time.Time, nodes []*rig.Node, hosts hosts) {
	for next := zero; clock.Sleep(ctx, time.Until(next)); next = next.Add(sampleInterval) {
		s := sample{at: time.Since(zero)}
		for _, n := range nodes {
			s.nodes = append(s.nodes, n.Usage())
		}
		for _, h := range hosts {
			s.hosts = append(s.hosts, h.Usage())
		}
		u.samples = append(u.samples, s)
	}
}

func megabytes(n int64) float64 { return math.Round(float64(n)/1e5) / 10 }

func (u *usage) writeCSV(w io.Writer) error {
	out := bufio.NewWriter(w)
	fmt.Fprintln(out, "time_s,process,cpu_s,peak_rss_mb,written_mb")
	for _, s := range u.samples {
		rows := func(kind string, all []proc.Usage) {
			for i, used := range all {
				fmt.Fprintf(out, "%.2f,%s-%d,%.2f,%.1f,%.1f\n", s.at.Seconds(), kind, i, used.CPU.Seconds(), megabytes(used.PeakRSS), megabytes(used.Written))
			}
		}
		rows("node", s.nodes)
		rows("host", s.hosts)
	}
	return out.Flush()
}

// A Cost is what the nodes used, all together. It includes answering the
// observer, who asks for the capacity five times a second.
type Cost struct {
	// Calm is from time zero until the first dip or fault.
	CalmSeconds   float64 `json:"calm_s"`
	CalmCores     float64 `json:"calm_cores"`
	CalmWrittenMB float64 `json:"calm_written_mb_per_s"`
	// CalmNodeCores is the busiest node's part of CalmCores.
	CalmNodeCores float64 `json:"calm_cores_busiest_node"`
	// EndCores is like CalmCores, for the last seconds of a run with no faults.
	EndCores float64 `json:"end_cores"`
	// The storm is the five seconds after the first release. The work of calm goes on during it:
	// StormMicros includes that work, and StormNetMicros subtracts it.
	StormNetMicros float64 `json:"storm_net_cpu_us_per_device"`
	StormMicros    float64 `json:"storm_cpu_us_per_device"`
	StormWrittenMB float64 `json:"storm_written_mb"`
	// Busiest is the most CPU that one node used in the storm, over the median.
	Busiest   float64 `json:"storm_busiest_over_median"`
	PeakRSSMB float64 `json:"peak_rss_mb"`
	// ReportMicros is all the CPU beyond calm's from the first release until the run ends, for each device
	// and release. So it has whatever the nodes put off, but for settling.
	ReportMicros float64 `json:"report_cpu_us"`
	// Storms has one for each release.
	Storms []StormCost `json:"storms"`
	// SettleSeconds is how long it took to settle and fetch every statement, once the run was over.
	SettleSeconds float64 `json:"settle_s"`
}

// A StormCost is what the nodes used in the five seconds after a release.
type StormCost struct {
	Micros float64 `json:"cpu_us_per_device"`
	// PeakRSSMB is the most that any node had held by then.
	PeakRSSMB float64 `json:"peak_rss_mb"`
}

// A span is what the nodes used between two samples.
type span struct {
	length  time.Duration
	cpus    []time.Duration // in order of size
	cpu     time.Duration
	written int64
	peakRSS int64 // of any node, by the span's end
}

func (u *usage) between(from, to time.Duration) span {
	at := func(t time.Duration) sample {
		return u.samples[sort.Search(len(u.samples)-1, func(i int) bool { return u.samples[i].at >= t })]
	}
	first, last := at(from), at(to)
	s := span{length: last.at - first.at}
	for i, used := range last.nodes {
		s.cpus = append(s.cpus, used.CPU-first.nodes[i].CPU)
		s.cpu += s.cpus[i]
		s.peakRSS = max(s.peakRSS, used.PeakRSS)
		s.written += used.Written - first.nodes[i].Written
	}
	slices.Sort(s.cpus)
	return s
}

// firstRelease returns the time of the scenario's first release, or false if it has none.
func firstRelease(s *scenario.Scenario) (time.Duration, bool) {
	dips := s.Dips()
	if len(dips) == 0 || dips[0].Release == scenario.Never {
		return 0, false
	}
	return dips[0].Release, true
}

// cost works out the run's Cost from the samples. A figure that the run could not measure is zero.
func (u *usage) cost(s *scenario.Scenario) Cost {
	var c Cost
	if len(u.samples) == 0 {
		return c
	}
	for _, used := range u.samples[len(u.samples)-1].nodes {
		c.PeakRSSMB = max(c.PeakRSSMB, megabytes(used.PeakRSS))
	}
	calmUntil := s.Duration
	for _, dip := range s.Dips() {
		calmUntil = min(calmUntil, dip.Crossing-stormLead)
	}
	for _, f := range s.Faults {
		calmUntil = min(calmUntil, f.At-sampleInterval)
	}
	if calm := u.between(0, calmUntil); calm.length > 0 {
		c.CalmSeconds = calm.length.Seconds()
		c.CalmNodeCores = slices.Max(calm.cpus).Seconds() / c.CalmSeconds
		c.CalmCores, c.CalmWrittenMB = calm.cpu.Seconds()/c.CalmSeconds, megabytes(calm.written)/c.CalmSeconds
	}
	if release, ok := firstRelease(s); ok {
		storm := u.between(release-stormLead, release+stormWindow)
		c.StormMicros, c.StormWrittenMB = float64(storm.cpu.Microseconds())/float64(s.Devices()), megabytes(storm.written)
		c.StormNetMicros = c.StormMicros - c.CalmCores*float64(storm.length.Microseconds())/float64(s.Devices())
		if median := storm.cpus[len(storm.cpus)/2]; median > 0 {
			c.Busiest = float64(slices.Max(storm.cpus)) / float64(median)
		}
		c.Storms = u.storms(s)
		// A new cluster is still measuring itself, so the end of the run may be calmer than its start.
		if end := u.between(s.Duration-lastCalm, s.Duration); end.length > 0 && len(s.Faults) == 0 {
			c.EndCores = end.cpu.Seconds() / end.length.Seconds()
		}
		calm := min(c.CalmCores, cmp.Or(c.EndCores, c.CalmCores))
		rest := u.between(release-stormLead, s.Duration)
		c.ReportMicros = (float64(rest.cpu.Microseconds()) - calm*float64(rest.length.Microseconds())) / float64(s.Devices()*len(c.Storms))
	}
	return c
}

func (u *usage) storms(s *scenario.Scenario) (costs []StormCost) {
	for _, dip := range s.Dips() {
		if dip.Release != scenario.Never {
			storm := u.between(dip.Release-stormLead, dip.Release+stormWindow)
			costs = append(costs, StormCost{Micros: float64(storm.cpu.Microseconds()) / float64(s.Devices()), PeakRSSMB: megabytes(storm.peakRSS)})
		}
	}
	return costs
}

func (c Cost) String() string {
	return fmt.Sprintf("nodes: calm %.2f cores, %.1f MB/s written; storm %.0f µs a device (%.0f over calm), busiest %.2f× the median; peak %.0f MB",
		c.CalmCores, c.CalmWrittenMB, c.StormMicros, c.StormNetMicros, c.Busiest, c.PeakRSSMB)
}
