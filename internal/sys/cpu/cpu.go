// Package cpu measures how much of the machine other programs leave to this one.
package cpu

import (
	"runtime"
	"sync"
	"time"
)

// window is the least time that a measurement covers. The kernel counts in ticks of 10 ms.
const window = time.Second

// A sample is how much time the cores on which this process may run have spent so far, all together.
type sample struct {
	cores int
	total time.Duration
	// available is the part that was idle, ran this process, or ran work of low priority.
	available time.Duration
	idle      time.Duration
}

// spareCores returns how many cores were available between two samples. It
// returns false if they cannot be compared.
func spareCores(before, after sample) (float64, bool) {
	if after.cores != before.cores || after.total <= before.total {
		return 0, false
	}
	part := float64(after.available-before.available) / float64(after.total-before.total)
	return min(max(part, 0), 1) * float64(after.cores), true
}

// idleCores is spareCores for the cores that ran nothing at all, or none if that is not known.
func idleCores(before, after sample) float64 {
	before.available, after.available = before.idle, after.idle
	idle, _ := spareCores(before, after)
	return idle
}

// An IdleMeter is for one goroutine. The zero one is ready.
type IdleMeter struct{ last sample }

// IdleCores returns how many cores have run nothing since the last call. Where that cannot be measured, it returns none.
func (m *IdleMeter) IdleCores() float64 {
	before := m.last
	m.last = takeSample()
	return idleCores(before, m.last)
}

// A Meter measures the spare cores when it is asked, at most once a second. The zero Meter is ready.
type Meter struct {
	mu      sync.Mutex
	sampled time.Time
	last    sample
	spare   float64
}

// SpareCores returns how many cores were idle or ran this process, between the last two
// samples. Where that cannot be measured, it returns the number of cores.
func (m *Meter) SpareCores() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.sampled) < window {
		return m.spare
	}
	m.sampled = time.Now()
	current := takeSample()
	spare, known := spareCores(m.last, current)
	if !known {
		spare = float64(runtime.NumCPU())
	}
	m.last = current
	m.spare = spare
	return spare
}
