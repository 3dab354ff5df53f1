package belief

import "time"

const (
	// blankLife is how long a quantity is bounded by its last reading, while its sensor gives none.
	blankLife = 10 * time.Second
	// settleTime is how long a sensor must have kept to a new level, and moved on it, for the old one to be given up.
	settleTime = time.Minute
)

// A pace says how fast a quantity can change.
type pace struct {
	// step is the most that a sound sensor adds between two readings, by rounding and noise.
	step float64
	// rise and fall are a second's.
	rise, fall float64
}

// A span is where a quantity lies.
type span struct{ low, high float64 }

// A point is one reading. The zero point is none.
type point struct {
	value float64
	at    time.Time
}

func (from point) exists() bool { return !from.at.IsZero() }

// reach returns what the quantity can have become.
func (from point) reach(now time.Time, p pace) span {
	passed := now.Sub(from.at).Seconds()
	return span{from.value - p.fall*passed, from.value + p.rise*passed}
}

func (from point) reaches(to point, p pace) bool {
	s := from.reach(to.at, p)
	return from.exists() && s.low-p.step <= to.value && to.value <= s.high+p.step
}

// A gauge follows a quantity that cannot leap.
type gauge struct {
	believed point
	// rival is the latest reading, if that was out of reach, and rivalSince the first that led up to it.
	rival, rivalSince point
}

// leaps reports whether a reading follows from neither the believed one nor its rival.
func (g *gauge) leaps(r point, p pace) bool {
	return g.believed.exists() && !g.believed.reaches(r, p) && !g.rival.reaches(r, p)
}

// take returns where the quantity lies, given a reading. That is one value unless the reading is in doubt.
func (g *gauge) take(r point, p pace) (s span, sure bool) {
	if !g.rival.reaches(r, p) {
		g.rivalSince = r
	}
	// A failed sensor repeats one value, so a new level counts only if it moves.
	settled := r.at.Sub(g.rivalSince.at) >= settleTime && r.value != g.rivalSince.value
	if !g.believed.exists() || g.believed.reaches(r, p) || settled {
		*g = gauge{believed: r}
		return span{r.value, r.value}, true
	}
	g.rival = r
	return g.bounds(r.at, p), false
}

// blank is take, for a sensor that gives no value. known is false once the last is too old.
func (g *gauge) blank(now time.Time, p pace) (s span, known bool) {
	return g.bounds(now, p), now.Sub(g.believed.at) < blankLife || now.Sub(g.rival.at) < blankLife
}

// bounds spans all that the believed reading can have become, and its rival: either may be the wrong one.
func (g *gauge) bounds(now time.Time, p pace) span {
	s := g.believed.reach(now, p)
	if g.rival.exists() {
		other := g.rival.reach(now, p)
		s = span{min(s.low, other.low), max(s.high, other.high)}
	}
	return s
}
