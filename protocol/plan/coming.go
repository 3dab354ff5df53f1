package plan

import (
	"time"

	"prearm/protocol/unit"
)

// Coming is a home's part of a sale that is running, or soon will be. It comes with a plan and ends with that plan's lease.
// It commands no response: a managed battery keeps, or fetches, the charge for it. The zero Coming is none.
type Coming struct {
	// Watts and Sustain are those of the plan that the home should be able to take.
	Watts   unit.Watts
	Sustain time.Duration
	// In is the time from the request until the sale starts, or zero if it has.
	In time.Duration
}

// Notice returns how long beforehand homes are told of a sale with a sustain time. That is an hour for FCR-D.
// It is twice the time in which an empty battery can get ready, since it charges by no more than its part of the sale.
func Notice(sustain time.Duration) time.Duration { return 2*sustain + 20*time.Minute }

// AllowsComing reports whether a sale's plan would fit the envelope and the rating, and is no further off than its notice (promise 9).
func (e *Envelope) AllowsComing(c Coming, rating unit.Watts) bool {
	return c.Watts <= rating && e.Allows(Plan{Sustain: c.Sustain}, rating) && c.In <= Notice(c.Sustain)
}
