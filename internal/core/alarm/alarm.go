// Package alarm gives warnings a life: when each began and ended, and who acknowledged it.
// A [Watcher] follows the warnings on one node, and the fleet group keeps the [Log].
package alarm

import (
	"slices"

	"prearm/protocol/unit"
)

// maxLog bounds the log. The oldest alarms that have ended go first.
const maxLog = 2000

// A Key tells one alarm from the others that are raised at the same time.
type Key struct {
	Code            string
	Region, Subject string `json:",omitempty"`
}

// A Severity says how bad an alarm is. A higher one is worse.
type Severity uint8

// An Alarm is one stretch of time for which a warning stood.
type Alarm struct {
	// ID is zero until the alarm is in the log.
	ID uint64 `json:",omitempty"`
	Key
	// Severity is the worst that it has had, and Message is from when it first had that.
	Severity Severity
	Message  string
	Began    unit.UTC
	Ended    unit.UTC `json:",omitempty"`

	AcknowledgedBy string   `json:",omitempty"`
	Acknowledged   unit.UTC `json:",omitempty"`
}

// A Log holds the latest alarms, in the order in which they were recorded.
type Log struct {
	Alarms []Alarm `json:",omitempty"`
	LastID uint64  `json:",omitempty"`
}

// Record takes in a watcher's changes, and returns the ids of the alarms that got worse. Taking them in again changes nothing.
func (l *Log) Record(changes []Alarm) (worse []uint64) {
	for _, change := range changes {
		i := slices.IndexFunc(l.Alarms, func(a Alarm) bool {
			return a.Key == change.Key && (a.Ended == 0 || a.Began == change.Began)
		})
		if i < 0 {
			l.LastID++
			change.ID = l.LastID
			l.Alarms = append(l.Alarms, change)
			continue
		}
		a := &l.Alarms[i]
		if change.Severity > a.Severity {
			// What was acknowledged was a lesser trouble.
			*a = Alarm{ID: a.ID, Key: a.Key, Severity: change.Severity, Message: change.Message, Began: a.Began}
			worse = append(worse, a.ID)
		}
		a.Ended = change.Ended
	}
	l.trim()
	return worse
}

// RecordShown takes in ended alarms from a node that does not keep the log. It leaves out any that the log has from about that time.
func (l *Log) RecordShown(shown []Alarm) {
	for _, s := range shown {
		if !slices.ContainsFunc(l.Alarms, func(a Alarm) bool {
			return a.Key == s.Key && a.Began <= s.Ended.Add(endAfter) && (a.Ended == 0 || s.Began <= a.Ended.Add(endAfter))
		}) {
			l.LastID++
			s.ID = l.LastID
			l.Alarms = append(l.Alarms, s)
		}
	}
	l.trim()
}

func (l *Log) trim() {
	excess := len(l.Alarms) - maxLog
	l.Alarms = slices.DeleteFunc(l.Alarms, func(a Alarm) bool {
		if excess <= 0 || a.Ended == 0 {
			return false
		}
		excess--
		return true
	})
}

// Find returns the alarm with an id, or nil.
func (l *Log) Find(id uint64) *Alarm {
	if i := slices.IndexFunc(l.Alarms, func(a Alarm) bool { return a.ID == id }); i >= 0 {
		return &l.Alarms[i]
	}
	return nil
}

// Open returns the alarms that have not ended.
func (l *Log) Open() (open []Alarm) {
	for _, a := range l.Alarms {
		if a.Ended == 0 {
			open = append(open, a)
		}
	}
	return open
}
