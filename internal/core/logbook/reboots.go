package logbook

import (
	"slices"

	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A clock that ran on both sides of a reboot of the meter measures that break in its trace. Once most
// nodes have rebooted too, or a restore has lost the log, a date from before may prove little. A device
// that still runs can carry the date across, so its report is saved only when it has (promise 10).
// That costs no wait: the report comes again with the acknowledgement of the plan.

// lastingClocks is how many of the seats' clocks must go on running for old dates to be kept.
const lastingClocks = 3

// reboots remembers when most of the shard's nodes last had new monotonic clocks.
type reboots struct {
	index  uint64   // of the entry that showed it
	clocks []uint64 // that the entry named
}

func (r *reboots) note(index uint64, stamp ledger.Stamp) {
	lasting := 0
	for _, clock := range r.clocks {
		if clock == stamp.Leader.Clock || slices.ContainsFunc(stamp.Heard, func(h ledger.Reading) bool { return h.Clock == clock }) {
			lasting++
		}
	}
	if lasting >= lastingClocks {
		return
	}
	*r = reboots{index: index, clocks: []uint64{stamp.Leader.Clock}}
	for _, heard := range stamp.Heard {
		r.clocks = append(r.clocks, heard.Clock)
	}
}

// RebootedSince reports whether most nodes have rebooted since an era ended, or the log has lost that era.
func (l *Book) RebootedSince(era checkin.Era) bool { return !l.LastedUntil(era, l.reboots.index) }

// AppendReboots appends that part of a snapshot.
func (l *Book) AppendReboots(b []byte) []byte {
	return wire.List(wire.Uint(b, l.reboots.index), l.reboots.clocks, wire.Fixed)
}

// ReadReboots reads what AppendReboots wrote.
func (l *Book) ReadReboots(r *wire.Reader) {
	l.reboots = reboots{index: r.Uint(), clocks: wire.ReadList(r, (*wire.Reader).Fixed)}
}
