package checkin_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

var (
	line    = plan.Curve{Watts: 2500, Shape: plan.Line}
	request = checkin.Request{
		Number: checkin.NewNumber(3, 70_000), Frozen: true, Offer: 4000,
		Version: 12, Curve: line, Left: 99 * time.Second, Holding: plan.Curve{Watts: 3000, Level: plan.Deepest},
		Reports: []checkin.Report{{Number: 4}, {
			Number: 5, Version: 11, Curve: line, Baseline: -800, Crossing: 1_800_000_000_000,
			ToFull: 300 * time.Millisecond, Duration: 8 * time.Second, Energy: 19_000,
			Power: []checkin.Breakpoint{{After: 100 * time.Millisecond}, {After: 300 * time.Millisecond, Watts: 2500}},
		}},
	}
	reply = checkin.Reply{
		Number: request.Number, Plan: plan.Plan{Version: 13, Curve: line, Lease: 2 * time.Minute, Sustain: 15 * time.Minute, Restore: plan.LastSlot},
		Confirm: true, Recorded: 12, Saved: 5, Time: 1_800_000_009_000, Next: 20 * time.Second, Resend: time.Second,
		Renew: true, Gateways: checkin.Gateways{3, 4, 5, 6, 300}, Avoid: checkin.Avoid{4, 300}, Spread: 12 * time.Second, Hold: 9 * time.Second, Reminder: true,
	}
)

type message[T any] interface {
	*T
	Append([]byte) []byte
	Decode([]byte) error
}

func roundTrip[T any, P message[T]](t *testing.T, sent P) {
	t.Helper()
	body, got := sent.Append(nil), P(new(T))
	if err := got.Decode(body); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(sent, got, cmpopts.EquateEmpty()); diff != "" {
		t.Error(diff)
	}
	if got.Decode(body[:len(body)-1]) == nil || got.Decode(append(body, 0)) == nil {
		t.Error("a body of the wrong length was taken")
	}
}

func TestRoundTrip(t *testing.T) {
	roundTrip(t, &request)
	roundTrip(t, &reply)
}

func TestReportsMustBeInOrder(t *testing.T) {
	q := checkin.Request{Reports: []checkin.Report{{Number: 2}, {Number: 1}}}
	if q.Decode(q.Append(nil)) == nil {
		t.Error("reports out of order were taken")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(request.Append(nil))
	f.Add(reply.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		if q := new(checkin.Request); q.Decode(body) == nil {
			roundTrip(t, q)
		}
		if a := new(checkin.Reply); a.Decode(body) == nil {
			roundTrip(t, a)
		}
	})
}

func TestOptions(t *testing.T) {
	plain := checkin.Reply{Number: 7, Saved: 5}
	body := plain.Append(nil)
	for name, c := range map[string]struct {
		options string
		taken   bool
	}{
		"unknown tags are skipped": {"\x70\x02hi\x71\x00\x00", true},
		"tags out of order":        {"\x71\x00\x70\x00\x00", false},
		"a tag twice":              {"\x70\x00\x70\x00\x00", false},
		"a known value cut short":  {"\x02\x01\x02\x00", false},
		"no end":                   {"\x70\x00", false},
	} {
		var got checkin.Reply
		err := got.Decode([]byte(string(body[:len(body)-1]) + c.options))
		if (err == nil) != c.taken || c.taken && !cmp.Equal(got, plain) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
