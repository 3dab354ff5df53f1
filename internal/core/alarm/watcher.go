package alarm

import (
	"cmp"
	"slices"
	"time"

	"prearm/api"
	"prearm/protocol/unit"
)

const (
	// endAfter is how long a warning must be gone for its alarm to end, so that one that flickers is one alarm.
	endAfter = 10 * time.Second
	// maxSightings bounds what a watcher remembers while nothing can be recorded, unless more than that stand. The oldest that have gone go first.
	maxSightings = 500
)

// A Watcher remembers the warnings that one node has seen. It needs no quorum, so an outage of the
// fleet group is itself recorded, once that is over.
type Watcher struct {
	sightings []sighting
}

type sighting struct {
	Alarm
	// last is when the warning was last seen, and missed, unless zero, is the first look after that.
	last, missed unit.UTC
	// unrecorded says that it had no number when a user was last given it.
	unrecorded bool
}

// See notes that a warning stands now, and returns when the watcher first saw it.
func (w *Watcher) See(now unit.UTC, key Key, severity Severity, message string) (began unit.UTC) {
	i := slices.IndexFunc(w.sightings, func(s sighting) bool { return s.Key == key && !s.over(now) })
	if i < 0 {
		if gone := slices.IndexFunc(w.sightings, func(s sighting) bool { return s.over(now) }); gone >= 0 && len(w.sightings) >= maxSightings {
			w.sightings = slices.Delete(w.sightings, gone, gone+1)
		}
		w.sightings = append(w.sightings, sighting{Alarm: Alarm{Key: key, Severity: severity, Message: message, Began: now}})
		i = len(w.sightings) - 1
	}
	s := &w.sightings[i]
	s.last, s.missed = now, 0
	if severity > s.Severity {
		s.Severity = severity
		s.Message = message
	}
	return s.Began
}

// beginLook takes every warning for gone, until it is seen again. An alarm begins at the first look that has
// its warning and ends at the first that lacks it, so the time between looks does not shorten it.
func (w *Watcher) beginLook(now unit.UTC) {
	for i := range w.sightings {
		if s := &w.sightings[i]; s.missed == 0 && now > s.last && !s.over(now) {
			s.missed = now
		}
	}
}

// over reports whether the warning has gone. It has if the clock has leapt, either way.
func (s *sighting) over(now unit.UTC) bool { return now.Sub(s.last).Abs() > endAfter }

// ended returns the alarm of a warning that has gone.
func (s *sighting) ended() Alarm {
	a := s.Alarm
	a.Ended = cmp.Or(s.missed, s.last)
	return a
}

// Shown notes that a user has been given some standing alarms. The history must have each, whichever node gave it.
func (w *Watcher) Shown(now unit.UTC, alarms []api.Alarm) {
	for _, a := range alarms {
		key := Key{Code: a.Code, Region: a.Region, Subject: a.Subject}
		if i := slices.IndexFunc(w.sightings, func(s sighting) bool { return s.Key == key && !s.over(now) }); i >= 0 {
			w.sightings[i].unrecorded = a.ID == 0
		}
	}
}

// Unrecorded returns the alarms that a user was last given with no number, and that have since ended: see [Log.RecordShown].
func (w *Watcher) Unrecorded(now unit.UTC) (alarms []Alarm) {
	for _, s := range w.sightings {
		if s.unrecorded && s.over(now) {
			alarms = append(alarms, s.ended())
		}
	}
	return alarms
}

// Changes returns what a log with the given open alarms has yet to record. An open alarm that
// this watcher has not seen counts as seen now, since the election that made it the recorder may hide the warning.
func (w *Watcher) Changes(now unit.UTC, open []Alarm) (changes []Alarm) {
	for _, a := range open {
		if !slices.ContainsFunc(w.sightings, func(s sighting) bool { return s.Key == a.Key }) {
			w.See(now, a.Key, a.Severity, a.Message)
		}
	}
	for _, s := range w.sightings {
		i := slices.IndexFunc(open, func(a Alarm) bool { return a.Key == s.Key })
		switch {
		case s.over(now):
			changes = append(changes, s.ended())
		case i < 0 || s.Severity > open[i].Severity:
			changes = append(changes, s.Alarm)
		}
	}
	return changes
}

// DropEnded forgets the warnings that have gone. Call it once they are recorded, or are another node's to record.
func (w *Watcher) DropEnded(now unit.UTC) {
	w.sightings = slices.DeleteFunc(w.sightings, func(s sighting) bool { return s.over(now) })
}
