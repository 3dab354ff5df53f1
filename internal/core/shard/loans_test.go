package shard

import (
	"slices"
	"testing"

	"prearm/protocol/unit"
)

func TestABorrowerRepaysThoseThatWaitEvenly(t *testing.T) {
	for name, c := range map[string]struct {
		recalled, want [3]unit.Watts
		amount         unit.Watts
	}{
		"by what each is owed":            {recalled: [3]unit.Watts{6000, 6000, 0}, amount: 3000, want: [3]unit.Watts{1000, 2000, 0}},
		"no more than each has recalled":  {recalled: [3]unit.Watts{6000, 500, 0}, amount: 3000, want: [3]unit.Watts{2500, 500, 0}},
		"then what nobody has recalled":   {recalled: [3]unit.Watts{10_000, 20_000, 0}, amount: 31_000, want: [3]unit.Watts{10_000, 20_000, 1000}},
		"to the last watt":                {recalled: [3]unit.Watts{6000, 6000, 0}, amount: 1, want: [3]unit.Watts{1, 0, 0}},
		"nothing while it needs the loan": {recalled: [3]unit.Watts{6000, 6000, 0}, amount: -1},
	} {
		ls := loans{self: 9}
		for i, lent := range []unit.Watts{10_000, 20_000, 5000} {
			ls.accounts = append(ls.accounts, Loan{Lender: ID(i + 1), Borrower: ls.self, Lent: lent, Recalled: c.recalled[i]})
		}
		ls.repay(c.amount)
		if !slices.EqualFunc(ls.accounts, c.want[:], func(l Loan, want unit.Watts) bool { return l.Returned == want }) {
			t.Errorf("%s: the accounts are %+v, want %v returned", name, ls.accounts, c.want)
		}
	}
}
