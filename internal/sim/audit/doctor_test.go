//go:build audit

package audit

import (
	"errors"
	"os"
	"slices"
	"time"

	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
)

// A record is the parts of a history that can be written again.
type record struct {
	run   history.Run
	calls []history.Call
	books history.Settlement
	disks [][]history.ReportID
	syncs [][]history.Sync
}

// moveDip shifts the true frequency against what the devices did.
func (r *record) moveDip(by time.Duration, from int) {
	for i := from; i < len(r.run.Frequency); i++ {
		r.run.Frequency[i].At += by
	}
}

func (r *record) delivered() *history.Row {
	rows := r.books.Events[0].Rows
	return &rows[slices.IndexFunc(rows, func(row history.Row) bool { return row.Outcome == history.Delivered })]
}

var forgeries = []struct {
	what, breaks string
	forge        func(*record)
}{
	{"the dip came a second sooner", "act", func(r *record) { r.moveDip(-time.Second, 1) }},
	{"the release came 2 s sooner", "owner", func(r *record) { r.moveDip(-2*time.Second, 3) }},
	{"a region was always said to have a watt more", "capacity", func(r *record) {
		for _, c := range r.calls {
			if c.Error == "" && c.Start > r.run.Zero {
				c.Regions[0].Armed++
			}
		}
	}},
	{"three disks lost one report", "saved", func(r *record) {
		lost := r.disks[0][0]
		for i := range 3 {
			r.disks[i] = slices.DeleteFunc(r.disks[i], func(id history.ReportID) bool { return id == lost })
		}
	}},
	{"three disks synced everything a second later", "saved", func(r *record) {
		for _, syncs := range r.syncs[:3] {
			for i := range syncs {
				syncs[i].At = syncs[i].At.Add(time.Second)
			}
		}
	}},
	{"a record gained a tenth", "energy", func(r *record) {
		rows := r.books.Events[0].Rows
		row := &rows[slices.IndexFunc(rows, func(row history.Row) bool { return row.Energy.Joules() > 10_000 })]
		row.Energy += row.Energy / 10
	}},
	{"a node had stopped by itself", "contained", func(r *record) { r.run.Nodes = []history.Node{{Stops: []string{"panic"}}} }},
	{"a record was doubled", "settlement", func(r *record) { r.books.Events[0].Rows = append(r.books.Events[0].Rows, *r.delivered()) }},
	{"a record was dropped", "settlement", func(r *record) { r.books.Events[0].Rows = r.books.Events[0].Rows[1:] }},
	{"a record gained a millijoule", "settlement", func(r *record) { r.delivered().Energy++ }},
	{"a delivery was called a fallback", "settlement", func(r *record) { r.delivered().Outcome = history.Fallback }},
	{"a report was called a stray, after one clock jumped twice", "settlement", func(r *record) {
		jump := history.Fault{Do: "clock", From: r.run.Zero, Nodes: []int{0}}
		row := r.delivered()
		r.run.Faults = append(r.run.Faults, jump, jump)
		r.books.Unmatched, *row = []history.ReportID{{Device: row.Device, Number: 1}}, history.Row{Device: row.Device}
	}},
	{"a region had sold 5% less", "overshoot", func(r *record) { r.run.Regions[0].Share -= r.run.Regions[0].Share / 20 }},
}

// doctor shows that the checker, which has passed the trial's history, fails
// it after any one small lie. Lies in the lanes are in its own tests.
func (t *trial) doctor() {
	for _, f := range forgeries {
		folder := history.Dir(t.TempDir())
		t.must(os.CopyFS(string(folder), os.DirFS(string(t.history()))))
		var r record
		var errs [5]error
		r.run, errs[0] = history.ReadRun(folder)
		r.calls, errs[1] = history.ReadCalls(folder)
		r.books, errs[2] = history.ReadSettlement(folder)
		r.disks, errs[3] = history.ReadDisks(folder)
		r.syncs, errs[4] = history.ReadSyncs(folder)
		t.must(errors.Join(errs[:]...))
		f.forge(&r)
		t.must(errors.Join(history.WriteRun(folder, r.run), history.WriteCalls(folder, r.calls), history.WriteSettlement(folder, r.books)))
		for i, disk := range r.disks {
			t.must(errors.Join(history.WriteDisk(folder, i, disk), history.WriteSyncs(folder, i, r.syncs[i])))
		}
		s, err := check.Judge(folder)
		t.must(err)
		if !slices.Contains(s.Broken(), f.breaks) {
			t.Errorf("%s: the checker found %q broken, and not %s", f.what, s.Broken(), f.breaks)
		}
	}
}
