// Package feed is what a back office is told: events, statements, alarms and changes of devices, in the order of the fleet group's log.
//
// Each entry of that log which has news gets the next number, and its deposit in the group's history is filed under that number
// too. So every seat has the same feed, a backup has it, and the state holds only a count. See journal/feed.md.
package feed

import (
	"slices"

	"prearm/api"
	"prearm/internal/core/alarm"
	"prearm/internal/core/annals"
	"prearm/internal/core/directive"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
)

// maxDevices bounds one item.
const maxDevices = 1000

// News are items with no cursors yet.
type News []api.FeedItem

// OfEvents returns what has become of the meter's events. A running event's end moves with each sample, which is no news.
func OfEvents(before, after []settlement.Event) (news News) {
	for len(before) > 0 && len(after) > 0 && before[0] == after[0] {
		before, after = before[1:], after[1:]
	}
	were := make(map[settlement.EventID]settlement.Event, len(before))
	for _, e := range before {
		were[e.ID] = e
	}
	tell := func(change string, e settlement.Event) {
		told := &api.FeedEvent{ID: uint64(e.ID), Start: e.Start.Time()}
		if e.Over {
			told.End = e.End.Time()
		}
		news = append(news, api.FeedItem{Type: "event." + change, Event: told})
	}
	for _, e := range after {
		was, known := were[e.ID]
		if delete(were, e.ID); !known {
			tell("began", e)
		}
		if was.Closed && !e.Closed {
			news = append(news, OfStatement("reopened", e.ID, 0))
		}
		switch {
		case e.Over && !was.Over:
			tell("ended", e)
		case known && e.Start != was.Start, was.Over && (!e.Over || e.End != was.End || e.Crossing != was.Crossing || e.Nadir != was.Nadir):
			tell("changed", e)
		}
	}
	for _, e := range before {
		if _, gone := were[e.ID]; gone {
			tell("withdrawn", e)
		}
	}
	return news
}

// OfStatement returns the news that a statement was revised, closed or reopened.
func OfStatement(change string, event settlement.EventID, revision int) api.FeedItem {
	return api.FeedItem{Type: "statement." + change, Statement: &api.FeedStatement{Event: uint64(event), Revision: revision}}
}

// OfAlarms returns what has become of the alarms in their log.
func OfAlarms(before, after []alarm.Alarm) (news News) {
	were := make(map[uint64]*alarm.Alarm, len(before))
	for i := range before {
		were[before[i].ID] = &before[i]
	}
	for _, a := range after {
		tell := func(change string) { news = append(news, api.FeedItem{Type: "alarm." + change, Alarm: new(a.Shown())}) }
		was, known := were[a.ID]
		switch {
		case !known:
			was = new(alarm.Alarm)
			tell("raised")
		case a.Severity > was.Severity:
			tell("worsened")
		case a.Ended == 0 && was.Ended != 0:
			tell("raised")
		case a.AcknowledgedBy != was.AcknowledgedBy:
			tell("acknowledged")
		}
		if a.Ended != 0 && was.Ended == 0 {
			tell("ended")
		}
	}
	return news
}

// OfArrivals returns the moves that an entry of the audit log ends.
func OfArrivals(action string) (news News) {
	var reader annals.Reader
	reader.Read(0, action)
	for _, m := range reader.Moves() {
		for _, item := range ofDevices("moved", m.Devices) {
			item.Region = m.Region
			news = append(news, item)
		}
	}
	return news
}

// OfFacts returns what shards have done to their devices. Each is told once its shard has obeyed, so a reader who then asks finds it so.
func OfFacts(facts []annals.Fact) (news News) {
	for i := range facts {
		own := ofFact(&facts[i])
		for j := range own {
			own[j].Time = facts[i].Obeyed.Time()
		}
		news = append(news, own...)
	}
	return news
}

func ofFact(f *annals.Fact) (news News) {
	enrolled := make([]checkin.DeviceID, len(f.Enroll))
	for i := range f.Enroll {
		enrolled[i] = f.Enroll[i].ID
	}
	news = append(ofDevices("enrolled", enrolled), ofDevices("tagged", f.Retagged)...)
	switch e := f.Edit; {
	case f.Revoke != nil:
		return ofDevices("revoked", f.Devices())
	case f.Suspension.Action == directive.Suspend:
		return ofDevices("suspended", f.Devices())
	case f.Suspension.Action == directive.Resume:
		return ofDevices("resumed", f.Devices())
	case f.Suspension.Action == directive.ResumeAll:
		return News{{Type: "devices.all_resumed"}}
	case e == nil:
	case e.Remove:
		return ofDevices("removed", e.Devices)
	case e.Return:
		return ofDevices("returned", e.Devices)
	case e.Forget:
		return ofDevices("forgotten", e.Devices)
	case e.Rating != 0:
		return append(news, ofDevices("rerated", e.Devices)...)
	}
	return news
}

func ofDevices(change string, devices []checkin.DeviceID) (news News) {
	for some := range slices.Chunk(devices, maxDevices) {
		news = append(news, api.FeedItem{Type: "devices." + change, Devices: some})
	}
	return news
}
