package shard_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Two shards have served the same first request. One then applies a second, and the other applies what TakeCopies leaves of that.
func TestLeavingOutCopiesChangesNoAnswerAndNoState(t *testing.T) {
	report := checkin.Report{Number: 1, Duration: time.Second}
	part := &checkin.Report{Number: 2, Partial: true, Duration: time.Second, Power: []checkin.Breakpoint{{}}}
	renewal := checkin.Request{Number: 5, Nonce: 1, Offer: 2000}
	with := func(change func(*checkin.Request)) checkin.Request {
		q := renewal
		change(&q)
		return q
	}
	reporting := with(func(q *checkin.Request) { q.Reports = []checkin.Report{report} })
	inParts := with(func(q *checkin.Request) { q.Part = part })
	tallying := with(func(q *checkin.Request) { q.Tallies = []checkin.Tally{{Number: 1, Length: time.Minute}} })
	for name, c := range map[string]struct {
		first, second checkin.Request
		unproved      bool
		copies        int
	}{
		"a renewal":                      {first: renewal, second: renewal, copies: 1},
		"a report":                       {first: reporting, second: reporting, copies: 1},
		"a part":                         {first: inParts, second: inParts, copies: 1},
		"a report that was not proved":   {first: reporting, second: reporting, unproved: true},
		"a report under a used number":   {first: renewal, second: reporting},
		"a part under a used number":     {first: renewal, second: inParts},
		"tallies":                        {first: tallying, second: tallying},
		"a newer request":                {first: renewal, second: with(func(q *checkin.Request) { q.Number++ })},
		"an older request":               {first: renewal, second: with(func(q *checkin.Request) { q.Number-- })},
		"another boot with that number":  {first: renewal, second: with(func(q *checkin.Request) { q.Nonce++ })},
		"another version in that number": {first: renewal, second: with(func(q *checkin.Request) { q.Version++ })},
	} {
		t.Run(name, func(t *testing.T) {
			begin := func() (*world, *region, shard.Batch) {
				w := newWorld(t, 1, static, 10)
				r := w.regions[0]
				e := w.stamped(r, shard.Entry{CheckIns: shard.Batch{}.Append(r.homes[0].ID, c.first.Append(nil))})
				if r.index++; c.unproved {
					e.Proved = new(proof.Marks)
				}
				r.Apply(r.index, r.term, &e, true)
				others := shard.Batch{}.Append(r.homes[1].ID, new(checkin.Request).Append(nil)).Append(r.homes[2].ID, nil)
				return w, r, others.Append(r.homes[0].ID, c.second.Append(nil)).Append(1, renewal.Append(nil)).Append(r.homes[3].ID, renewal.Append(nil))
			}
			w, applier, batch := begin()
			want := w.commit(applier, shard.Entry{CheckIns: batch})

			w, r, batch := begin()
			before := r.Snapshot()
			rest, copies := r.TakeCopies(batch)
			if left, _ := rest.Count(); copies.Count != c.copies || left != 5-c.copies || !bytes.Equal(r.Snapshot(), before) {
				t.Fatalf("it took %d copies and left %d requests, or changed the state", copies.Count, left)
			}
			got := w.commit(r, shard.Entry{CheckIns: rest})
			if all := copies.Among(got.Answers); !bytes.Equal(all, want.Answers) {
				t.Errorf("the answers are\n%x, want\n%x", all, want.Answers)
			}
			if !slices.Equal(got.Saved.Data, want.Saved.Data) || !bytes.Equal(r.Snapshot(), applier.Snapshot()) {
				t.Error("the two shards differ")
			}
		})
	}
}
