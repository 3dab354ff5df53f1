package fleet

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// previousSales are what the previous format had in place of a ledger: a copy of the whole contract for each schedule and each block.
type previousSales struct {
	Made []struct {
		previousSale
		Era            checkin.Era
		Lease, Sustain time.Duration
		CoverLimits    map[string]int // formats 1 and 2 kept none
	} `json:",omitempty"`
	Blocks []struct {
		previousSale
		To unit.UTC
		// Booked is the place in Made of the first schedule with it. Dropped, unless zero, is that of the first without it.
		Booked, Dropped int
	} `json:",omitempty"`
	Declared []Declaration `json:",omitempty"`
}

type previousSale struct {
	From     unit.UTC
	Product  contract.Product
	Share    unit.Watts
	Shares   map[string]unit.Watts // format 1 kept none
	Products map[string]contract.Product
}

func (s previousSale) under(c contract.Contract) contract.Contract {
	if c.Product, c.Shares, c.Products = s.Product, s.Shares, s.Products; len(s.Shares) == 0 {
		c.Shares = map[string]unit.Watts{"": s.Share}
	}
	return c
}

// inheritSales records each of those schedules in the ledger. One that has no covers takes the next that were recorded, or else the present contract's.
func (s *State) inheritSales() {
	old := s.Sales.previousSales
	s.Sales.previousSales = previousSales{}
	covers := make([]map[string]int, len(old.Made)+1)
	if s.Config != nil {
		covers[len(old.Made)] = s.Config.Schedule.Standing.Covers
	}
	recorded := s.moment()
	for i, made := range slices.Backward(old.Made) {
		if covers[i] = made.CoverLimits; covers[i] == nil {
			covers[i], s.Sales.CoversSince = covers[i+1], cmp.Or(s.Sales.CoversSince, recorded)
		}
		recorded = checkin.Moment{Era: made.Era, Time: made.From}
	}
	for i, made := range old.Made {
		terms := contract.Contract{Terms: contract.Terms{Lease: made.Lease, Sustain: made.Sustain}, Covers: covers[i]}
		var blocks []sales.Block
		for j := range old.Blocks {
			if b := &old.Blocks[j]; b.Booked <= i && i < cmp.Or(b.Dropped, len(old.Made)) {
				blocks = append(blocks, sales.Block{Period: contract.Period{From: b.From, To: b.To}, Contract: b.under(terms)})
			}
		}
		s.Sales.Ledger.Record(made.under(terms), blocks, checkin.Moment{Era: made.Era, Time: made.From}, unit.LastUTC)
	}
	for _, d := range old.Declared {
		s.Sales.Ledger.Declared = append(s.Sales.Ledger.Declared, d.stretch())
	}
}
