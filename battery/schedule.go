package battery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// Bounds on a schedule.
const (
	// MaxSteps is enough for two days by the minute.
	MaxSteps = 2880
	// LongestSchedule is how far ahead one may expire. An optimiser that has died must not rule a battery for long.
	LongestSchedule = 7 * 24 * time.Hour
)

// A Schedule is an owner's wishes over time. The zero Schedule has none.
type Schedule struct {
	// Steps are in order. Each lasts until the next, and the last until Expires.
	Steps   []Step
	Expires unit.UTC
}

// A Step is a wish from a moment on.
type Step struct {
	From unit.UTC
	Draw unit.Watts
	// Auto says that it has none, as though there were no schedule.
	Auto bool
}

// At returns the wish at a time, if there is one.
func (s Schedule) At(t unit.UTC) (draw unit.Watts, wishes bool) {
	begun, _ := slices.BinarySearchFunc(s.Steps, t, func(step Step, t unit.UTC) int {
		if step.From <= t {
			return -1
		}
		return 1
	})
	if begun == 0 || t >= s.Expires {
		return 0, false
	}
	return s.Steps[begun-1].Draw, !s.Steps[begun-1].Auto
}

// Check says what is wrong with a schedule that is given now.
func (s Schedule) Check(now unit.UTC) error {
	text := func(t unit.UTC) string { return t.Time().Format(time.RFC3339) }
	switch {
	case len(s.Steps) == 0:
		return errors.New("the schedule has no steps: give at least one")
	case len(s.Steps) > MaxSteps:
		return fmt.Errorf("the schedule has %d steps: give at most %d", len(s.Steps), MaxSteps)
	case s.Expires <= now:
		return fmt.Errorf("the schedule expired at %s, and it is now %s: send a new one, or check both clocks", text(s.Expires), text(now))
	case s.Expires > now.Add(LongestSchedule):
		return fmt.Errorf("the schedule expires at %s, and it is now %s: give one that ends within 7 days", text(s.Expires), text(now))
	}
	for i, step := range s.Steps {
		switch {
		case step.From >= s.Expires:
			return fmt.Errorf("step %d is from %s, but the schedule expires at %s: give a later expiry, so that the last step has a length", i+1, text(step.From), text(s.Expires))
		case i > 0 && step.From <= s.Steps[i-1].From:
			return fmt.Errorf("step %d is from %s, which is not after step %d: give each moment once, in order", i+1, text(step.From), i)
		}
	}
	return nil
}

// SelfConsumption returns the wish that leaves a site neither importing nor exporting. It takes what the site's meter
// shows, and what its batteries were measured to draw at that moment. A loop on the meter alone would cancel every response.
func SelfConsumption(site, batteries unit.Watts) unit.Watts { return batteries - site }
