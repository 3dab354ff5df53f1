package shard

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
)

// A Floor is what is surely armed.
type Floor = ledger.Floor

// Whole returns the summary's floor, with that of earlier products.
func (m *Summary) Whole() Floor { return ledger.FloorOf(m.Floor, m.EarlierFloor, m.Continuous.Armed()) }

// LowerTo cuts the summary's floors down to another's.
func (m *Summary) LowerTo(f Floor) {
	f = f.Lesser(m.Whole())
	m.Floor, m.EarlierFloor, m.Continuous = f.Levels, f.Total-f.Levels[plan.Deepest], m.Continuous.WithFloor(f.Continuous)
}
