package annals

import (
	"slices"

	"prearm/internal/core/logbook"
	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// A recovery that forgets a move puts the home back, until the move has been replayed. If a second one
// forgets that time too, the move's first date does not say where the home was in it (promise 10).

// NoteRecoveries takes the earlier recoveries in a copy of the audit log, and the replays among its moves, which
// [Itineraries.Add] has had. It reports whether any was news.
func (a *Annals) NoteRecoveries(recoveries []unit.UTC, moves []Move, forgotten logbook.Past) (news bool) {
	for _, at := range recoveries {
		if slices.ContainsFunc(forgotten, func(r timeline.Range) bool { return at < r.To }) && !slices.Contains(a.Recoveries, at) {
			a.Recoveries, news = append(a.Recoveries, at), true
		}
	}
	for _, m := range moves {
		for _, id := range m.Devices {
			if last, dated := a.Itineraries[id].Repeated[m.At]; dated && last < m.Again {
				a.Itineraries[id].Repeated[m.At], news = m.Again, true
			}
		}
	}
	return news
}

// relapses returns the time from each recovery until every earlier move had been made again. If one is not known to have been, that has no end.
func (a *Annals) relapses() []timeline.Range {
	all := slices.Clone(a.Relapses)
	for _, at := range a.Recoveries {
		var end unit.UTC
		for _, own := range a.Itineraries {
			for first, again := range own.Repeated {
				if first < at && again > at {
					end = max(end, again)
				} else if first < at {
					end = unit.LastUTC
				}
			}
		}
		if end != 0 {
			all = append(all, timeline.Range{From: at, To: end})
		}
	}
	return all
}

// EndReplays drops what was read from copies of the audit log, but for the doubt that it leaves.
func (a *Annals) EndReplays() { a.Relapses, a.Recoveries, a.Itineraries = a.relapses(), nil, nil }

// PutBack returns the latest recovery whose homes may still have been in their old regions between two times on the trace, or zero.
func (a *Annals) PutBack(from, to unit.UTC, onTrace func(unit.UTC) unit.UTC) (latest unit.UTC) {
	for _, r := range a.relapses() {
		if onTrace(r.From) <= to && (r.To == unit.LastUTC || from <= onTrace(r.To)) {
			latest = max(latest, r.From)
		}
	}
	return latest
}
