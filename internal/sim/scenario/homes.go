package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Homes is how households live. Unless it is Measured, they are in a busy evening that never ends, with quick equipment.
type Homes string

// Measured homes live through day and night as real ones were measured to, with slow and uneven equipment.
const Measured Homes = "measured"

func (f Fleet) parseStart() (time.Time, error) { return time.Parse("15:04", cmp.Or(f.Start, "17:00")) }

// StartOfDay returns Start as the time since midnight.
func (f Fleet) StartOfDay() time.Duration {
	t, _ := f.parseStart() // Validate has refused a bad one
	return time.Duration(t.Hour())*time.Hour + time.Duration(t.Minute())*time.Minute
}

func (f Fleet) reviewHomes(r *review) {
	r.need(slices.Contains([]Homes{"", "evening", Measured}, f.Homes), "fleet.homes", "%q is no way of life: use evening or measured", f.Homes)
	_, err := f.parseStart()
	r.need(err == nil, "fleet.start", `%q is not a time of day: give one such as "17:00"`, f.Start)
	if f.Managed != nil {
		f.Managed.review(r, f.Homes)
	}
}
