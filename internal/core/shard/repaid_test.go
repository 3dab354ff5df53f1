package shard_test

import "testing"

func TestARepaidLoanLeavesBothSummariesAndCanBeMadeAgain(t *testing.T) {
	w := armed(t, 1, static, 100, 400)
	north, south := w.regions[0], w.regions[1]
	for range 2 {
		north.cut = true
		w.until("borrowing", 2*static.Lease, func() bool { return south.Summary().Borrowed > 0 })
		north.cut = false
		w.until("repayment", 2*static.Lease, func() bool { return len(north.Summary().Loans)+len(south.Summary().Loans) == 0 })
	}
}
