package quarters

import (
	"prearm/internal/core/measured"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
)

// A merger adds up the eras' parts of each second. Homes learn of a new leader one by one, so until all have, two eras have a part.
type merger struct {
	// first has the era of each of the log's seconds, and others are the parts of any other eras.
	first  []checkin.Era
	others map[int][]part
}

type part struct {
	era checkin.Era
	measured.Second
}

// put takes an era's part of one of the seconds.
func (m *merger) put(seconds []measured.Second, i int, era checkin.Era, s measured.Second) {
	if m.first == nil {
		m.first, m.others = make([]checkin.Era, len(seconds)), make(map[int][]part)
	}
	if m.first[i] == 0 || m.first[i] == era {
		m.first[i], seconds[i] = era, fuller(seconds[i], s)
		return
	}
	for n, p := range m.others[i] {
		if p.era == era {
			m.others[i][n].Second = fuller(p.Second, s)
			return
		}
	}
	m.others[i] = append(m.others[i], part{era, s})
}

// fuller chooses between two that may have the same homes, as where rounding gives two minutes one second.
func fuller(a, b measured.Second) measured.Second {
	if b.Covered > a.Covered {
		a, b = b, a
	}
	a.Armed = max(a.Armed, b.Armed)
	return a
}

// finish adds the other parts in. Only across an unbroken run of eras has the log counted each home's second once (promise 8).
func (m *merger) finish(seconds []measured.Second, eras *timeline.Timeline) {
	for i, parts := range m.others {
		parts = append(parts, part{m.first[i], seconds[i]})
		for _, p := range parts {
			var sum measured.Second
			for _, q := range parts {
				if q.era == p.era || eras.Unbroken(p.era, q.era) {
					armed := max(sum.Armed, q.Armed)
					sum.Add(q.Second)
					sum.Armed = armed
				}
			}
			seconds[i] = fuller(seconds[i], sum)
		}
	}
	*m = merger{}
}
