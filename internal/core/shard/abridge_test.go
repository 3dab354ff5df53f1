package shard_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// renewals returns the next request of each of a region's first homes.
func (w *world) renewals(r *region, homes int) (batch shard.Batch) {
	for _, h := range r.homes[:homes] {
		q := checkin.Request{
			Number: h.number() + 1, Offer: h.offer, Version: h.plan.Version, Curve: h.curve(w.now), Left: h.left(w.now),
			Calm: 30 * time.Second, HeldFor: w.now - h.taken,
		}
		batch = batch.Append(h.ID, q.Append(nil))
	}
	return batch
}

func TestAnAbridgedEntryDoesWhatTheWholeOneWould(t *testing.T) {
	w := newWorld(t, 1, static, 500)
	w.delay, w.loss, w.drift, w.reboot = time.Second, 0.05, 0.002, 0.001
	r := w.regions[0]
	for range 20 {
		w.run(3 * time.Second)
		reporter, other := r.homes[400], r.homes[401]
		report := checkin.Request{Number: reporter.number() + 1, Reports: []checkin.Report{{Number: 1}}}
		extreme := checkin.Request{Number: checkin.NewNumber(1<<32-1, 0), Nonce: 7, Frozen: true, Unanswered: true, AskGateways: true, Version: checkin.MaxVersion}
		plain := (&checkin.Request{Number: other.number() + 1}).Append(nil)
		unknownOption := append(bytes.Clone(plain[:len(plain)-1]), 99, 1, 5, 0)
		batch := append(w.renewals(r, 40), w.renewals(r, 3)...) // the first three come twice
		batch = batch.Append(reporter.ID, report.Append(nil)).Append(other.ID, extreme.Append(nil)).Append(other.ID, unknownOption)
		batch = batch.Append(other.ID, []byte("nonsense")).Append(other.ID+1, plain)

		whole := w.stamped(r, shard.Entry{CheckIns: batch})
		abridged := whole
		order := r.Abridge(&abridged)
		if kept, _ := abridged.CheckIns.Count(); kept != 4 || len(order) != 48 {
			t.Fatalf("%d of %d requests were kept whole", kept, len(order))
		}
		var requests []shard.Batch
		for id, body := range batch.Bodies {
			requests = append(requests, shard.Batch{}.Append(id, body))
		}
		whole.CheckIns = nil
		for _, place := range order {
			whole.CheckIns = append(whole.CheckIns, requests[place]...)
		}

		first, second := restored(t, r), restored(t, r)
		want, got := first.Apply(r.index+1, r.term, &whole, true), second.Apply(r.index+1, r.term, &abridged, true)
		if !bytes.Equal(got.Answers, want.Answers) || !bytes.Equal(got.Saved.Data, want.Saved.Data) || !bytes.Equal(first.Snapshot(), second.Snapshot()) {
			t.Fatalf("at %v the abridged entry had another effect", w.now)
		}
		_, last := order.Restore(got.Answers).Cut(47)
		if verdict, _, _ := last.Next(); verdict != shard.Stranger {
			t.Fatalf("the last request, a stranger's, got verdict %d", verdict)
		}
	}
}

func restored(t *testing.T, r *region) *shard.Shard {
	t.Helper()
	twin, err := shard.Restore(r.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	return twin
}

func TestAnEntryAbridgedAgainstAnotherStateHasNoEffect(t *testing.T) {
	w := newWorld(t, 1, static, 100)
	r := w.regions[0]
	w.run(5 * time.Second)
	late := w.stamped(r, shard.Entry{CheckIns: w.renewals(r, 10)})
	r.Abridge(&late)
	w.commit(r, shard.Entry{})
	before := r.Snapshot()
	if out := r.Apply(r.index+1, r.term, &late, true); !errors.Is(out.Err, shard.ErrDeposed) || !bytes.Equal(r.Snapshot(), before) {
		t.Errorf("it was applied: %v", out.Err)
	}
}

func TestARenewalTakesUnderFiveBytesOfTheLog(t *testing.T) {
	w := newWorld(t, 1, static, 2000)
	w.delay = 200 * time.Millisecond
	r := w.regions[0]
	w.run(30 * time.Second)
	w.dice.Shuffle(len(r.homes), func(i, j int) { r.homes[i], r.homes[j] = r.homes[j], r.homes[i] })
	w.now += 400 * time.Millisecond
	e := w.stamped(r, shard.Entry{CheckIns: w.renewals(r, 200)})
	r.Abridge(&e)
	if size := len(e.CheckIns) + len(e.Abridged); size > 5*200 {
		t.Errorf("200 renewals take %d bytes", size)
	}

	storm := w.stamped(r, shard.Entry{CheckIns: w.renewals(r, 2000)})
	if r.Abridge(&storm) != nil || len(storm.Abridged) > 0 {
		t.Error("time was spent on abridging a storm")
	}
}

// BenchmarkCalm is applying and answering one renewal, from an entry of each kind.
func BenchmarkCalm(b *testing.B) {
	for _, kind := range []string{"whole", "abridged"} {
		b.Run(kind, func(b *testing.B) {
			const perEntry = 1000
			w := newWorld(b, 1, static, topology.ShardSize)
			r := w.regions[0]
			w.run(3 * time.Second)
			w.dice.Shuffle(len(r.homes), func(i, j int) { r.homes[i], r.homes[j] = r.homes[j], r.homes[i] })
			b.ResetTimer()
			for n := 0; n < b.N; n += perEntry {
				b.StopTimer()
				w.now += shard.CalmCommitInterval
				e := w.stamped(r, shard.Entry{CheckIns: w.renewals(r, perEntry)})
				var order shard.Order
				if kind == "abridged" {
					order = r.Abridge(&e)
				}
				for _, h := range r.homes[:perEntry] {
					h.sequence++
					h.open = []byte{}
				}
				r.index++
				b.StartTimer()
				answers := r.Apply(r.index, r.term, &e, true).Answers
				b.StopTimer()
				answers = order.Restore(answers)
				for _, h := range r.homes[:perEntry] {
					var reply []byte
					_, reply, answers = answers.Next()
					h.opened = w.now
					w.receive(h, reply)
				}
				r.homes = append(r.homes[perEntry:], r.homes[:perEntry]...)
			}
		})
	}
}
