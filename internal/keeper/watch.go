package keeper

import (
	"sync"
	"time"

	"prearm/internal/unit"
)

const (
	// watchWindow is how long devices' word is collected, and then how long it
	// is used. Twice this, and a request's life, fit within shard.QuietAge.
	watchWindow = 2 * time.Second
	// minWitnesses keeps one faulty meter from speaking for the grid.
	minWitnesses = 2
)

// A watch tells from the devices of every region whether a response could be
// running. Frequency is the same across the grid, so a shard that cannot hear
// its own devices can still learn that they are not held in one.
type watch struct {
	mu                   sync.Mutex
	since                unit.Instant // the start of the present window
	quietOnes, witnesses int
	verdict              bool // of the window before
}

// Vouch counts new requests, and those of them that said all is quiet.
func (k *Keeper) Vouch(now unit.Instant, quiet, all int) {
	w := &k.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turn(now)
	w.quietOnes += quiet
	w.witnesses += all
}

func (w *watch) quiet(now unit.Instant) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turn(now)
	return w.verdict
}

func (w *watch) turn(now unit.Instant) {
	switch age := now.Sub(w.since); {
	case age < watchWindow:
		return
	case age < 2*watchWindow:
		w.since, w.verdict = w.since.Add(watchWindow), w.quietOnes >= minWitnesses && w.quietOnes > w.witnesses/2
	default:
		w.since, w.verdict = now, false
	}
	w.quietOnes, w.witnesses = 0, 0
}

// Time returns cluster time, or zero if the node does not know it yet.
func (k *Keeper) Time() unit.UTC { return k.cfg.Mesh.Time() }
