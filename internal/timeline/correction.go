package timeline

import (
	"slices"
	"time"

	"prearm/internal/checkin"
	"prearm/internal/unit"
)

const (
	// maxSteps is how many measured steps, each way, an era's error is traced across.
	maxSteps = 8
	// maxUnwitnessed is the longest stretch for which Correction.From and To are given.
	maxUnwitnessed = 24 * time.Hour
)

// A Correction says what to add to the times of one era to make them true.
type Correction struct {
	// Likely holds the offsets of which one is taken to be right. There are
	// several only if the clocks disagreed, and nothing shows which was right.
	// They are in the order that the clocks showed them.
	Likely []time.Duration
	// Possible holds those, and every other offset that any clock has suggested.
	Possible []time.Duration
	// From and To, unless zero, say that the meter was silent from one outage to
	// the next, so that all that is sure of the era is that it lay between them.
	From, To unit.UTC
}

// Sure reports whether there is no cause to doubt the one likely offset.
func (c Correction) Sure() bool { return len(c.Likely) == 1 && c.From == 0 }

// Best corrects a time of the era by the last clock that is likely to be right.
func (c Correction) Best(t unit.UTC) unit.UTC { return t.Add(c.Likely[len(c.Likely)-1]) }

// Earliest returns the earliest that a time of the era is likely to have been.
func (c Correction) Earliest(t unit.UTC) unit.UTC { return t.Add(slices.Min(c.Likely)) }

// Latest returns the latest that a time of the era is likely to have been.
func (c Correction) Latest(t unit.UTC) unit.UTC { return t.Add(slices.Max(c.Likely)) }

// MayLie reports whether a time of the era can truly have been between from and to.
func (c Correction) MayLie(t, from, to unit.UTC) bool {
	if c.From != 0 && c.From <= to && from <= c.To {
		return true
	}
	return slices.ContainsFunc(c.Possible, func(o time.Duration) bool { return from <= t.Add(o) && t.Add(o) <= to })
}

// Corrections holds the correction of each era.
type Corrections struct {
	first checkin.Era
	eras  []Correction
}

var uncorrected = Correction{Likely: []time.Duration{0}, Possible: []time.Duration{0}}

// Of returns an era's correction. An era that the timeline lacks gets none.
func (c Corrections) Of(era checkin.Era) Correction {
	if era < c.first || int(era-c.first) >= len(c.eras) {
		return uncorrected
	}
	return c.eras[era-c.first]
}

// Corrections works out the correction of each era.
func (t *Timeline) Corrections() Corrections {
	c := Corrections{first: t.forgotten + 1, eras: make([]Correction, len(t.eras))}
	for i := range t.eras {
		c.eras[i] = t.correction(i)
	}
	return c
}

// Correction works out the correction of one era.
func (t *Timeline) Correction(era checkin.Era) Correction {
	if era <= t.forgotten || era > t.Era() {
		return uncorrected
	}
	return t.correction(int(era - t.forgotten - 1))
}

// correction believes a time on which the cluster and the meter have agreed,
// in this era or in one that measured steps join to it.
func (t *Timeline) correction(own int) Correction {
	first, last := t.joined(own)
	var offset time.Duration // from this era's time to era i's
	for i := own; i > first; i-- {
		offset -= t.eras[i].step
	}
	var cluster, meter []time.Duration
	for i := first; i <= last; i++ {
		if i > first {
			offset += t.eras[i].step
		}
		cluster = append(cluster, offset)
		for _, s := range t.eras[i].sightings {
			meter = append(meter, offset+s.skew)
		}
	}
	agreed := slices.DeleteFunc(slices.Clone(cluster), func(c time.Duration) bool {
		return !slices.ContainsFunc(meter, func(m time.Duration) bool { return agree(c, m) })
	})

	c := Correction{Possible: distinct(slices.Concat(agreed, cluster, meter))}
	if len(agreed) == 0 && len(meter) == 0 {
		c.From, c.To = t.between(first, last)
		agreed = cluster
	}
	switch n := len(agreed); {
	case n == 0:
		c.Likely = c.Possible
	case !agree(agreed[0], agreed[n-1]):
		c.Likely = distinct(agreed)
	case t.eras[own].confirmed() && agree(agreed[n-1], 0):
		c.Likely = uncorrected.Likely
	default:
		c.Likely = distinct(agreed[n-1:]) // the time came back, so what lay between was the error
	}
	return c
}

// joined returns the first and last of the eras that measured steps join to one.
func (t *Timeline) joined(own int) (first, last int) {
	first, last = own, own
	for first > max(own-maxSteps, 0) && t.eras[first].measured {
		first--
	}
	for last < min(own+maxSteps, len(t.eras)-1) && t.eras[last+1].measured {
		last++
	}
	return first, last
}

// between returns the confirmed times just before and just after some eras, if there are both.
func (t *Timeline) between(first, last int) (from, to unit.UTC) {
	if first == 0 || last+1 == len(t.eras) || !t.eras[first-1].confirmed() || !t.eras[last+1].confirmed() {
		return 0, 0
	}
	from, to = t.eras[first].previousEnd, t.eras[last+1].start
	if to < from || to.Sub(from) > maxUnwitnessed {
		return 0, 0
	}
	return from, to
}

// distinct keeps the first of any offsets that are less than a step apart, and
// takes one that is less than a step for none.
func distinct(offsets []time.Duration) (kept []time.Duration) {
	for _, o := range offsets {
		if o.Abs() <= StepTolerance {
			o = 0
		}
		if !slices.ContainsFunc(kept, func(k time.Duration) bool { return (k - o).Abs() <= StepTolerance }) {
			kept = append(kept, o)
		}
	}
	return kept
}

// Told calls visit with each stretch of time that the shard may have told when
// the true time was between from and to. An era counts for as long as reach
// before its start and after its end, since devices carry its time further.
func (t *Timeline) Told(from, to unit.UTC, reach time.Duration, visit func(from, to unit.UTC)) {
	visit(from, to)
	for i, e := range t.eras {
		first, last := e.start.Add(-reach), unit.UTC(1<<62)
		if i+1 < len(t.eras) {
			last = t.eras[i+1].previousEnd.Add(reach)
		}
		c := t.correction(i)
		if c.From != 0 && c.From <= to && from <= c.To {
			visit(first, last)
		}
		for _, o := range c.Possible {
			if o != 0 && from.Add(-o) <= last && first <= to.Add(-o) {
				visit(from.Add(-o), to.Add(-o))
			}
		}
	}
}

// LeastSince returns a time below any that the shard has told since the true time was from.
func (t *Timeline) LeastSince(from unit.UTC) unit.UTC {
	least := from
	for i, e := range t.eras {
		c := t.correction(i)
		ended := i+1 < len(t.eras) && max(c.To, t.eras[i+1].previousEnd.Add(slices.Max(c.Possible))) < from
		switch {
		case ended:
		case c.From != 0:
			least = min(least, e.start)
		default:
			least = min(least, max(e.start, from.Add(-slices.Max(c.Possible))))
		}
	}
	return least
}
