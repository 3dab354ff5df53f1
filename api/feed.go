package api

import (
	"time"

	"prearm/protocol/checkin"
)

// FeedNow stands for the cursor at the feed's present end.
const FeedNow = "now"

// A FeedPage is the items that follow a cursor, oldest first.
type FeedPage struct {
	Items []FeedItem `json:"items" nullable:"false"`
	Next  string     `json:"next" doc:"Pass as after, at any node. It is the last item's cursor, if there is one."`
}

// A FeedItem is one thing that has happened. The first word of its type names the field that says more.
type FeedItem struct {
	Cursor string    `json:"cursor" doc:"Store it with what you make of the item, and pass it as after to go on."`
	Time   time.Time `json:"time" doc:"When the cluster recorded it."`
	Type   string    `json:"type" enum:"event.began,event.ended,event.changed,event.withdrawn,statement.revised,statement.closed,statement.reopened,alarm.raised,alarm.worsened,alarm.acknowledged,alarm.ended,devices.enrolled,devices.tagged,devices.rerated,devices.moved,devices.removed,devices.returned,devices.suspended,devices.resumed,devices.all_resumed,devices.revoked,devices.forgotten,gap" doc:"Pass over any that you do not know."`

	Event     *FeedEvent         `json:"event,omitempty"`
	Statement *FeedStatement     `json:"statement,omitempty"`
	Alarm     *Alarm             `json:"alarm,omitempty"`
	Devices   []checkin.DeviceID `json:"devices,omitempty" nullable:"false" doc:"Up to 1,000."`
	Region    string             `json:"region,omitempty" doc:"Where the devices have moved to."`
	Gap       *FeedGap           `json:"gap,omitempty"`
}

// A FeedEvent is an [Event] as it stood.
type FeedEvent struct {
	ID    uint64    `json:"id"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end,omitzero" doc:"Absent while it runs."`
}

// A FeedStatement names a [Statement].
type FeedStatement struct {
	Event    uint64 `json:"event"`
	Revision int    `json:"revision,omitempty" doc:"Absent when it is reopened."`
}

// A FeedGap is a time that a restore or an accepted loss has forgotten. Whatever happened in it is not in the feed.
type FeedGap struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}
