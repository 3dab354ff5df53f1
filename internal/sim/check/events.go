package check

import (
	"fmt"
	"slices"
	"time"
)

// This file checks the statements' events against the true frequency. The other checks of a statement
// rely on its own start and end, so those must be right.

const (
	// The meter reads whole millihertz, twenty times a second. So a dip that only just reaches a level
	// may or may not be an event, and two dips that are just 5 s apart may be one event or two.
	meterUncertaintyHz = 0.002
	meterUncertainty   = 100 * time.Millisecond
	// A glitch that is too short for the meter to read three times is not an event. One that it must
	// read three times is.
	readTwice  = 100 * time.Millisecond
	readThrice = 150 * time.Millisecond
)

func (f *fleet) checkEvents() {
	promise := &f.findings.Settlement
	sure := f.trace.without(readThrice - 1).withoutSpikes(readThrice - 1)
	for _, event := range f.eventsIn(sure, -meterUncertaintyHz, -meterUncertainty) {
		// The meter stops with the run, and must have had time to see the dip.
		event.to = min(event.to, f.Duration-actWithin)
		if low, _ := sure.extremes(event.from, event.to); event.from >= event.to || low > f.triggerHz-meterUncertaintyHz {
			continue
		}
		promise.Checked++
		f.checkHasStatement(event)
	}
	possible := f.eventsIn(f.trace.without(readTwice), meterUncertaintyHz, meterUncertainty)
	rows := 0
	for _, event := range f.books.Events {
		rows += len(event.Rows)
		f.checkIsRealEvent(f.stated(event), possible)
	}
	if rows > f.findings.rows && promise.Broken == 0 {
		promise.breaks(func() string { return fmt.Sprintf("%d records are of devices that do not exist", rows-f.findings.rows) })
	}
}

// checkHasStatement checks that an event has exactly one statement, which covers all of it.
func (f *fleet) checkHasStatement(event span) {
	var statements []span
	for _, e := range f.books.Events {
		if stated := f.stated(e); stated.meets(event) {
			statements = append(statements, stated)
		}
	}
	switch promise := &f.findings.Settlement; {
	case len(statements) != 1:
		promise.breaks(func() string {
			return fmt.Sprintf("the event at %s has %d statements", seconds(event.from), len(statements))
		})
	case !statements[0].widened(meterUncertainty).covers(event):
		promise.breaks(func() string {
			return fmt.Sprintf("the event from %s to %s is stated as only %s to %s",
				seconds(event.from), seconds(event.to), seconds(statements[0].from), seconds(statements[0].to))
		})
	}
}

// checkIsRealEvent checks that a statement lies within one of the events that the meter could have seen.
func (f *fleet) checkIsRealEvent(stated span, possible []span) {
	events := slices.DeleteFunc(slices.Clone(possible), func(event span) bool { return !event.meets(stated) })
	if stated.to == forever {
		stated.to = f.Duration - eventGap // it could not be known to have ended
	}
	switch promise := &f.findings.Settlement; {
	case len(events) != 1:
		promise.breaks(func() string {
			return fmt.Sprintf("the statement for %s covers %d events", seconds(stated.from), len(events))
		})
	case !events[0].widened(meterUncertainty).covers(stated):
		promise.breaks(func() string {
			return fmt.Sprintf("the statement from %s to %s is longer than its event, of %s to %s",
				seconds(stated.from), seconds(stated.to), seconds(events[0].from), seconds(events[0].to))
		})
	}
}
