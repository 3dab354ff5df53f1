package refmeter

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"prearm/internal/sys/durable"
	"prearm/protocol/unit"
)

// A machineClock counts from the kernel's start, so it connects the meter's boots until the machine itself restarts.
type machineClock struct {
	ID string `json:"id"`
	// Zeros say when it read zero, by the first run of each boot.
	Zeros map[uint64]unit.UTC `json:"zeros"`
}

// readMachineClock records this boot's reading, and keeps those of the boots whose samples still wait.
func (m *Meter) readMachineClock() error {
	if m.MachineBoot == "" {
		return nil
	}
	path := filepath.Join(m.State, "machine-clock.json")
	var c machineClock
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &c) != nil || c.ID != m.MachineBoot || c.Zeros == nil {
		c = machineClock{m.MachineBoot, map[uint64]unit.UTC{}}
	}
	maps.DeleteFunc(c.Zeros, func(boot uint64, _ unit.UTC) bool {
		return !slices.ContainsFunc(m.backlog.samples, func(s sample) bool { return s.run.boot == boot })
	})
	c.Zeros[m.run.boot] = unit.FromTime(m.run.wall.Add(-time.Duration(m.run.began)))
	m.machine = c
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return durable.Replace(durable.OS, path, text)
}

// lendTrips gives this boot's trips to a refused run of an earlier one that made none, dated as that run would have dated them.
// It reports whether it did.
func (m *Meter) lendTrips(batch, newest stretch) bool {
	own, lender := batch.run(), newest.run()
	ownZero, known := m.machine.Zeros[own.boot]
	lenderZero, lenderKnown := m.machine.Zeros[lender.boot]
	if !known || !lenderKnown || own.boot == lender.boot || len(batch.trips) > 0 || len(newest.trips) == 0 {
		return false
	}
	alike := runID{lender.boot, own.steppedMillis + int64(ownZero-lenderZero)}
	m.with(func(b *backlog) { b.trips[own] = newest.datedBy(alike).trips })
	return true
}
