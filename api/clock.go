package api

import "time"

// MaxTrips is the most trips that one request may post.
const MaxTrips = 1000

// A Reading is what a node's monotonic clock showed.
type Reading struct {
	Clock  string `json:"clock" doc:"The clock's name, which changes when the machine reboots."`
	Millis int64  `json:"reading_ms" minimum:"0" maximum:"1000000000000"`
}

// A NodeClock answers a live meter that reads a node's clock.
type NodeClock struct {
	Reading
	Nodes   []string          `json:"nodes" doc:"The API address of each node whose clock the meter should read."`
	Moved   map[string]string `json:"moved,omitempty" doc:"Where to dial the nodes that no longer answer at those addresses, by those addresses."`
	Trigger float64           `json:"trigger_hz" doc:"An event is a dip that reaches this."`
	Timed   Seconds           `json:"timed_s,omitempty" doc:"The longest that a timed response may make an event outlast its dip."`
}

// A Trip is a round trip in which a live meter read a node's clock.
type Trip struct {
	Reading
	Sent time.Time `json:"sent" doc:"By the clock that dates the samples."`
	Took int64     `json:"took_ms" minimum:"0" maximum:"1000"`
}

// A ClockLink is the operator's word on how far cluster time was from the trace. It is followed only
// where the live meter's readings leave a date open, and do not rule it out.
type ClockLink struct {
	From   time.Time `json:"from" doc:"The start of the period, as cluster time showed it."`
	To     time.Time `json:"to" doc:"Its end. The links that the period overlaps are removed."`
	Ahead  Seconds   `json:"ahead_s" minimum:"-3e9" maximum:"3e9" doc:"How far cluster time was ahead of the trace."`
	Remove bool      `json:"remove,omitempty" doc:"Add no link."`
	Reason string    `json:"reason" minLength:"1" maxLength:"200" doc:"For the audit log."`
}

// The values of [ClockTrust].
const (
	TrustMeter = "meter"
	TrustWall  = "wall"
)

// A ClockTrust says what matches reports to events.
type ClockTrust struct {
	Trust string `json:"trust" enum:"meter,wall" doc:"A live meter's readings of the nodes' clocks; or, for a cluster with no live meter, the nodes' wall clocks."`
}
