package reserve

import (
	"cmp"
	"maps"
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// covers returns the most that each shard would take on loan, where a change has made that less than its region's
// limit. A shard that has heard of a smaller share may keep a loan of the old contract's size, but takes no new one.
func covers(config *fleet.Config, readings []Reading) map[shard.ID]unit.Watts {
	cover := make(map[shard.ID]unit.Watts)
	for i := range readings {
		r := &readings[i]
		cover[r.Shard] = ledger.Unbounded
		has, ordered := &r.Assignment, config.Assignment(r.Shard)
		if config.Rollout.Shrinking && has.Epoch == ordered.Epoch {
			// Since its summary, the shard may have taken the ordered assignment, or passed an edge of the schedule.
			cover[r.Shard] = max(has.Share.Percent(has.Cover), ordered.Share.Percent(ordered.Cover))
		}
	}
	return cover
}

// loans lists the loans between regions. The two sides may have different figures for a loan. Since a
// loan raises a ceiling, the larger is reported, even if it comes from an old summary. But lenders may
// offer more than a region may borrow, and it never uses the excess, so their figures count only up to
// its limit, and to the borrowing shard's cover.
func loans(config *fleet.Config, readings []Reading) []api.Loan {
	regions, borrowed := make(map[api.Loan]unit.Watts), make(map[string]unit.Watts)
	cover, held := covers(config, readings), make(map[shard.ID]unit.Watts)
	publish := func(loan shard.Loan, watts unit.Watts) {
		lender, _ := config.Topology.RegionOf(loan.Lender)
		borrower, _ := config.Topology.RegionOf(loan.Borrower)
		if watts > 0 && lender.Name != borrower.Name {
			regions[api.Loan{Lender: lender.Name, Borrower: borrower.Name}] += watts
			borrowed[borrower.Name] += watts
			cover[loan.Borrower] -= watts
			held[loan.Borrower] += watts
		}
	}
	taken := make(map[[2]shard.ID]unit.Watts)
	var offered []shard.Loan
	for i := range readings {
		for _, loan := range readings[i].Loans {
			if loan.Borrower == readings[i].Shard {
				watts := loan.Outstanding()
				if region := readings[i].Region; readings[i].Known && !readings[i].Heard {
					// The limit falls only once the borrower has come down to it.
					watts = min(watts, config.Rollout.BorrowLimit(region)-borrowed[region])
				}
				taken[[2]shard.ID{loan.Lender, loan.Borrower}] = loan.Outstanding()
				publish(loan, watts)
			} else {
				offered = append(offered, loan)
			}
		}
	}
	// An offer that only an earlier cover has room for was taken or not, by which the borrower heard of first.
	unknown := make(map[string]bool)
	for _, loan := range offered {
		borrower, _ := config.Topology.RegionOf(loan.Borrower)
		room := min(config.Rollout.BorrowLimit(borrower.Name)-borrowed[borrower.Name], cover[loan.Borrower])
		watts := min(room, loan.Outstanding()-taken[[2]shard.ID{loan.Lender, loan.Borrower}])
		publish(loan, watts)
		if ordered := config.Assignment(loan.Borrower); watts > 0 && config.Rollout.Shrinking && held[loan.Borrower] > ordered.Share.Percent(ordered.Cover) {
			unknown[borrower.Name] = true
		}
	}
	sorted := slices.SortedFunc(maps.Keys(regions), func(a, b api.Loan) int {
		return cmp.Or(cmp.Compare(a.Lender, b.Lender), cmp.Compare(a.Borrower, b.Borrower))
	})
	published := make([]api.Loan, len(sorted))
	for i, l := range sorted {
		published[i] = api.Loan{Lender: l.Lender, Borrower: l.Borrower, Watts: regions[l], Unknown: unknown[l.Borrower]}
	}
	return published
}
