package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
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
