package check

import (
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

func drew(s float64, w unit.Watts) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) { l.Drew(at, i, w) }}
}

// commandedAgain sets a home that gives 1,000 W to another setpoint, and back at the same instant.
func commandedAgain(s float64, between unit.Watts) fact {
	return fact{s, func(l *history.Lane, at history.Time, i int) {
		l.Power(at, i, between, 1000)
		l.Power(at, i, 1000, 1000)
	}}
}

// calledForAnInstant has the owner opt out just as the home is commanded, so many times, and has its record doubt its baseline.
func calledForAnInstant(times int) func(*home, *history.Row) {
	return func(h *home, r *history.Row) {
		h.facts["full"] = fact{11.3, func(l *history.Lane, at history.Time, i int) {
			for range times {
				l.Power(at, i, 1000, 0)
				l.Power(at, i, 0, 0)
			}
		}}
		h.facts["opts out"] = limited(11.301, history.OptOut)
		r.Energy, r.Notes = 0, history.Notes{Given: true, Unsettled: true}
	}
}

// noted has every home charge at 400 W before it gives its 1,000 W, and gives each record true notes. The first home,
// whose record is then changed, is handed back 20 s after the release.
func noted(change func(*home, *history.Row)) func(*story, *home) {
	return func(s *story, first *home) {
		s.host.GivesNotes = true
		first.move("restored", 39.25)
		rows := s.books.Events[0].Rows
		for i, h := range s.homes {
			h.facts["drew"] = drew(11.29, 400)
			wayBack := after(h.facts["restored"].at - 19.25)
			rows[i].Baseline = 400
			rows[i].Notes = history.Notes{Given: true, Assumed: 3180 * unit.Joule, WayBack: wayBack, WayBackEnergy: unit.Watts(1000).For(wayBack)}
		}
		change(first, &rows[0])
	}
}

var falseNotes = []doctoring{
	{"a record's notes are true", "", "", noted(func(*home, *history.Row) {})},
	{"or are left out", "energy", "its record has none", noted(func(_ *home, r *history.Row) { r.Notes = history.Notes{} })},
	{"its baseline is not what the home drew", "energy", "baseline of 450 W, but drew 400 W", noted(func(_ *home, r *history.Row) { r.Baseline = 450 })},
	{"and a caveat does not excuse that", "energy", "baseline of 450 W", noted(func(_ *home, r *history.Row) { r.Baseline, r.Notes.Unsettled = 450, true })},
	{"it doubts a baseline that was read at rest", "energy", "at rest before every command", noted(func(_ *home, r *history.Row) { r.Notes.Unsettled = true })},
	{"or after a command that only changed", "energy", "at rest before every command", noted(func(h *home, r *history.Row) {
		h.facts["twice"], r.Notes.Unsettled = commandedAgain(15, 999), true
	})},
	{"it may doubt one after a hand-back of no length", "", "", noted(func(h *home, r *history.Row) {
		h.facts["twice"], r.Notes.Unsettled = commandedAgain(15, 0), true
	})},
	{"or after a command of no length that came soon", "", "", noted(calledForAnInstant(2))},
	{"but not after the first command, however short", "energy", "at rest before every command", noted(calledForAnInstant(1))},
	{"it passes stopped charging for metered", "energy", "says that 0 J is assumed", noted(func(_ *home, r *history.Row) { r.Notes.Assumed = 0 })},
	{"or metered export for assumed", "energy", "says that 7950 J is assumed", noted(func(_ *home, r *history.Row) { r.Notes.Assumed = 7950 * unit.Joule })},
	{"it has unmeasured time, with no gap", "energy", "no reading failed", noted(func(_ *home, r *history.Row) { r.Notes.Unmeasured = 100 * time.Millisecond })},
	{"it says that it was cut short, and was not", "energy", "cut short", noted(func(_ *home, r *history.Row) { r.Notes.CutShort = true })},
	{"it leaves out the way back", "energy", "way back of 0.0 s", noted(func(_ *home, r *history.Row) { r.Notes.WayBack, r.Notes.WayBackEnergy = 0, 0 })},
	{"or makes it a second longer", "energy", "way back of 21.0 s", noted(func(_ *home, r *history.Row) { r.Notes.WayBack += time.Second })},
	{"or claims a twentieth more in it", "energy", "21000 J on the way back", noted(func(_ *home, r *history.Row) { r.Notes.WayBackEnergy += 1000 * unit.Joule })},
	{"the owner ends a way back early", "", "", noted(func(h *home, _ *history.Row) {
		h.facts["opts out"] = limited(30, history.OptOut)
		h.move("restored", 30.1)
	})},
}
