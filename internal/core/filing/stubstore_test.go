package filing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"prearm/internal/core/piecewise"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const homes = 3

// A shelf has the accounts of a few homes, as a shard does.
type shelf struct {
	stubs    StubStore
	accounts [homes]Account
}

func (s *shelf) snapshot() (b []byte) {
	stubs := s.stubs.InTurn()
	for i := range s.accounts {
		b = wire.Uint(stubs.AppendAccount(b, &s.accounts[i]), s.accounts[i].Skipped())
	}
	return b
}

func readShelf(snapshot []byte) (*shelf, error) {
	s, from := new(shelf), piecewise.Of(snapshot)
	s.stubs.ReadAll(from, homes, nil, func(i int, r *wire.Reader) {
		s.accounts[i] = s.stubs.ReadAccount(r)
		s.accounts[i].Complete(Provenance{}, checkin.ReportNumber(r.Uint()))
	})
	return s, from.End()
}

// Promise 4. Replicas file their stubs at different times, and must still agree.
func TestWhereTheStubsAreChangesNoAnswerAndNoSnapshot(t *testing.T) {
	random, plain, s := rand.New(rand.NewPCG(1, 2)), new(shelf), new(shelf)
	var model [homes]remembered
	finish, held := func() {}, 0
	for step := range 20_000 {
		switch random.IntN(200) {
		case 0:
			stubs, filed := s.stubs.Tidy(homes, func(i int) *Account { return &s.accounts[i] })
			finish = func() { filed(bytes.NewReader(slices.Clone(stubs))) }
		case 1, 2, 3, 4:
			finish()
			finish = func() {}
		case 5:
			snapshot := s.snapshot()
			var err error
			if s, err = readShelf(snapshot); err != nil || !bytes.Equal(snapshot, plain.snapshot()) {
				t.Fatalf("at step %d the snapshots differ, or the error is %v", step, err)
			}
		}
		i, boot := random.IntN(homes), checkin.Nonce(random.IntN(2))
		r := &checkin.Report{
			Nonce: checkin.Nonce(random.IntN(2)), Number: checkin.ReportNumber(step/40 + random.IntN(8)), Energy: unit.Millijoules(random.IntN(2)),
			Crossing: unit.UTC(random.IntN(3) * 60_000), EarlyEnd: random.IntN(4) == 0,
		}
		f, want := &s.accounts[i], model[i].holds(r, boot)
		if f.holds(&s.stubs, r, boot) != want || !slices.Equal(f.namesakes(&s.stubs, r), model[i].stubs.of(r.ID())) {
			t.Fatalf("at step %d it differs from a plain list about %+v", step, r)
		}
		if want {
			held++
			continue
		}
		model[i].add(appendDatedStub(nil, DatedStubOf(r)))
		s.stubs.Remember(f, r)
		plain.stubs.Remember(&plain.accounts[i], r)
	}
	if held < 1000 || held > 19_000 {
		t.Errorf("%d reports were held, which tests too little", held)
	}
}
