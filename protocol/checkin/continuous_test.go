package checkin

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestContinuousOptionsComeBackAsTheyWereSent(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	watts := func() unit.Watts { return unit.Watts(dice.Int64N(int64(MaxWatts)>>dice.IntN(20) + 1)) }
	signed := func() unit.Watts { return watts() / 10 * 10 * unit.Watts(2*dice.IntN(2)-1) }
	for range 1000 {
		first := Moment{Era: Era(dice.Uint32()), Time: plan.QuarterOf(unit.UTC(dice.Int64N(MaxTime / 2)))}
		q := Request{Number: 9, Continuous: ContinuousState{plan.FCRN, watts(), watts(), Number(dice.Uint64()), watts(), time.Minute}}
		var seconds, read []TraceSecond
		for range 1 + dice.IntN(40) {
			seconds = append(seconds, TraceSecond{signed(), signed(), unit.Watts(dice.IntN(2)) * MaxWatts})
		}
		q.Trace, _ = NewTrace(first, slices.Values(seconds), MaxBody)
		for i := range 1 + dice.IntN(MaxTallies) {
			tally := Tally{Number: uint32(i + dice.IntN(2)), From: Moment{first.Era, first.Time.Add(time.Duration(i) * plan.Quarter)}, Length: plan.Quarter}
			tally.Means = Means{watts(), watts(), watts(), watts(), -watts(), watts(), watts(), -watts()}
			if dice.IntN(3) == 0 {
				tally.Length, tally.Unmeasured = time.Minute, time.Second
			}
			q.Tallies = append(q.Tallies, tally)
		}
		var got Request
		if err := got.Decode(q.Append(nil)); err != nil || got.Continuous != q.Continuous || !reflect.DeepEqual(got.Tallies, q.Tallies) || !got.NeedsProof() {
			t.Fatalf("sent %+v, got %+v: %v", q, got, err)
		}
		for at, s := range got.Trace.Seconds() {
			if read = append(read, s); at != first.Time+unit.UTC(len(read)-1)*1000 {
				t.Fatalf("second %d is at %v", len(read), at)
			}
		}
		if !slices.Equal(read, seconds) || got.Trace.First != first {
			t.Fatalf("traced %v, read %v", seconds, read)
		}
		if err := got.Decode(new(Request).Append(nil)); err != nil || got.Continuous.Product != 0 || got.Trace.Data != nil || got.NeedsProof() {
			t.Fatalf("the next request inherits %+v: %v", got, err)
		}

		a := Reply{TalliesSaved: true, Continuous: ContinuousGrant{plan.Continuous{Product: plan.ContinentalFCR, Watts: watts(), Lease: time.Minute, Room: watts(), Coming: watts(), In: time.Hour}, true, time.Hour}}
		if heard := new(Reply); heard.Decode(a.Append(nil)) != nil || *heard != a {
			t.Fatalf("sent %+v, got %+v", a, heard)
		}
	}
}

func TestContinuousOptionsKeepWithinTheirBounds(t *testing.T) {
	plain := len(new(Request).Append(nil))
	q := Request{Continuous: ContinuousState{plan.LastContinuous, MaxWatts, MaxWatts, math.MaxUint64, MaxWatts, plan.LongestContinuousLease}}
	if added := len(q.Append(nil)) - plain; added != ContinuousBytes {
		t.Errorf("the state adds %d bytes", added)
	}
	q = Request{Trace: Trace{Moment{math.MaxUint32, MaxTime}, make([]byte, 900)}}
	if added := len(q.Append(nil)) - plain - 900; added != TraceBytes {
		t.Errorf("a trace adds %d bytes", added)
	}
}

func TestATallyThatNoDeviceCouldMakeIsMalformed(t *testing.T) {
	for name, tally := range map[string]Tally{
		"across two quarter-hours": {From: Moment{Time: 1000}, Length: plan.Quarter},
		"unmeasured for longer":    {Length: time.Second, Unmeasured: time.Minute},
		"a negative share":         {Length: time.Second, Means: Means{Held: -1}},
		"over any rating":          {Length: time.Second, Means: Means{Up: MaxWatts + 1}},
	} {
		if q := (Request{Tallies: []Tally{tally}}); new(Request).Decode(q.Append(nil)) == nil {
			t.Errorf("one was taken: %s", name)
		}
	}
}
