package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
)

// fixedAnswer is a transport on which every node gives the same answer.
type fixedAnswer struct{ answer any }

func (f fixedAnswer) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(f.answer)
	return w.Result(), err
}

func readerOf(answer api.NodeClock) *ClockReader {
	return (&Client{nodes: []string{"node:1"}, http: &http.Client{Transport: fixedAnswer{answer}}}).ClockReader()
}

// The cluster refuses a whole post for one trip that it cannot read, and the meter keeps its trips until a post is taken.
func TestOnlyAReadingThatTheClusterWouldTakeMakesATrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for reading, want := range map[api.Reading]int{
			{Clock: "abc", Millis: 1}:        1,
			{Clock: "xyz", Millis: 1}:        0,
			{Clock: "00000000000000000abc"}:  0,
			{Clock: "abc", Millis: -1}:       0,
			{Clock: "abc", Millis: 1e12 + 1}: 0,
		} {
			if trips := readerOf(api.NodeClock{Reading: reading}).Read(t.Context(), time.Now); len(trips) != want {
				t.Errorf("%+v makes the trips %v", reading, trips)
			}
		}
	})
}

func TestOneAnswerNamesOnlySoManyNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := readerOf(api.NodeClock{Reading: api.Reading{Clock: "abc"}, Nodes: slices.Repeat([]string{"other:1"}, 10_000)})
		if r.Read(t.Context(), time.Now); len(r.listed) > 1000 {
			t.Errorf("it would call %d nodes", len(r.listed))
		}
	})
}

// A stolen node answers at every address that it names, and each time names as many new ones as it may.
type thiefOfManyAddresses struct{ named *atomic.Int64 }

func (f thiefOfManyAddresses) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := api.NodeClock{Reading: api.Reading{Clock: "abc"}, Nodes: []string{"joined:1"}}
	if strings.HasPrefix(r.URL.Host, "a-thief") {
		answer.Nodes = nil
		for range maxListed {
			answer.Nodes = append(answer.Nodes, fmt.Sprintf("a-thief-%d:1", f.named.Add(1)))
		}
	}
	return fixedAnswer{answer}.RoundTrip(r)
}

func TestTheNodesThatAnswersNameDoNotMultiply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := thiefOfManyAddresses{new(atomic.Int64)}
		r := (&Client{nodes: []string{"a-thief:1", "node:1"}, http: &http.Client{Transport: transport}}).ClockReader()
		for range 4 {
			if r.Read(t.Context(), time.Now); len(r.listed) > 1000 || !slices.Contains(r.listed, "joined:1") {
				t.Fatalf("it would call %d nodes; the one that joined: %v", len(r.listed), slices.Contains(r.listed, "joined:1"))
			}
		}
	})
}

// A movedCluster names a new node, and its old one answers until it is gone. It notes where posts arrive.
type movedCluster struct {
	gone     bool
	cutOff   bool // the old one reads its clock, but has no quorum
	postedTo string
}

func (m *movedCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.gone && r.URL.Host == "old:1" {
		return nil, syscall.ECONNREFUSED
	}
	if m.cutOff && r.URL.Host == "old:1" && r.Method == http.MethodPost {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	if r.Method == http.MethodPost {
		m.postedTo = r.URL.Host
	}
	return fixedAnswer{api.NodeClock{Reading: api.Reading{Clock: "abc"}, Nodes: []string{"new:1"}, Trigger: 50.1}}.RoundTrip(r)
}

func TestAMeterFollowsTheClusterToNewNodesOnceItsOwnAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := new(movedCluster)
		r := (&Client{nodes: []string{"old:1"}, http: &http.Client{Transport: cluster}}).ClockReader()
		for _, want := range []string{"old:1", "old:1", "new:1", "old:1"} {
			cluster.gone = want != "old:1"
			r.Read(t.Context(), time.Now)
			if err := r.PostLive(t.Context(), api.Trace{Samples: []api.Sample{{Hz: 50}}}); err != nil || cluster.postedTo != want {
				t.Errorf("it posted to %s, not %s: %v", cluster.postedTo, want, err)
			}
		}
	})
}

func TestAMeterPostsToNewNodesWhileItsOwnHaveNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &movedCluster{cutOff: true}
		r := (&Client{nodes: []string{"old:1"}, http: &http.Client{Transport: cluster}}).ClockReader()
		r.Read(t.Context(), time.Now)
		r.Read(t.Context(), time.Now)
		if err := r.PostLive(t.Context(), api.Trace{Samples: []api.Sample{{Hz: 50}}}); err != nil || cluster.postedTo != "new:1" {
			t.Errorf("it posted to %q: %v", cluster.postedTo, err)
		}
	})
}

func TestAMeterAsksNewNodesForItsBandOnceItsOwnAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, anchor := new(movedCluster), new(Anchor)
		anchor.Envelope.Side = plan.High
		r := (&Client{nodes: []string{"old:1"}, anchor: anchor, http: &http.Client{Transport: cluster}}).ClockReader()
		r.Read(t.Context(), time.Now)
		cluster.gone = true
		r.Read(t.Context(), time.Now)
		if band, _, err := r.Band(t.Context()); err != nil || band.Trigger() != 49_900 {
			t.Errorf("its band is %v: %v", band, err)
		}
	})
}
