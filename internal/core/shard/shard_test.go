package shard_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/api/topology"
	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// ask commits one request from the region's first home, a battery.
func (w *world) ask(q checkin.Request) (shard.Verdict, checkin.Reply, shard.Outcome) {
	r := w.regions[0]
	out := w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(r.homes[0].ID, q.Append(nil))})
	verdict, body, _ := out.Answers.Next()
	var reply checkin.Reply
	if err := reply.Decode(body); err != nil {
		w.t.Fatal(err)
	}
	return verdict, reply, out
}

func TestARequestIsServedOnce(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	_, told, _ := w.ask(checkin.Request{Number: 4, AckOnly: true})
	dated := checkin.Report{Number: 1, Crossing: 61_000, Dating: checkin.Dating{Era: told.Era}}
	first := checkin.Request{Number: 5, Offer: 2000, Reports: []checkin.Report{dated}}
	_, granted, out := w.ask(first)
	if granted.Saved != 1 || granted.Plan.Curve.Watts != 2000 || !granted.Confirm || !cmp.Equal(out.Saved.Minutes, []int64{1}) {
		t.Fatalf("got %+v, and saved %+v", granted, out.Saved)
	}
	if verdict, again, out := w.ask(first); verdict != shard.Repeated || again != granted || out.Saved.Data != nil {
		t.Errorf("the same request got %v, %+v", verdict, again)
	}
	if verdict, reply, _ := w.ask(checkin.Request{Number: 4}); verdict != shard.Stale || reply.Number != 5 {
		t.Errorf("an older request got %v, %+v", verdict, reply)
	}

	// The reply was lost, so the next request carries the first report again.
	_, _, out = w.ask(checkin.Request{Number: 6, Reports: []checkin.Report{{Number: 1}, {Number: 2}}})
	var filed []checkin.ReportNumber
	err := deposit.Read(out.Saved.Data, func(_ checkin.DeviceID, r *checkin.Report) { filed = append(filed, r.Number) })
	if err != nil || !cmp.Equal(filed, []checkin.ReportNumber{2}) {
		t.Errorf("filed %v, %v", filed, err)
	}
}

func TestALateAcknowledgementLengthensNothing(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
	ack := checkin.Request{Number: 2, AckOnly: true, Offer: 2000, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: 119 * time.Second}
	w.now += 100 * time.Second
	if _, a, _ := w.ask(ack); a.Recorded != ack.Version || a.Plan.Version != 0 || w.regions[0].floor() == 0 {
		t.Fatalf("the acknowledgement got %+v", a)
	}
	w.now += 20 * time.Second
	w.commit(w.regions[0], shard.Entry{})
	if w.regions[0].floor() != 0 {
		t.Error("the plan is still reported after its lease")
	}
}

func TestFrozenTermsAreOnlyRenewed(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
	q := checkin.Request{Number: 2, Frozen: true, Offer: 500, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute, Holding: a.Plan.Curve}
	_, b, _ := w.ask(q)
	if b.Plan.Curve != a.Plan.Curve || b.Plan.Version <= a.Plan.Version {
		t.Errorf("held %+v, and got %+v", a.Plan, b.Plan)
	}
	q.Number, q.Version, q.Curve, q.Left = 3, b.Plan.Version, plan.Curve{}, 0
	if _, c, _ := w.ask(q); c.Plan.Curve != a.Plan.Curve || w.regions[0].Summary().Ceiling[0] != 2000 {
		t.Errorf("a response that outlived its lease got %+v, with a ceiling of %v", c.Plan, w.regions[0].Summary().Ceiling[0])
	}
}

// A heater's draw rises between its request and a dip, so it holds more off than its response's curve says.
func TestAResponseThatALoadHasOutgrownIsNotRenewed(t *testing.T) {
	for draw, want := range map[unit.Watts]unit.Watts{2000: 2000, 2100: 2000, 2200: 0} {
		w := newWorld(t, 1, static, 10)
		homes := w.regions[0].homes
		homes[0], homes[2] = homes[2], homes[0]
		_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
		_, b, _ := w.ask(checkin.Request{Number: 2, Frozen: true, Offer: draw, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Minute, Holding: a.Plan.Curve})
		if a.Plan.Curve.Watts != 2000 || b.Plan.Curve.Watts != want || b.Plan.Version <= a.Plan.Version {
			t.Errorf("with a draw of %d W it held %+v, and got %+v; want %d W", draw, a.Plan, b.Plan, want)
		}
	}
}

// The first home falls silent with a share, and others vouch for calm.
func TestWordOfCalmCountsFromThePlanThatItNames(t *testing.T) {
	for word, c := range map[string]struct {
		// quiet is what each of the others says, in every request.
		quiet []bool
		// stale requests go on naming a plan from before the lease ended.
		stale   bool
		ceiling unit.Watts
	}{
		"that may date from before the lease ended": {quiet: []bool{true, true}, stale: true, ceiling: 2000},
		"from one meter":                      {quiet: []bool{true}, ceiling: 2000},
		"from a minority":                     {quiet: []bool{true, true, false, false, false}, ceiling: 2000},
		"that is surely newer than the lease": {quiet: []bool{true, true}},
	} {
		w := newWorld(t, 1, static, 10)
		w.quiet = false
		w.ask(checkin.Request{Number: 1, Offer: 2000})
		var others []*liar
		for i := range c.quiet {
			others = append(others, w.liar(1+i))
		}
		old := make([]plan.Plan, len(others))
		for range 180 {
			for i, l := range others {
				q := claiming(l.held, 0)
				if c.quiet[i] {
					q.Calm = plan.QuietAfter
				}
				if c.stale && l.sequence > 100 {
					q.Version, q.Left = old[i].Version, old[i].Lease
				} else {
					old[i] = l.held
				}
				l.ask(q)
			}
			w.now += time.Second
		}
		if got := w.regions[0].Summary().Ceiling[0]; got != c.ceiling {
			t.Errorf("after word %s the ceiling is %d W", word, got)
		}
	}
}

func TestALateRequestDoesNotWinBackRoomThatWasGivenAway(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	r := w.regions[0]
	_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
	for _, h := range r.homes[1:] {
		h.offer = h.Rating
	}
	r.homes[0].dark = true
	w.until("others taking its room", 4*time.Minute, func() bool { return w.inForce(r, plan.Full) > r.assignment.Share })

	late := checkin.Request{Offer: 2000, Version: a.Plan.Version, Curve: a.Plan.Curve, Left: time.Second, Holding: a.Plan.Curve}
	for late.Number = 2; late.Number < 4; late.Number++ {
		if _, b, _ := w.ask(late); w.inForce(r, plan.Full)+b.Plan.Curve.Watts > r.assignment.Share.Percent(contract.CeilingPercent) {
			t.Errorf("with %d W of %d in force, it was granted %v", w.inForce(r, plan.Full), r.assignment.Share, b.Plan.Curve)
		}
	}
}

func TestWhoIsTurnedAway(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	r := w.regions[0]
	if _, a, _ := w.ask(checkin.Request{Number: 1, Offer: checkin.MaxWatts}); a.Plan.Curve.Watts != r.homes[0].Rating {
		t.Errorf("an offer beyond the rating got %v", a.Plan.Curve)
	}
	if err := w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: r.homes[0].ID}}}}).Err; err != nil {
		t.Fatal(err)
	}
	if verdict, _, _ := w.ask(checkin.Request{Number: 3}); verdict != shard.Stranger || r.Summary().Ceiling[0] == 0 {
		t.Errorf("a revoked device got verdict %v, or left the ceiling before its lease ended", verdict)
	}
	if err := w.commit(r, shard.Entry{Order: &directive.Order{Revoke: []roster.Revoked{{Device: 1}}}}).Err; !errors.Is(err, roster.ErrNotEnrolled) {
		t.Errorf("revoking a stranger: %v", err)
	}
}

func TestEnrolmentIsAllOrNothing(t *testing.T) {
	w := newWorld(t, 1, static, 1000)
	r := w.regions[0]
	if s := r.Summary(); s.Fallbacks > r.assignment.Share/10 || s.Fallbacks < r.assignment.Share/11 {
		t.Errorf("fallbacks add up to %d W of %d W", s.Fallbacks, r.assignment.Share)
	}
	old := r.homes[7].Member
	if out := w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{old.Applicant}}}); out.Err != nil || out.Enrolled[0] != old {
		t.Errorf("enrolling again gave %+v, %v", out.Enrolled, out.Err)
	}
	changed, fresh := old.Applicant, roster.Applicant{ID: checkin.Place("new", []shard.ID{1}), Name: "new", Rating: 1}
	changed.Rating++
	err := w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{fresh, changed}}}).Err
	if !errors.Is(err, roster.ErrRefused) || !strings.Contains(err.Error(), old.Name) || r.Summary().Enrolled != 1000 {
		t.Errorf("got %v, with %d enrolled", err, r.Summary().Enrolled)
	}
}

func TestAnEntryFromAnotherTermChangesNothing(t *testing.T) {
	s := shard.New(1)
	e := shard.Entry{Stamp: ledger.Stamp{Term: 1}, Assignment: directive.Assignment{Revision: 1}}
	if out := s.Apply(1, 2, &e, true); !errors.Is(out.Err, shard.ErrDeposed) || s.Assignment().Revision != 0 {
		t.Errorf("got %v, and the assignment %+v", out.Err, s.Assignment())
	}
}

// A device with true keys may say anything at all.
func FuzzCheckIn(f *testing.F) {
	f.Add((&checkin.Request{Number: 99, Offer: 9, Version: 1, Curve: plan.Curve{Watts: 7, Level: 3}, Left: time.Hour}).Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		w := newWorld(t, 1, droop(), 10)
		r := w.regions[0]
		w.run(2 * time.Second)
		before := r.Summary()
		w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(r.homes[0].ID, body)})
		after, rating := r.Summary(), r.homes[0].Rating
		if after.Floor[plan.Deepest] > before.Floor[plan.Deepest]+rating || after.Ceiling[plan.Deepest] > before.Ceiling[plan.Deepest]+rating {
			t.Errorf("one device moved the ledger by more than its rating: %+v", after)
		}
	})
}

func FuzzDecode(f *testing.F) {
	w := newWorld(f, 1, static, 3)
	f.Add(w.regions[0].Snapshot())
	f.Add((&shard.Entry{Assignment: w.regions[0].assignment, Neighbours: []shard.Neighbour{{Loans: []shard.Loan{{Lent: 1}}}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := shard.DecodeEntry(data); err == nil {
			if again, err := shard.DecodeEntry(e.Append(nil)); err != nil || !cmp.Equal(e, again) {
				t.Errorf("%+v came back as %+v, %v", e, again, err)
			}
		}
		if s, err := shard.Restore(data); err == nil {
			if _, err := shard.Restore(s.Snapshot()); err != nil {
				t.Error(err)
			}
		}
		_, _ = extract.DecodeExtract(data)
		_ = deposit.Read(data, func(checkin.DeviceID, *checkin.Report) {})
		if n, err := shard.Batch(data).Count(); err == nil {
			shard.Answers(data).Cut(n)
		}
	})
}

// BenchmarkStorm is one device's two requests, on the leader.
func BenchmarkStorm(b *testing.B) {
	for _, terms := range []contract.Terms{static, droop()} {
		b.Run(terms.Product.String(), func(b *testing.B) {
			w := newWorld(b, 1, terms, topology.ShardSize)
			r := w.regions[0]
			w.run(3 * time.Second)
			w.dice.Shuffle(len(r.homes), func(i, j int) { r.homes[i], r.homes[j] = r.homes[j], r.homes[i] })
			b.ResetTimer()
			for n := 0; n < b.N; n += len(r.homes) {
				for _, ack := range []bool{false, true} {
					b.StopTimer()
					var e shard.Entry
					for _, h := range r.homes {
						h.sequence++
						q := checkin.Request{Number: checkin.NewNumber(1, h.sequence), AckOnly: ack, Offer: h.offer, Curve: h.plan.Curve, Left: time.Minute}
						q.Telemetry, q.OwnRelease = checkin.Telemetry{Given: !ack, Draw: h.offer}, true
						if ack {
							h.plan.Version++
						} else {
							q.Reports = []checkin.Report{{Number: checkin.ReportNumber(1 + n/len(r.homes)), Crossing: unit.UTC(1 << 40), Power: make([]checkin.Breakpoint, 3)}}
						}
						q.Version = h.plan.Version
						e.CheckIns = e.CheckIns.Append(h.ID, q.Append(nil))
					}
					b.StartTimer()
					w.commit(r, e)
				}
			}
		})
	}
}

// With a lease of 100 s the check-in period is 16.666 s, and the cut of a shallow step's lease is 20.8325 s.
func TestAReplicaFromASnapshotStaysTheSameInAStaggeredRegion(t *testing.T) {
	for _, lease := range []time.Duration{120 * time.Second, 100 * time.Second} {
		t.Run(lease.String(), func(t *testing.T) {
			w := newWorld(t, 1, contract.NewTerms(contract.Droop, lease, 15*time.Minute), 200)
			r := w.regions[0]
			r.assignment.Staggered = true
			r.assignment.Revision++
			w.run(time.Minute)
			twin, err := shard.Restore(r.Snapshot())
			if err != nil {
				t.Fatal(err)
			}
			for range lease / tick { // the region is cut off
				w.now += tick
				e := w.stamped(r, shard.Entry{})
				r.index++
				r.Apply(r.index, r.term, &e, false)
				twin.Apply(r.index, r.term, &e, false)
				if !bytes.Equal(r.Snapshot(), twin.Snapshot()) {
					t.Fatalf("the replicas' states differ at entry %d", r.index)
				}
			}
		})
	}
}
