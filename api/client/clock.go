package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
)

// tripTimeout is the longest that a reading of a node's clock may take. A slower one would prove little.
const tripTimeout = 900 * time.Millisecond

// The reader takes at most maxListed addresses from each of the first maxListers nodes that answer. So a
// stolen node cannot swamp it, even by answering at the addresses that it names.
const maxListed, maxListers = 256, 3

// A ClockReader reads every node's monotonic clock for a live meter. Those readings are what
// matches reports to the meter's events. Only one Read may run at a time.
type ClockReader struct {
	client *Client
	listed []string // the nodes' addresses, by their last answers; the longest known first
	// successors calls the nodes that last answered, the profile's first, if any of them is not in the profile.
	successors atomic.Pointer[Client]
}

// ClockReader returns a reader of the profile's nodes, and of any others that those name.
func (c *Client) ClockReader() *ClockReader { return &ClockReader{client: c} }

// Read makes one round trip to each node, and returns those that were answered in time.
// The trips are dated by now, which must be the clock of the meter's samples.
func (r *ClockReader) Read(ctx context.Context, now func() time.Time) (trips []api.Trip) {
	ctx, cancel := context.WithTimeout(ctx, tripTimeout)
	defer cancel()
	nodes := withoutRepeats(slices.Concat(r.client.nodes, r.listed))
	made, answers := make([]api.Trip, len(nodes)), make([]api.NodeClock, len(nodes))
	var reading sync.WaitGroup
	for i, address := range nodes {
		node := &Client{nodes: []string{address}, token: r.client.token, http: r.client.http}
		reading.Go(func() {
			sent := now()
			err := node.Call(ctx, http.MethodGet, "/v1/clock", nil, &answers[i])
			if took := now().Sub(sent); err == nil && 0 <= took && took <= tripTimeout && wellFormed(answers[i].Reading) {
				made[i] = api.Trip{Reading: answers[i].Reading, Sent: sent.UTC(), Took: took.Milliseconds()}
			}
		})
	}
	reading.Wait()

	var listed, answered []string
	for i, trip := range made {
		if trip.Clock == "" {
			continue
		}
		answered = append(answered, nodes[i])
		if trips = append(trips, trip); len(trips) <= maxListers {
			for _, address := range answers[i].Nodes[:min(len(answers[i].Nodes), maxListed)] {
				listed = append(listed, address)
				r.client.noteMove(address, answers[i].Moved[address])
			}
		}
	}
	if len(listed) > 0 {
		var known []string
		for _, address := range r.listed {
			if slices.Contains(listed, address) {
				known = append(known, address)
			} else {
				r.client.forgetMove(address)
			}
		}
		r.listed = withoutRepeats(append(known, listed...))
	}
	r.noteSuccessors(answered)
	return trips
}

func (r *ClockReader) noteSuccessors(answered []string) {
	switch old := r.successors.Load(); {
	case len(answered) == 0:
	case slices.Contains(r.client.nodes, answered[len(answered)-1]): // the profile's come first
		r.successors.Store(nil)
	case old == nil || !slices.Equal(old.nodes, answered):
		r.successors.Store(&Client{nodes: answered, token: r.client.token, anchor: r.client.anchor, http: r.client.http})
	}
}

// PostLive is [Client.PostLive], but goes on to the cluster's other nodes if the profile's are gone, or cannot take it.
func (r *ClockReader) PostLive(ctx context.Context, trace api.Trace) error {
	return cmp.Or(r.successors.Load(), r.client).PostLive(ctx, trace)
}

// PostUndated is [Client.PostUndated], by the same nodes as PostLive.
func (r *ClockReader) PostUndated(ctx context.Context, recording api.Undated) error {
	return cmp.Or(r.successors.Load(), r.client).PostUndated(ctx, recording)
}

// Band is [Client.Band], by the same nodes as PostLive. It also returns how long a timed response may make an event outlast its dip.
func (r *ClockReader) Band(ctx context.Context) (_ plan.Band, timed time.Duration, _ error) {
	return cmp.Or(r.successors.Load(), r.client).band(ctx)
}

func withoutRepeats(addresses []string) (once []string) {
	for _, address := range addresses {
		if !slices.Contains(once, address) {
			once = append(once, address)
		}
	}
	return once
}

// wellFormed reports whether the cluster would take a reading. It refuses a whole post for one that it would not.
func wellFormed(r api.Reading) bool {
	const maxClockName, maxMillis = 16, 1_000_000_000_000
	_, err := strconv.ParseUint(r.Clock, 16, 64)
	return err == nil && len(r.Clock) <= maxClockName && r.Millis >= 0 && r.Millis <= maxMillis
}

// KeepTrips adds fresh trips to those that wait to be posted. Whenever there are more than one
// post can carry, it drops every second one of each clock, and if that is not enough the oldest.
func KeepTrips(waiting, fresh []api.Trip) []api.Trip {
	waiting = append(waiting, fresh...)
	if len(waiting) <= api.MaxTrips {
		return waiting
	}
	seen := make(map[string]int)
	waiting = slices.DeleteFunc(waiting, func(t api.Trip) bool {
		seen[t.Clock]++
		return seen[t.Clock]%2 == 0
	})
	return waiting[max(len(waiting)-api.MaxTrips, 0):]
}

// LinkClock states how far cluster time was from the trace. It needs the authority.
func (c *Client) LinkClock(ctx context.Context, link api.ClockLink) error {
	return c.Call(ctx, http.MethodPost, "/v1/clock/links", link, nil)
}

// TrustClock says what matches reports to events: [api.TrustMeter] or [api.TrustWall]. It needs the authority.
func (c *Client) TrustClock(ctx context.Context, trust string) error {
	return c.Call(ctx, http.MethodPut, "/v1/clock/trust", api.ClockTrust{Trust: trust}, nil)
}
