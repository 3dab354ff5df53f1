package cli

import (
	"testing"

	"prearm/internal/sys/command"
)

// K29.
func TestTheHistoryOfAlarmsSaysWhatItCanMiss(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{"/v1/alarms/history": `[]`})
	o.types("alarms --history 5", command.ExitOK, "a briefer alarm that nobody was shown may be missing")
}
