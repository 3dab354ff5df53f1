package fleet

import (
	"cmp"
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

// movedExclusions says which new event is the same dip as each that a replacement would withdraw with exclusions. Dips are paired
// in order, if it shows as many as it withdraws. Otherwise nothing says where the exclusions belong, and it is refused.
func (b *Books) movedExclusions(r *Replace) (moves [][2]settlement.EventID, refusal *Refusal) {
	near := b.Meter.Near(cmp.Or(r.Whole, r.Span))
	first := slices.IndexFunc(near, func(e settlement.Event) bool { return len(b.Exclusions[e.ID]) > 0 })
	if first < 0 {
		return nil, nil
	}
	if r.Whole != (settlement.Span{}) { // a dip may have moved to another part
		return nil, refuse(Conflict, "event %d leaves out devices, and a recording of over %d samples comes in parts, which cannot show which dip is which: "+
			"thin it out, or put the devices back with prearm device include, replace the trace, and then leave them out again", near[first].ID, MaxSamples)
	}
	after := b.Meter.AsReplaced(r.Span, r.Samples)
	withdrawn := slices.DeleteFunc(slices.Clone(near), func(e settlement.Event) bool { return len(heirs(after, e)) > 0 })
	shown := slices.DeleteFunc(slices.Clone(after.Near(r.Span)), func(e settlement.Event) bool { return len(heirs(&b.Meter, e)) > 0 })
	// If some dips have moved, one that overlaps an old event may be another dip. Only the same order speaks against that.
	movedAlike := func(old, now settlement.Event) bool {
		return slices.Contains(withdrawn, old) == slices.Contains(shown, now)
	}
	// That is so too if dips only come, or only go: the others may have moved across an end of the span.
	overwritten := slices.ContainsFunc(b.Meter.EventsMeeting(r.Span), func(e settlement.Event) bool {
		return len(b.Exclusions[e.ID]) > 0 && !slices.Contains(withdrawn, e)
	})
	moved := len(withdrawn) > 0 && len(shown) > 0 || overwritten && len(withdrawn)+len(shown) > 0
	if moved && !slices.EqualFunc(near, after.Near(r.Span), movedAlike) {
		return nil, refuse(Conflict, "that would move dips so that nothing says which is which, and some leave out devices: "+
			"put those back with prearm device include, replace the trace, and then leave them out again")
	}
	for i, e := range withdrawn {
		switch n := len(b.Exclusions[e.ID]); {
		case n == 0:
		case len(shown) == len(withdrawn):
			moves = append(moves, [2]settlement.EventID{e.ID, shown[i].ID})
		default:
			return nil, refuse(Conflict, "that would withdraw event %d, which leaves out %d devices: import a recording that has the same dips with --replace, "+
				"or first put them back with prearm device include", e.ID, n)
		}
	}
	return moves, nil
}
