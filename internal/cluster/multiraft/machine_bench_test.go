package multiraft

import (
	"log/slog"
	"testing"
)

// BenchmarkApplyInTime is what it costs, for each entry, to be able to abandon the machine.
func BenchmarkApplyInTime(b *testing.B) {
	host := &Host{Config: Config{Intercept: func(_ GroupID, entry []byte) []byte { return entry }}}
	rep := &Replica{host: host, log: slog.New(slog.DiscardHandler), machine: shelver{}}
	rep.elector = &elector{rep: rep}
	rep.elector.barrier.Store(new(voteBarrier))
	entry := &logEntry{Index: 2, Term: 1, Data: []byte("entry")}
	for b.Loop() {
		rep.applyInTime(entry)
	}
}
