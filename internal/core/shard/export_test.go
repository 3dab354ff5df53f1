package shard

import (
	"prearm/internal/core/piecewise"
	"prearm/protocol/wire"
)

// Accounts returns the shard's loans, the repaid ones too.
func (s *Shard) Accounts() []Loan { return s.loans.accounts }

// Restore returns the shard that a snapshot was taken of.
func Restore(snapshot []byte) (*Shard, error) { return RestoreFrom(piecewise.Of(snapshot), nil) }

// ForgetDepartures leaves the shard as an upgrade from format 2 does, which kept none.
func (s *Shard) ForgetDepartures() { s.stays.ReadDepartures(new(wire.NewReader([]byte{0}))) }

// EpochMark returns what replies carry.
func (s *Shard) EpochMark() uint32 { return s.epochMark }
