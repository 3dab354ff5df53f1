package door

import "sync/atomic"

// An Outcome is what became of a packet. Each packet has exactly one.
type Outcome uint8

// The outcomes. Only the first two send a reply.
const (
	Answered  Outcome = iota // by its shard
	Repeated                 // by the door: as before, or to say that its number has been used
	Merged                   // a copy of a request in flight, or of one just answered
	Replayed                 // older than the device's newest request
	Limited                  // from a device that has asked too often
	Refused                  // from a stranger, a revoked device or replaced keys
	Forged                   // not sealed with the device's key
	Malformed                // not a check-in
	Overflow                 // a queue was full
	Unheard                  // its shard did not answer in time

	underway // not yet known
)

func (o Outcome) String() string {
	return [...]string{
		"answered", "repeated", "merged", "replayed", "limited", "refused", "forged", "malformed", "overflow", "unheard",
	}[o]
}

// Stats counts the packets since the door opened, by Outcome.
type Stats [underway]uint64

// Stats returns the counts so far.
func (d *Door) Stats() (s Stats) {
	for o := range s {
		s[o] = d.counts[o].Load()
	}
	return s
}

type counts [underway]atomic.Uint64

func (c *counts) add(o Outcome, n int) {
	if o != underway && n > 0 {
		c[o].Add(uint64(n))
	}
}

// A tally counts one batch, to spare the shared counters.
type tally [underway + 1]int

func (c *counts) addAll(t *tally) {
	for o, n := range t {
		c.add(Outcome(o), n)
	}
}
