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
