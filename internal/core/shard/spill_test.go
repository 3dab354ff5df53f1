package shard

import (
	"testing"

	"prearm/protocol/wire"
)

func TestATurnInThePreviousFormatGoesOnByDepth(t *testing.T) {
	b := appendAssignment(nil, Assignment{Revision: 3, Share: 200, Leeway: 400})
	r := wire.NewReader(b[:len(b)-4]) // that format lacks the last four numbers
	if o := readPreviousAssignment(&r); r.End() != nil || o.Resale.From != 600 || o.Resale.To != 200 || o.FleetResale != o.Resale || o.Leeway != 400 {
		t.Errorf("read %+v: %v", o, r.End())
	}
}

func TestBorrowersLeaveRoomForALendersSpillInProportion(t *testing.T) {
	m := Summary{Shard: 1, Lent: 400, Spill: Spill{Plans: -20, Fallbacks: 40}, Loans: []Loan{{Lender: 1, Borrower: 2, Lent: 300}, {Lender: 1, Borrower: 3, Lent: 100}}}
	for id, want := range map[ID]Spill{2: {Plans: -15, Fallbacks: 30}, 3: {Plans: -5, Fallbacks: 10}, 4: {}} {
		r := wire.NewReader(appendNeighbour(nil, m.NewsFor(id)))
		if got := readNeighbour(&r).Spill; got != want {
			t.Errorf("shard %d hears of %+v, want %+v", id, got, want)
		}
	}
}
