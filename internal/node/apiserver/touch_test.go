package apiserver

import (
	"testing"

	"prearm/internal/core/shard"
)

// Shard 1 is to give something up. Shard 2 has a loan from it, 3 has returned one, and 4 has borrowed from another.
func TestAShareFallsOnlyIfItsShardAndItsBorrowersAreHeard(t *testing.T) {
	loans := map[shard.ID][]shard.Loan{
		1: {{Lender: 1, Borrower: 2, Lent: 100, Returned: 99}, {Lender: 1, Borrower: 3, Lent: 100, Returned: 100}},
		5: {{Lender: 5, Borrower: 4, Lent: 100}},
	}
	for unheard, refused := range map[shard.ID]bool{1: true, 2: true, 3: false, 4: false, 5: false} {
		var readings []reading
		for id := shard.ID(1); id <= 5; id++ {
			readings = append(readings, reading{Summary: shard.Summary{Shard: id, Loans: loans[id]}, heard: id != unheard, known: true})
		}
		if err := checkInTouch([]shard.ID{1}, readings); (err != nil) != refused {
			t.Errorf("with shard %d unheard, the answer is %v", unheard, err)
		}
	}
}
