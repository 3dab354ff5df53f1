package cli

import (
	"testing"
	"time"

	"prearm/internal/sys/command"
)

func TestEveryEventBeforeATimeIsSettledAtOnce(t *testing.T) {
	o := newOperator(t)
	start := time.Now().Add(-time.Hour).UTC()
	o.writes("trace.csv", "seconds,hz\n0,50\n2,49.6\n6,50\n20,50\n40,50\n42,49.6\n46,50\n60,50\n80,50\n82,49.6\n86,50\n100,50\n")
	o.types("meter import trace.csv --start "+start.Format(time.RFC3339), command.ExitOK)
	before := " --all-before " + start.Add(time.Minute).Format(time.RFC3339)
	o.types("settle 1"+before, command.ExitFailed, "not both")
	o.types("settle"+before, command.ExitOK, "1 1 0 0 false 2 1 0 0 false")
	o.types("events", command.ExitOK, "provisional", "unsettled")
	o.types("settle --close"+before, command.ExitBroken, "event 1: ", "event 2: ", "--accept-gap")
}
