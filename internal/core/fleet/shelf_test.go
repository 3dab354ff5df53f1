package fleet

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
)

// A shelver does what the leader does.
type shelver struct {
	*group
	history map[int64][]byte
	fetched int
}

func newShelver(t failer) *shelver { return &shelver{group: founded(t), history: map[int64][]byte{}} }

func (s *shelver) view() *Books {
	return s.WithShelf(func(slip Slip) []settlement.Revision {
		s.fetched++
		return slip.Open(s.history[slip.Key()])
	})
}

func (s *shelver) do(c Command) {
	s.t.Helper()
	event, deposit := c.Shelved()
	if slip, shelved := s.Slips[event]; shelved {
		*deposit = s.history[slip.Key()]
	}
	s.must(c)
	for next, _ := s.NextShelving(); next != nil; next, _ = s.NextShelving() {
		s.must(Command{Change: next})
		filing := s.TakeFiling()
		s.history[filing.Keys[0]] = filing.Deposit
	}
}

func TestBooksAnswerAlikeWhetherOrNotTheirStatementsAreShelved(t *testing.T) {
	const events = atHand + 2*slipsPerReach
	plain, s := founded(t), newShelver(t)
	both := func(c Command) {
		t.Helper()
		plain.must(c)
		s.now = plain.now
		s.do(c)
	}
	alike := func(when string) {
		t.Helper()
		var restored State
		if err := restored.Restore(s.Snapshot()); err != nil || !bytes.Equal(restored.Comparable(), s.Comparable()) {
			t.Fatalf("%s, a snapshot gives another state: %v", when, err)
		}
		s.State = restored
		var answers [2][]byte
		for i, b := range []*Books{&plain.Books, s.view()} {
			whole := settlement.Span{From: zero, To: plain.now}
			all := []any{b.Latest(Listing{Limit: events}), b.Latest(Listing{Limit: events, Bare: true}), b.Closed(ClosedQuery{Span: whole}), b.Month(whole), b.Expiring(plain.now)}
			for id := range settlement.EventID(events + 1) {
				c, refusal := b.Case(id)
				all = append(all, c, refusal)
			}
			answers[i], _ = json.Marshal(all)
		}
		if !bytes.Equal(answers[0], answers[1]) || len(answers[0]) == 0 || len(s.Statements) > atHand {
			t.Fatalf("%s, the answers differ, or too many are at hand: %d", when, len(s.Statements))
		}
	}
	for trace := range slices.Chunk(dipping(20*time.Minute, 8*time.Second).record(0, events*20*time.Minute, time.Second), MaxSamples) {
		both(Command{Change: &Measure{Samples: trace}})
	}
	plain.now = zero.Add(10 * day)
	for id := settlement.EventID(1); id <= events; id++ {
		both(Command{Change: &Revise{Revision: *plain.cut(id, 1, 1, 1)}})
	}
	alike("when all are settled")

	s.refuses(Command{Change: &Revise{Revision: *plain.cut(2, 2, 1, 1)}}, "try again")
	wrong := plain.closing(2, 1)
	wrong.Shelved = s.history[s.Slips[3].Key()]
	s.refuses(Command{Change: wrong}, "try again")
	s.refuses(Command{Change: &Shelving{Event: events, Gzip: s.history[s.Slips[3].Key()]}}, "have changed")
	both(Command{Change: &Revise{Revision: *plain.cut(2, 2, 1, 1)}})
	both(Command{Change: &Replace{Span: plain.Meter.Event(5).Shown(), Reason: "it never happened"}})
	both(Command{Change: &Exclude{Event: 1, Device: 7, Reason: "a test"}})
	for _, e := range slices.Clone(plain.Meter.Events[:events-2]) {
		r := plain.cut(e.ID, 3, 1, 1)
		r.Excluded, r.Unmeasured = plain.Exclusions[e.ID], plain.Meter.Trace.Unmeasured(e)
		both(Command{Change: &Revise{Revision: *r}})
		both(Command{Change: plain.closing(e.ID, len(plain.Statements[e.ID]))})
	}
	both(Command{Change: &Reopen{Event: 3}})
	both(Command{Change: &Revise{Revision: *plain.cut(3, 4, 1, 1)}})
	both(Command{Change: plain.closing(3, 3)})
	alike("when most are closed")

	latest := plain.Statements[3][2].Cuts[0].Through
	s.fetched = 0
	later := s.view().Closed(ClosedQuery{Span: settlement.Span{To: plain.now}, Firsts: map[shard.ID]uint64{1: latest}, Epoch: s.Config.Epoch})
	if later[0].Event.ID != 3 || s.fetched > slipsPerReach {
		t.Errorf("to find event 3, which was cut last, %d were fetched, and the first is %d", s.fetched, later[0].Event.ID)
	}

	first, _ := plain.Case(1)
	shown, kept := first.Trace.Sum(), len(plain.Meter.Trace)
	both(Command{Change: &Retain{Period: time.Hour}})
	for range 8 {
		both(plain.expiry())
	}
	alike("after some exports")
	if first, _ = plain.Case(1); first.Trace.Sum() != shown || len(first.Exclusions) != 1 || len(plain.Exclusions) != 0 || len(plain.Meter.Trace) >= kept {
		t.Errorf("an expired event has %+v, and the trace %d of its %d samples", first, len(plain.Meter.Trace), kept)
	}
}
