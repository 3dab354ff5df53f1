package check

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"prearm/internal/sim/history"
)

// An IdealSummary is the summary.json of a run against the ideal, whose nodes
// promise nothing. It has only the waits.
type IdealSummary struct {
	Name         string  `json:"name"`
	Ideal        bool    `json:"ideal"`
	Devices      int     `json:"devices"`
	Storms       []Storm `json:"storms"`
	HostLagMSMax float64 `json:"host_lag_ms_max"`
	// HostQueueMSMax is the longest that a packet or a write waited in a host.
	HostQueueMSMax float64 `json:"host_queue_ms_max,omitempty"`
}

// MeasureIdeal measures the waits as Judge does, and judges nothing.
func MeasureIdeal(folder history.Folder) (*IdealSummary, error) {
	w := new(world)
	var runErr, hostsErr error
	w.Run, runErr = history.ReadRun(folder)
	w.hosts, hostsErr = history.ReadHosts(folder)
	if err := errors.Join(runErr, hostsErr); err != nil {
		return nil, err
	}
	if err := w.derive(); err != nil {
		return nil, err
	}
	w.calls = []call{{}} // the sums start at the first call
	f := &fleet{world: w, totals: newTotals(w)}
	var err error
	if f.findings, err = judgeLanes(folder, w, f.totals, (*device).measureOnlyWaits); err != nil {
		return nil, err
	}
	s := &IdealSummary{Name: w.Name, Ideal: true, Storms: f.allStorms(), HostLagMSMax: w.hostLag(), HostQueueMSMax: w.hostQueue()}
	for _, region := range w.Regions {
		s.Devices += region.Devices
	}
	return s, nil
}

func (d *device) measureOnlyWaits(life *history.Life) {
	if life.Liar {
		return
	}
	d.world = d.truth
	d.replay(life)
	d.world = d.truth
	d.measureWaits()
}

// Print writes the waits for people to read.
func (s *IdealSummary) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s, against the ideal: %d devices. No promise was judged.\n\n", s.Name, s.Devices)
	fmt.Fprintln(table, "time\tp50\tp99\tp99.9\tmost")
	printStorms(table, s.Storms)
	table.Flush()
}
