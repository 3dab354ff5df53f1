package alarm

import (
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/unit"
)

// play shows a watcher one warning's severity every two seconds, and records after each look. A dot is no warning.
func play(w *Watcher, l *Log, from unit.UTC, severities string) unit.UTC {
	for _, severity := range severities {
		from += 2000
		if severity != '.' {
			w.See(from, Key{Code: "trouble"}, Severity(severity-'0'), string(severity))
		}
		changes := w.Changes(from, l.Open())
		l.Record(changes)
		l.Record(changes) // as after a lost answer
		w.DropEnded(from)
	}
	return from
}

func TestAFlickeringWarningIsOneAlarmAndAFleetingOneIsAnother(t *testing.T) {
	var w Watcher
	var l Log
	play(&w, &l, 0, "1......11..1.1......")
	if len(l.Alarms) != 2 || l.Alarms[0].Began != 2000 || l.Alarms[0].Ended != 2000 || l.Alarms[1].Began != 16_000 || l.Alarms[1].Ended != 28_000 {
		t.Errorf("the log is %+v", l)
	}
}

func TestAnAlarmThatGetsWorseMustBeAcknowledgedAgain(t *testing.T) {
	var w Watcher
	var l Log
	now := play(&w, &l, 0, "11")
	l.Find(1).AcknowledgedBy = "ann"
	if now = play(&w, &l, now, "101"); l.Find(1).AcknowledgedBy != "ann" {
		t.Errorf("the log is %+v", l)
	}
	play(&w, &l, now, "2")
	if a := l.Find(1); a.AcknowledgedBy != "" || a.Severity != 2 || a.Message != "2" || a.Began != 2000 {
		t.Errorf("the alarm is %+v", a)
	}
}

func TestANewWatcherCarriesOnOrEndsWhatItFinds(t *testing.T) {
	var l Log
	now := play(new(Watcher), &l, 0, "11")
	if now = play(new(Watcher), &l, now, "..11"); len(l.Alarms) != 1 || l.Alarms[0].Ended != 0 {
		t.Errorf("the log is %+v", l)
	}
	if play(new(Watcher), &l, now, "......."); l.Alarms[0].Ended != now+2000 {
		t.Errorf("the log is %+v", l)
	}
}

func TestAFullLogKeepsItsOpenAlarms(t *testing.T) {
	var l Log
	l.Record([]Alarm{{Key: Key{Code: "old"}, Began: 1}})
	for i := range unit.UTC(maxLog + 5) {
		l.Record([]Alarm{{Began: i + 1, Ended: i + 2}})
	}
	if len(l.Alarms) != maxLog || l.Find(1) == nil || l.Find(7) != nil {
		t.Errorf("the log has %d alarms, from %+v", len(l.Alarms), l.Alarms[:2])
	}
}

func TestAnAlarmEndsAtTheFirstLookThatMissesItsWarning(t *testing.T) {
	// There is a look every four seconds, except at a space.
	for looks, ended := range map[string]unit.UTC{"111.....": 16_000, "11.1.....": 20_000, "111     .": 12_000} {
		var w Watcher
		var l Log
		for i, look := range looks {
			if now := unit.UTC(4000 * (i + 1)); look != ' ' {
				w.Standing(now, map[rune][]api.Warning{'1': {{Code: "trouble"}}}[look], l.Open())
				l.Record(w.Changes(now, l.Open()))
				w.DropEnded(now)
			}
		}
		if len(l.Alarms) != 1 || l.Alarms[0].Began != 4000 || l.Alarms[0].Ended != ended {
			t.Errorf("after %q the log is %+v, and should end at %d", looks, l, ended)
		}
	}
}

func TestEveryStandingWarningIsRecordedHoweverManyStand(t *testing.T) {
	var w Watcher
	var l Log
	for _, now := range []unit.UTC{2000, 4000, 60_000} {
		for i := range maxSightings + 20 {
			w.See(now, Key{Code: fmt.Sprint(i, now > 4000)}, 1, "")
		}
		if l.Record(w.Changes(now, nil)); now == 4000 && len(l.Alarms) != maxSightings+20 || len(w.sightings) > maxSightings+20 {
			t.Errorf("at %d, %d alarms are recorded and %d remembered", now, len(l.Alarms), len(w.sightings))
		}
	}
}

// K29. The leader looks every 4 s, and finds the contract short at one look.
func TestACriticalAlarmThatOneLookFoundIsInTheHistory(t *testing.T) {
	var w Watcher
	var log Log
	for look := range time.Duration(10) {
		now := unit.UTC(1.8e12).Add(look * 4 * time.Second)
		var warnings []api.Warning
		if look == 2 {
			warnings = []api.Warning{{Code: "contract_short", Severity: api.Critical}}
		}
		w.Standing(now, warnings, log.Open())
		log.Record(w.Changes(now, log.Open()))
		w.DropEnded(now)
	}
	if len(log.Alarms) == 0 {
		t.Error("the shortfall is not in the history")
	}
}

// K29. Only another node's user saw the first, and the log already has the others.
func TestAnAlarmThatAnotherNodeShowedIsRecordedOnce(t *testing.T) {
	var w Watcher
	var l Log
	l.Record([]Alarm{{Key: Key{Code: "ended"}, Began: 3000, Ended: 7000}, {Key: Key{Code: "open"}, Began: 3000}})
	w.Shown(2000, w.Standing(2000, []api.Warning{{Code: "brief"}, {Code: "ended"}, {Code: "open"}}, nil))
	if early := w.Unrecorded(4000); early != nil {
		t.Errorf("before they have ended, %+v are to be recorded", early)
	}
	for range 2 { // as after a lost answer
		l.RecordShown(w.Unrecorded(20_000))
	}
	if len(l.Alarms) != 3 || l.Alarms[1].Ended != 0 || l.Alarms[2] != (Alarm{ID: 3, Key: Key{Code: "brief"}, Began: 2000, Ended: 2000}) {
		t.Errorf("the log is %+v", l)
	}
}
