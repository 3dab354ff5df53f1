package fleet

import (
	"fmt"
	"slices"

	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
)

// maxExclusions bounds the devices that one statement leaves out, and so a revision's size.
const maxExclusions = 5000

// Exclude leaves a device out of an event's next revisions or, with no reason, puts it back.
type Exclude struct {
	Event  settlement.EventID
	Device checkin.DeviceID
	Reason string
}

func (b *Books) exclude(x *Exclude, byToken bool) (string, *Refusal) {
	event, refusal := b.event(x.Event)
	if refusal != nil {
		return "", refusal
	}
	if event.Closed {
		return "", refuse(Conflict, "the statement of event %d is closed: reopen it first, with prearm settle --reopen", x.Event)
	}
	if refusal := b.refuseHeavy(x.Event); byToken && x.Reason != "" && refusal != nil {
		return "", refusal
	}
	list := b.Exclusions[x.Event]
	i, found := list.Find(x.Device)
	action := fmt.Sprintf("left device %v out of the statement of event %d (%s)", x.Device, x.Event, x.Reason)
	switch {
	case found && x.Reason == "":
		list = slices.Delete(list, i, i+1)
		action = fmt.Sprintf("put device %v back into the statement of event %d", x.Device, x.Event)
	case x.Reason == "", found && list[i].Reason == x.Reason:
		return "", nil
	case found:
		list[i].Reason = x.Reason
	case len(list) >= maxExclusions:
		return "", refuse(Conflict, "the statement of event %d already leaves out %d devices: put some back", x.Event, len(list))
	default:
		list = slices.Insert(list, i, settlement.Exclusion{Device: x.Device, Reason: x.Reason})
	}
	if b.Exclusions == nil {
		b.Exclusions = make(map[settlement.EventID]settlement.Exclusions)
	}
	b.Exclusions[x.Event] = list
	return action, nil
}

// excluding returns the open events that leave devices out. Give them to [Books.carryExclusions] once the trace has changed.
func (b *Books) excluding() (events []settlement.Event) {
	if len(b.Exclusions) == 0 {
		return nil
	}
	for _, e := range b.Meter.Events {
		if !e.Closed && len(b.Exclusions[e.ID]) > 0 {
			events = append(events, e)
		}
	}
	return events
}

// carryExclusions gives the exclusions of events as they were to those that they have merged or split into.
func (b *Books) carryExclusions(were []settlement.Event) {
	for _, old := range were {
		for _, heir := range heirs(&b.Meter, old) {
			b.copyExclusions(old.ID, heir.ID)
		}
	}
}

func heirs(m *settlement.Meter, old settlement.Event) []settlement.Event {
	return m.EventsMeeting(settlement.Span{From: old.Start, To: old.End})
}

func (b *Books) copyExclusions(from, to settlement.EventID) {
	if from == to {
		return
	}
	for _, x := range b.Exclusions[from] {
		if i, found := b.Exclusions[to].Find(x.Device); !found {
			b.Exclusions[to] = slices.Insert(b.Exclusions[to], i, x)
		}
	}
}

// refuseMovingExclusions refuses to replace the trace of events that leave out devices. Nothing in a recording says that its
// dip is the one that the meter put at that time, even if their samples are the same (promise 10).
func (b *Books) refuseMovingExclusions(overwritten []settlement.Event) *Refusal {
	for _, e := range overwritten {
		if n := len(b.Exclusions[e.ID]); n > 0 {
			return refuse(Conflict, "event %d leaves out %d devices, and of the dips in a new trace nothing says which is which: put them back with prearm device include "+
				"(reopen a closed statement first), replace the trace, and leave them out of the right event again", e.ID, n)
		}
	}
	return nil
}

// dropExpiredExclusions drops those of the events that can have no next revision. Each revision has its own.
func (b *Books) dropExpiredExclusions() {
	for _, e := range b.Meter.Events {
		if e.Closed && e.Reports().From < b.exportedBefore() {
			delete(b.Exclusions, e.ID)
		}
	}
}
