package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"prearm/api"
)

// tripTimeout is the longest that a reading of a node's clock may take. A slower one would prove little.
const tripTimeout = 900 * time.Millisecond

// maxListed bounds the addresses that are taken from one node's answer, so that a stolen node cannot swamp the reader.
const maxListed = 256

// A ClockReader reads every node's monotonic clock for a live meter. Those readings are what
// matches reports to the meter's events. It is not safe for concurrent use.
type ClockReader struct {
	client *Client
	listed []string // the nodes' addresses, by their last answers
}

// ClockReader returns a reader of the profile's nodes, and of any others that those name.
func (c *Client) ClockReader() *ClockReader { return &ClockReader{client: c} }

// Read makes one round trip to each node, and returns those that were answered in time.
// The trips are dated by now, which must be the clock of the meter's samples.
func (r *ClockReader) Read(ctx context.Context, now func() time.Time) (trips []api.Trip) {
	ctx, cancel := context.WithTimeout(ctx, tripTimeout)
	defer cancel()
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.client.nodes, r.listed))))
	made, answers := make([]api.Trip, len(nodes)), make([]api.NodeClock, len(nodes))
	var reading sync.WaitGroup
	for i, address := range nodes {
		node := &Client{nodes: []string{address}, token: r.client.token, http: r.client.http}
		reading.Go(func() {
			began := time.Now()
			sent := now()
			err := node.Call(ctx, http.MethodGet, "/v1/clock", nil, &answers[i])
			if took := time.Since(began); err == nil && took <= tripTimeout && wellFormed(answers[i].Reading) {
				made[i] = api.Trip{Reading: answers[i].Reading, Sent: sent.UTC(), Took: took.Milliseconds()}
			}
		})
	}
	reading.Wait()

	var listed []string
	for i, trip := range made {
		if trip.Clock != "" {
			trips = append(trips, trip)
			listed = append(listed, answers[i].Nodes[:min(len(answers[i].Nodes), maxListed)]...)
		}
	}
	if len(listed) > 0 {
		r.listed = listed
	}
	return trips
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
