// Package emulated is make-believe equipment, so that anyone can try a real agent with none. It follows
// our own reading of each protocol, so it says nothing of how real equipment behaves.
package emulated

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"prearm/protocol/plan"
)

// rampTime is how long frequency takes to fall to a dip's nadir, and to come back.
const rampTime = time.Second

// A Grid is the frequency that emulators measure. It is kept in a file, so that those in different processes see the same dip.
type Grid struct{ Path string }

// A Dip is a fall of frequency.
type Dip struct {
	Start time.Time
	Nadir float64
	// Length is how long frequency stays at the nadir.
	Length time.Duration
}

// End returns when frequency is back.
func (d Dip) End() time.Time { return d.Start.Add(d.Length + 2*rampTime) }

// Play has every emulator on the grid measure a dip.
func (g Grid) Play(d Dip) error {
	if old, err := os.ReadFile(g.Path); err == nil && !bytes.HasPrefix(old, []byte(`{"Start":`)) {
		return fmt.Errorf("%s holds something other than a dip: name another file with --grid", g.Path)
	}
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	if err := os.WriteFile(g.Path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(g.Path+".new", g.Path)
}

// Measure returns the frequency, with a sensor's noise of 2 mHz.
func (g Grid) Measure(now time.Time) float64 {
	hz := plan.Nominal.Hz() + 0.002*(2*rand.Float64()-1)
	var d Dip
	if text, err := os.ReadFile(g.Path); err != nil || json.Unmarshal(text, &d) != nil {
		return hz // no dip has been played
	}
	depth := min(now.Sub(d.Start), d.End().Sub(now), rampTime)
	return hz - (plan.Nominal.Hz()-d.Nadir)*max(depth.Seconds(), 0)/rampTime.Seconds()
}
