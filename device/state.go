package device

import (
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// State is what a device keeps across a loss of power. A lease is not part of it.
type State struct {
	Boot    uint32
	Version plan.Version  // the newest taken, so that none is taken twice (promise 3)
	Sustain time.Duration // of that plan; it may lengthen the fallback

	Filed   checkin.ReportNumber // the number of the newest report
	Reports []checkin.Report     // not yet saved, oldest first

	// Receipts are the newest reports that were said to be saved, oldest first.
	Receipts []checkin.Report
	// LastTheft is the newest theft for which receipts were sent again.
	LastTheft uint64

	// Passed is a time that had surely passed when the state was written. After
	// a reboot it is all that the device knows of the time.
	Passed checkin.Moment
}

// A Mark names one state of a device, for [Device.Synced].
type Mark uint64

// disk is the state, and how far the shell has got with writing it.
type disk struct {
	State
	changes, handed, synced Mark
	// skipTo is the last report that the cluster has said it holds from earlier boots.
	skipTo checkin.ReportNumber

	waiting     []waitingReport
	lastCrossed unit.Instant // of the newest report of this boot, or never
	lastEra     checkin.Era  // of its date
}

// Unsynced returns the state if it has changed since the last call. Encode it
// before calling the device again. The device sends nothing new until it is
// told that the write is done, so with a dead disk it goes on responding, falls
// silent, and ends on its fallback. The shell retries a write that fails.
func (d *Device) Unsynced() (*State, Mark, bool) {
	if d.disk.handed == d.disk.changes {
		return nil, 0, false
	}
	d.disk.handed = d.disk.changes
	return &d.disk.State, d.disk.handed, true
}

// Synced says that the state which came with mark is on disk.
func (d *Device) Synced(now unit.Instant, mark Mark) {
	d.disk.synced = max(d.disk.synced, mark)
	d.due = now
}

// fileReport closes the activation into a report.
func (d *Device) fileReport(now unit.Instant) {
	k := &d.disk
	k.Filed++
	k.Reports = append(k.Reports, d.dated(now, k.Filed))
	d.noteFiled(now, k.Filed)
	k.changes++
}

// dropSaved drops the reports up to saved, and reports whether there were any.
func (k *disk) dropSaved(saved checkin.ReportNumber) bool {
	n := 0
	for sendable := k.sendable(); n < len(sendable) && sendable[n].Number <= saved; {
		n++
	}
	if n > 0 {
		k.keepReceipts(k.Reports[:n])
		k.Reports = slices.Delete(k.Reports, 0, n)
		k.changes++
	}
	return n > 0
}

const stateFormat = 3

// Append appends the encoded state to b. A checksum is the shell's business.
func (s *State) Append(b []byte) []byte {
	b = wire.Uint(append(b, stateFormat), s.Boot)
	b = wire.Millis(wire.Uint(b, s.Version), s.Sustain)
	b = wire.Uint(b, s.Filed)
	b = s.Passed.Append(b)
	b = appendReports(b, s.Reports)
	b = appendReports(b, s.Receipts)
	return wire.Uint(b, s.LastTheft)
}

func appendReports(b []byte, reports []checkin.Report) []byte {
	b = wire.Uint(b, len(reports))
	for i := range reports {
		b = reports[i].Append(b)
	}
	return b
}

func readReports(r *wire.Reader, most uint64) (reports []checkin.Report) {
	for range r.UpTo(most) {
		var report checkin.Report
		report.Read(r)
		reports = append(reports, report)
	}
	return reports
}

// Decode replaces s with the state that Append wrote.
func (s *State) Decode(b []byte) error {
	r := wire.NewReader(b)
	if r.Uint() != stateFormat {
		r.Fail()
	}
	*s = State{Boot: uint32(r.UpTo(math.MaxUint32)), Version: plan.Version(r.Uint()), Sustain: r.Millis()}
	s.Filed = checkin.ReportNumber(r.Uint())
	s.Passed = checkin.ReadMoment(&r)
	s.Reports = readReports(&r, MaxBacklog+maxReceipts)
	s.Receipts = readReports(&r, maxReceipts)
	s.LastTheft = r.Uint()
	return r.End()
}
