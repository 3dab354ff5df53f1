package availability

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/internal/core/armed"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The record keeps the highest answer, so it must notice every correction. The truth is kept minute by minute.
func TestTheRecordNeverOverstatesWhateverIsCorrected(t *testing.T) {
	const start, each = unit.UTC(1_800_000_000_000), unit.Watts(3000)
	type minute struct {
		honest        unit.Watts
		armed         [3]bool // the devices that may be disowned
		droop, static bool    // as the shard had heard, and as the books have it
	}
	rapid.Check(t, func(t *rapid.T) {
		r := armedRun{truth: start, metered: true}
		r.pass(0, 0)
		var minutes []minute
		var disowned [3]bool
		var last armed.Revision
		floor := func(m minute) unit.Watts {
			for i := range m.armed {
				if m.armed[i] && !disowned[i] {
					m.honest += each
				}
			}
			return m.honest
		}
		t.Repeat(map[string]func(*rapid.T){
			"pass": func(t *rapid.T) {
				m := minute{honest: rapid.SampledFrom([]unit.Watts{0, 300, 9000}).Draw(t, "honest"), droop: rapid.IntRange(0, 4).Draw(t, "product") < 4}
				for i := range m.armed {
					m.armed[i] = rapid.Bool().Draw(t, "armed")
				}
				if r.sold, m.static = contract.Droop, !m.droop; m.static {
					r.sold = contract.Static
				}
				for range min(rapid.IntRange(1, 3).Draw(t, "minutes"), 30-len(minutes)) {
					r.pass(time.Minute, floor(m))
					minutes = append(minutes, m)
				}
			},
			"declare": func(t *rapid.T) {
				from, static := rapid.IntRange(0, len(minutes)).Draw(t, "from"), rapid.Bool().Draw(t, "static")
				for i := range rapid.IntRange(0, len(minutes)-from).Draw(t, "minutes") {
					minutes[from+i].static = static
				}
			},
			"disown": func(t *rapid.T) {
				if i := rapid.IntRange(0, 2).Draw(t, "device"); !disowned[i] {
					disowned[i] = true
					r.disownSince(start, each)
				}
			},
			"read": func(t *rapid.T) {
				var truth unit.Watts
				r.static = nil
				for i, m := range minutes {
					if !m.droop || !m.static {
						truth += floor(m) / 30
					}
					from := start.Add(time.Duration(i) * time.Minute)
					if n := len(r.static); m.static && n > 0 && r.static[n-1].To == from {
						r.static[n-1].To = from.Add(time.Minute)
					} else if m.static {
						r.static = append(r.static, SoldTime{From: from, To: from.Add(time.Minute)})
					}
				}
				q := Query{From: start, To: start, Clocks: timeline.Evidence{Ties: r.ties}, Sold: r.static}
				if r.record.Add(SumFloors(q, r.marks(), r.Answer(&r.timeline, q, nil))[0], r.truth, nil); len(r.record) == 0 {
					return
				}
				got := r.record[len(r.record)-1]
				if got.Mean > truth || got.Number < last.Number || got.Number == last.Number && got.Mean < last.Mean {
					t.Fatalf("the truth is %d W, and after %+v came %+v", truth, last, got)
				}
				last = got
			},
		})
	})
}

// Late news of static leaves the shard no bound on the first 18 s, which only the record still counts.
func TestADisowningIsNoticedThoughTheShardsOwnBoundIsNothing(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.pass(0, 0)
	r.pass(18*time.Second, 10_000)
	before := r.answer(start)
	r.static = SoldTimes{{From: r.truth, To: start.Add(Period)}}
	for _, floor := range slices.Repeat([]unit.Watts{0, 10_000}, 600) {
		r.pass(time.Second, floor)
	}
	if bound := r.all()[0].WattMillis; bound != 0 || before.Mean != 100 {
		t.Fatalf("the shard's own bound is %d watt-milliseconds, after %+v, so this shows nothing", bound, before)
	}
	r.disownSince(start, 10_000)
	if after := r.answer(start); after.Mean != 0 || after.Cause != armed.Disowning {
		t.Errorf("with the only device disowned, availability is %+v", after)
	}
}

// disownSince disowns a device that was enrolled before every span.
func (r *armedRun) disownSince(enrolled unit.UTC, most unit.Watts) {
	for i := range r.spans {
		r.spans[i].index = 1
	}
	r.Disown(&r.timeline, &roster.Member{Enrolled: enrolled, Revoked: r.truth, RevokedIndex: 1}, most)
}
