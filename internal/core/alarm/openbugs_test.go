package alarm

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// Line 325. The leader looks every 4 s, and finds the contract short at one look.
func TestAnAlarmThatWasShownIsInTheHistory(t *testing.T) {
	if known.Bug(t, "K29", "is not in the history") {
		return
	}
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
