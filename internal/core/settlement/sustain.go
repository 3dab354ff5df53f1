package settlement

import (
	"time"
)

// A response lasts as long as the plan under which it began says. So a longer sustain time is owed only
// by an activation that began after the last plan of the shorter one had ended.

// A Sustained is a sustain time, and when its plans may have been valid.
type Sustained struct {
	Span
	Sustain time.Duration
}

// endurance returns the least and the most for which a duty's responses last, if they began in a span. Zero is not known.
func (t terms) endurance(d duty, began Span) (least, most time.Duration) {
	if d.Endurance != 0 {
		return d.Endurance, d.Endurance
	}
	for _, s := range t.sustains {
		if s.From <= began.To && began.From < s.To {
			if most = max(most, s.Sustain); least == 0 || s.Sustain < least {
				least = s.Sustain
			}
		}
	}
	if least == 0 {
		return t.sustain, t.sustain
	}
	return least, most
}
