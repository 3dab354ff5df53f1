package gateway

import (
	"sync/atomic"

	"prearm/internal/core/health"
	"prearm/protocol/unit"
)

// An Outcome is what became of a packet. Each packet has exactly one.
type Outcome uint8

// The outcomes. The first four get an answer, and the next two a notice that the device needs a new key.
const (
	Answered  Outcome = iota // by its shard
	Repeated                 // by the gateway: as before, or to say that its number has been used
	Welcomed                 // a hello, with a traffic key
	Directed                 // a hello, with a piece of the directory
	Expired                  // sealed in an epoch whose secret the gateway does not hold
	Forged                   // not sealed with the device's key
	Merged                   // a copy of a request in flight, or of one just answered
	Deferred                 // a resend that is left to the gateway that was asked first
	Replayed                 // older than the device's newest request, or than the end of the response that it states
	Limited                  // from a device that has asked too often, or a replay beyond its limits
	Refused                  // from a stranger or a revoked device
	Malformed                // not a check-in
	Overflow                 // a queue was full
	Unheard                  // its shard did not answer in time, or the gateway has no secret

	underway  // queued in a batcher, or for a welcome
	pending   // the worker has yet to decide
	outdated  // like Replayed, but it has a nonce, so the device is told a new boot count
	dismissed // like Refused, but the device is sent a notice, so that it fetches its revocation
)

func (o Outcome) String() string {
	return [...]string{
		"answered", "repeated", "welcomed", "directed", "expired", "forged",
		"merged", "deferred", "replayed", "limited", "refused", "malformed", "overflow", "unheard",
	}[o]
}

// Stats counts the packets since the gateway opened, by Outcome.
type Stats [underway]uint64

// Stats returns the counts so far.
func (g *Gateway) Stats() (s Stats) {
	for o := range s {
		s[o] = g.counts[o].Load()
	}
	return s
}

// ForgottenSerial returns the highest serial that a hello has named, of those that an accepted loss may have taken back.
func (g *Gateway) ForgottenSerial() uint64 { return g.forgottenSerial.Load() }

// Homes is what a gateway has noticed about the homes.
type Homes = health.Homes

// Homes returns what the gateway has noticed.
func (g *Gateway) Homes() Homes {
	keys := g.cfg.Keys()
	g.mu.Lock()
	defer g.mu.Unlock()
	homes := g.homes
	impersonated, source := g.impersonations.list(keys)
	homes.Impersonated, homes.Lowest, homes.Impersonator = len(impersonated), impersonated[:min(len(impersonated), health.MaxNamed)], source
	if by := g.supersededBy.Load(); g.cfg.Clock.Now() < unit.Instant(g.supersededUntil.Load()) && by > keys.Directory.Serial {
		homes.SupersededBy = by
	}
	return homes
}

type counts [underway]atomic.Uint64

func (c *counts) add(o Outcome, n int) {
	if o != underway && n > 0 {
		c[o].Add(uint64(n))
	}
}

// A tally counts one batch's outcomes, so that the shared counters are updated once for each batch.
type tally [underway + 1]int

func (c *counts) addAll(t *tally) {
	for o, n := range t {
		c.add(Outcome(o), n)
	}
}
